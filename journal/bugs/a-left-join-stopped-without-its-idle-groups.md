# A left join stopped early without the groups that have no partner

**Problem.** A small table that is left-joined to a large one is sampled as an inner join. Once 20 groups were precise it stopped, and a bid of 500 lanes came back with the 450 that have events.

**Options.**
- Never stop while a group may be missing. One idle lane would then cost a full read and a second pass.
- List the groups first, by running the query exactly with the large table emptied. That reads only the small side.

**Choice.** The second, where the groups do not depend on the partners. A listed group that the sample has not met is shown as empty, with no interval, since it may yet get a partner. Elsewhere the first holds, and also under an outer query, whose
replicates have no place for such groups.

**Cost.** One small exact query before the first round, which was not timed. Shares and windows over a left join with idle groups run to the exact answer.
