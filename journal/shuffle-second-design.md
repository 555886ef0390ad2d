# The shuffle, rebuilt

[The first design](shuffled-ripple.md) was right, and four things were wrong with it:

1. Its memory limit covered only what was kept between rounds. Held to 256 MiB, workers grew by 421 to 1,011 MB, and
   the benchmark's check had been widened to 1 GiB to let that pass.
2. Semi, anti and left joins did not split a key that is hot on the right.
3. With a right side a tenth of the left, the join with 1% partners moved 19% of a plain shuffle.
4. It was slow. With events sharded by `event_id` and the quotes shuffled, the headline moved 6.3 GB, three quarters of
   it margins, and was never usable before it was exact.

It was rebuilt in 05a0238. Every figure here is from six workers on a machine with a load of 70 to 260, so trust the
bytes, and take CPU as a comparison only.

## Speed

Core-seconds and MB to usable, 100 million events, the median of three seeds. The first four have events sharded by
`event_id`, and are forced to shuffle.

| Query | Before: CPU | MB | At 8acc7c6: CPU | MB |
|---|---|---|---|---|
| `margin_per_lane` | 43.9 | 6,341 | 4.4 | 153 |
| `margin_share_by_region` | 8.0 | 403 | 2.9 | 87 |
| `one_lane_spot_or_contract` | 8.4 | 233 | 3.2 | 22 |
| `one_carriers_market` | 4.4 | 2 | 1.5 | 0 |
| `price_against_market`, by `event_id` | 2.9 | 86 | 1.3 | 17 |
| `price_against_market`, by `quote_id` | 5.2 | 118 | 1.9 | 23 |

The third and fourth are usable only when exact, before and after. Scans and intervals changed in between too, so not all
of the gain is the shuffle's. Left to itself the planner shuffles only `price_against_market` at this size.

| What was done | Why |
|---|---|
| Margins keep only the cells that were touched | 20,000 groups had 3 KB each in every range's reply, and most touch a few buckets. |
| Shuffled queries are focused | A group's left fraction is its own, as in any other query. The right side is not narrowed. |
| A mark is 16 bits, so a joined row carries both sides' | One pass and one index for each round, where there were two passes and three indexes for each of two strips. Only two folded sides still take two passes. |
| The right side is finished once its rest is within four times the left rows so far | A round that samples both sides opens every parcel again. The old rule went by the sizes of the tables, and not by how much had been read. |
| A dense join's rounds are not tempered | Its error falls with the rows, and not with their square. `price_against_market` took four or five rounds. The gain is not measured: at this size its right side is now read at once. |
| Parcels are bit-packed | 629 MB became 256 in the benchmark's join. Packing is 5% of the CPU. |
| A fold that merges nothing is passed over | `one_carriers_market`, forced to shuffle, fell from 3.9 to 1.9 core-seconds. |
| The survey reads 256,000 rows | It read as much as the first round. |

What is left is flat. In `price_against_market`, scanning is 30%, hashing keys for folds and indexes 25%, and listing
pairs 17%. The network is under 5%.

## Memory

The budget is divided into shelves, desks and doors (`cluster/task/shuffle/room.rs`). Senders ship every 4 MB, owners
pull pages of up to 1 MB, and a right side that is too large for a desk is joined in portions.

**That was not enough, and I had expected it to be.** With 70% of 256 MiB handed out, workers grew by 300 to 375 MB.
With 45% they grew by 296 to 368: the shares hardly mattered. The memory was freed, and the allocator was keeping it
for a second. With that delay set to zero a worker grew by 218 MB in place of 283, but the CPU rose from 10.5 s to 16.7.
So the room asks for freed memory back only once the process holds much of the budget. From half of it, eight
queries at once grew a worker by 243 MB in one run and by 284 in the next. From a third, and with 34% handed out, it is 205
(37452b4). The default budget is a quarter of the machine, so that should be rare.

Background jobs may hold only half the desks and doors. They run on threads that yield to everything, and one that held
the last desk would have kept an analyst waiting. That was seen by reading, and not measured.

## A hot key on the right of a semi, anti or left join

The key's right rows are spread, so each owner knows only whether *its* part holds a partner. Owners return one bit for
each left row of such a key, the coordinator ORs them, and one more small meeting settles those rows. The same bits
let a right side be joined in portions. The price is that a parcel that is made again must hold its rows in the same
order, which every step already did.

## The join with 1% partners

40 million left rows, and 4 million right rows of which a tenth have a partner. The target is 5% of a plain shuffle.

| Design | MB | Of the plain shuffle |
|---|---|---|
| The right side is sampled, then sent whole, and its summaries sift the left | 139 | 19% |
| Parcels are packed; the right side is read at once, but after the first round it was still pulled whole | 57 | 8.2% |
| **Keys first**: right *keys* go to the owners, their summaries sift the left, and a summary of what is left sifts the right rows | 45 | 6.6% |

**It is still a miss**, and most of the gain is packing, which has nothing to do with filters: against a packed
shuffle it is 17.7%. By arithmetic, the right
side's summaries alone are 24 MB: 1.2 bytes a key, to five other workers. That is 3.5% before any row has moved, and the
keys on their way to the owners are 8 MB more. Coding both as sorted gaps, and telling each sender exactly which of its
rows are wanted, would come to about 33 MB, just inside. That is not built: it is a second kind of summary, for a gain in
bytes that no query's time would show.

A second look tried to find a cheaper way, on paper only. The target is 34 MB. At 1.6% false positives, summaries coded
as sorted gaps would be 19 MB, the keys 7, the left rows that pass 6.4, and the wanted right rows and their list 2.6: 35 MB. So
better coding alone is not enough after all. A coarse summary, followed by the passing left *keys* and only then their rows,
comes to about 31, for two more round trips in every round. Neither is built, and the target stands as missed.

A summary of a *sample* is a danger to the intervals, which I saw only while writing it. Owners find heavy keys in their
index, and a heavy key that no left row has met is just the one that deferring would hide. Letting heavy rows through was
the first cure, and on paper it fails: among few other rows they look usual. So the keys travel with their weights, and the owner
weighs them all. Left rows are never deferred, and a folded side is not either.

Whether a summary pays was found out by trying it. In the headline that meant summaries of 7.5 million keys
that stopped no row. Senders now report their 512 least fingerprints, and the overlap of the two samples tells beforehand.

## Coverage

At 8acc7c6, six of the shuffled cases of the coverage table ran 100 times each, and none fell short. One of them is new,
for a hub among deferred rows. No case was written for a focused shuffle, whose exact answers alone have a test of their own.

## Bugs

| Symptom | Cause |
|---|---|
| `margin_share_by_region` had no interval for its smaller groups at 81% read | Owners took every left row for a sampled one. The rows that join a charter quote are extreme, and so read in full, but looked like a heavy key that the sample rarely met. Marks tell the two apart. |
| After a resume, the same fractions had bounds up to 3% narrower | Heavy keys were counted round by round, so the count depended on how rounds were cut. While the right side is sampled they are now counted afresh. They still depend on the ranges, so a resumed shuffle shows nothing until it has read one pair more. |
| Deferring moved more than no summaries did, over 16 small rounds | Each sifted parcel was padded to 128 rows, and in the end the side was pulled all the same. The padding is gone. A forecast that is wrong can still cost that much. |
| On 1,024 workers, `price_against_market` took 7.6 to 23 s, where it had taken 1.8 | I had made ranges four times smaller, to suit the cache, and measured on six workers only. Each of 672 ranges was pulled from each of 512 senders, 700 bytes at a time. Ranges times senders is now capped (087ca03), which I did not time at that size. |
| Deferring was given up in the third round | One sender had no summary yet, and its unsifted keys were taken to need summarising. |
