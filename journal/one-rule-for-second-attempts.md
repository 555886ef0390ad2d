# One rule lets a writer's second attempt in

Writers race, and [the loser claimed its rows](correcting-by-masks.md), and its table after three to eight losses. Three things kept a long writer out all the same:
loads heeded a claim for a second only, a claim could not say that it minded new rows without holding up the whole table, and a commit that was already on its way landed after the claim.
[A `MERGE` and a replacement starved](bugs/long-writers-starve-beside-a-feed.md).

## The rule

A first attempt races. After one loss, a writer claims all that its outcome rests on, waits for older claims and for the commits that are under way, and begins again. Until that attempt ends, a commit that could overtake it waits.

| A claim has | Because |
|---|---|
| The rows that it found | Anybody who takes one away overtakes it. |
| The version at which it found them, until it has found them again | Updates and compaction have moved some of them to segments that it has not seen. |
| What else it minds: nothing, new rows within some ranges, or any write | These are the tests by which its commit is refused, so a writer waits only if it could cause that. |

Tickets are drawn when a claim is first made, as in Lamport's bakery. They used to be the catalog's version when the writer began, so a writer that had begun earlier passed any claim.

## What was weighed

| Option | Why not |
|---|---|
| Claim the whole table after one loss | Writers to other rows queue behind it, which the first design of claims did. |
| Claim new rows only after being overtaken by some | That takes a third attempt whenever the first was lost over a row. |
| Check the claims inside the catalog's turn | Every caller would need another kind of refusal. A pass, held from the last look at the claims to the reply, gives the same order. |
| Always wait for the other coordinators' commits | A far coordinator would cost every contended write a round trip. It is done for attempts of over 0.1 s, and from the third on. |
| Put claims in the log, as an undo does | Two more synced entries for each contended write. The undo keeps its own way, which is rare and has not starved. |

None of these was built or timed.

## Where a second attempt can still lose

- The source of a `MERGE` has come to match rows that it did not claim, and another writer changes one of those while its query runs. After three losses the claim is of the table.
- The attempt takes over four times as long as any before it, and a second more. It is then taken to be stuck, so that an outage of one partition does not stop the table's other writers.
- An undo, which heeds no claim, lands meanwhile.
- A `MERGE` in a transaction has told its client a count, and is not run again.

## What it measured

A `MERGE` of 400,000 rows beside two clients that load or update without pause, through another coordinator, runs its query at most twice (`test_JS04_a_merge_that_was_overtaken_runs_only_once_more`).
The replacement of JW20 took under 2.5 s with its setup, where it had not ended in four minutes. `replication/claims` went from 336 lines to 615, about 110 of them tests.
