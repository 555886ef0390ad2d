# D18: `undo` failed after the old workers had retired

**How it showed.** Rows were replaced, and their two holders retired. The only copies left with them.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** Only the latest snapshot's segments were looked at before a worker was dismissed.

**Fix.** A retiring worker that answers stays for as long as history has any of its files.

**Test.** `test_D18_*` in `tests/defects`.

**Cost.** Such a retirement takes up to `--history-seconds` longer.

**Who tried to break it.** A second engineer, who did not write it, retired both holders, killed one of them and the coordinator, made an undo that needed a replay, and then destroyed the old workers. It held.
