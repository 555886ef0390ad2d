# A walk through the architecture

A reader who had seen none of the code followed the query and the UPDATE of [the architecture](../../docs/architecture.md) through it, at `407cf165`.
The functions that carry the coordinator's control flow and a worker's task were read. Of the planner, the scan, the estimator and the delivery of files, only opening comments and signatures were read. Nothing was run or timed.

A script found that every path in the document exists, that all 22 crates are listed, and that each depends only on those above it. No statement was found to be false.
The steps said well what happens, but not how one leads to the next. These took a search, or a file that the document did not name:

| Step | What was missing |
|---|---|
| All | The first two files that were opened, `http.rs` and `query.rs`, are folders with a `mod.rs`. Nothing said where a bare name such as `online` lies, and there are two of that name. |
| Query 3 | `cluster/access` does not lead straight to `sql`. `plan/statements`, where every statement enters the planner, was left out. |
| Query 4 | `WorkerPlan` and `Finish` are not defined in `plan/online`, and the second is in another crate. |
| Query 5 to 6 | The worst gap. `run` calls `converge`, which is in `projections`. That calls back into `run`, and on into `pilot`, although this query may need neither. There are three functions named `converge`, and three named `estimate`. |
| Query 5 | "Task" meant a future here, and a worker's task two steps later. |
| Query 7 | `fan_out` is in `cluster/query/waiting`. The code speaks of stages, which only the glossary did. |
| Query 10 | `execute` does not depend on `kernels`. It reaches them through `sql/scalar`. |
| UPDATE 2 | The privilege is checked from `cluster/query/statement`, before the run begins. |
| UPDATE 5 to 7 | `amend` names no witness and no builder. They are behind the trait in `cluster/amend/host`, and an UPDATE is acknowledged by `witness_load`. |

The document now names each of these. The same reader mended it, so the new text has had no fresh reader.
The detour from step 5 to 6 is the code's own: `Run` has methods in several files. It is described, and not removed.

## A second reader

The crates matched, but neither walk was straight yet: four links of the query and three of the `UPDATE` were not named. They have been added, and nobody new has read that text.
