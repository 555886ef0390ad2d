# Changes that were overtaken, or wrongly reported

**Found by.** Model testers of the records against the promises, of saved data, and of the core. W63 and W64 were known issues.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| SA05, RA14 | Beside steady loads, a DELETE or an undo failed after 100 attempts. | Any load refuses an attempt that began before it. | After four, it claims the table in the log, and every coordinator holds other changes back (`catalog/precedence.rs`). |
| RA05 | An undo called a young load older than the history. | Its replay began before an earlier load that had been undone. | A checkpoint spares the history that such an undo needs. |
| RA16 | A replacement failed though its rows were in. | Its receipt was looked up under a name that the table had just lost. | The table is found by its id, and a commit that has succeeded needs no receipt. |
| RA13, W64 | The history said `cancelled` of a load that was in, and an undo that was in ended with `cut_off`. | Only statements noted that their commit had begun. | Loads, publications and undos do, and say `outcome_unknown`. |
| RA09 | A resume put the clock of `statement_timeout` back to 10 s. | A token's age was noted only at a round. | The first stream notes it every two seconds. A resumed one cannot before its next round, since clients take a new token for progress, so a second resume still gains time. |
| W63 | The columns of `--merge-schema` stayed when its load failed. | The command added them first. | The rows are staged with them, and the table gets them after every check. A fault of the cluster between those two commits still leaves them. |
| RA17 | Python's first loads from several threads raised `AttributeError`. | One took pandas from `sys.modules` while another was importing it. | It imports it, which waits. |
| RB04 | A load's retry put it back after its undo. | Only undos since the retry began were looked for. | Those since its first attempt are. |
| RB09 | After a DELETE with a very long list, a replacement could not be undone. | No correction of over 1 MiB was recorded. | The limit is 16 MiB while rows may come back. |
| RB10 | One of two `IF NOT EXISTS` at once failed. | The condition was judged only in the plan. | One that is overtaken is planned again, and succeeds if nothing is left to do. |
| RB11 | With an empty load id, a second load of the same rows was dropped. | It was an id like any other. | Refused. |

**Test.** tests/defects/test_overtaken.py, and `history_is_kept_from_before_an_undone_load_*` in the catalog's tests. W64 shares the code of statements, and has no test of its own.

**Cost.** A table's loads wait during a claim: half a second at first, doubling to 32 s, even if its coordinator is lost. After an undo, history may be kept up to three times as long.
A load that adds columns is always staged, so its copies are read once more.
