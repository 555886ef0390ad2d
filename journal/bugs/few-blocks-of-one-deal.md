# Few blocks of one deal

## What was seen

A table of 17 million rows was sharded by 64 lanes, dealt once, and asked for each lane's mean with 300 seeds. The intervals at the stop held 96% of the time over all lanes.
But the worst lanes held in 89% to 91%, and at each of two targets one lane of the 64 was three standard errors short. That breaks the promise of coverage across repeats on the same stored data.

It was found while checking that [short strides may share a run](../few-pages-of-each-segment.md), and the build before that change had it as well.

## The cause

A seed chooses among a partition's runs, and a partition of under 8 million rows had only 32 to 64. The deal fixes their totals. The variance is taken from rows or from parts of a range, and is right on average over deals.
But the 32 totals of one deal vary more or less than that by a quarter, so on paper one group in forty has one and a half times the variance that is stated, for good.

A table has at least 1,024 runs over all its partitions, which was thought to be enough. It is, unless a group's variance lies in one partition: a heavy shard key, or rows that a `LIMIT` picked.
The coverage table has such a case, but pools its twenty groups, and the lucky ones hide the others.

## Options

| Option | Outcome |
|---|---|
| Shorter runs | They leave tables of under 8 million rows as they were, unless their slices shrink too, which changes the size of every small table's rounds. |
| Only where the shard key has heavy values, or the query names it | A column that follows the key, or a pilot made by a `LIMIT`, has the same fault and shows neither. |
| An order for each segment | It is free, but a group in one band of time keeps its 32 blocks. |
| Runs that begin at a random row | On paper it gives only half as many degrees of freedom again. |
| **Sectors** | Chosen. A partition's positions are cut into up to eight, so that it has 256 blocks or more, and each has the runs in an order of its own. Rounds keep their sizes, and a partition of 17 million rows or more has one sector. |

With 256 blocks the variance of one deal is within 9% of what is stated, as a standard deviation. On paper one such group in sixteen is then covered under 95%, one in 250 under 94%, and one in 10,000 under 93%, about a mean of 96.3%.
No stored shuffle can give every group 95% for certain. 1,024 blocks would leave one in 1,000 under 95%, for four times as many ranges again.

The test is `test_no_group_errs_more_than_its_like_*` in `tests/defects/test_shuffled_rows.py`. It takes each of 128 like lanes' mean squared error over 300 seeds. Those varied by 28% before, and it requires under 19%.

Ranges are up to eight times shorter. At 100 million events the workers take 0% to 10% more for a usable answer to most questions, and 30% more for one lane or the top carriers ([one run each](../few-pages-of-each-segment.md#what-it-gains)).
