# The changed tests of the first fixes

These verdicts are by a model checker that wrote none of them. It read the changes since `9b80bfc7`, and ran nothing.
[An earlier check](the-fixes-to-grants-names-and-backups.md) has the other tests. Counts of cores are for a machine with 32.

| Test | Verdict |
|---|---|
| Tests of tests/defects that are neither `apart` nor `wide` | **Looser.** They shared 16 cores, and now each runner has two. A node's threads follow its cores, so each of three workers has one thread to compute, where it had eight. Races between those threads are no longer tried, unless a test sets `--threads`. Mend: run them unpinned, in a step of their own. |
| The pinning in tests/faults/run.py | **A little looser.** Limits, seeds and judges are the same. But a scenario that runs beside another sees 16 cores for 32, which halves its workers' threads. Mend: take the pinning out, or give `--jobs 1`. |
| `Feed` in test_limits.py, for JS01 and JS04 | **Looser than its original.** It notes only three kinds of exception. A reply that is cut short or is no JSON now ends that client's thread with a warning, and `assert not feed.errors` passes. Mend: catch `Exception`. |
| The queue of steps in the Makefile | No test of `9b80bfc7` has left `make test`, and any step that fails still fails it. `apart` and `wide` tests keep two and five cores. The Rust steps but `serial` have fewer cores: 14 for 16 or 22, and 7 for 10 or 11. |
| Tests marked `slow` | Only `make faults` runs them. So `make test` does not run the ported tests of the mended JS01 and JS07. JW20, still open, has been marked since it was ported. |
| `within` and tests/waits.py | As strict: each limit and each timed span is the same. Recording changes no verdict. |
| `holding_queries`, in J03 and `test_a_new_focus_*` | As strict: the faults, their order and the assertions are the same. The query can no longer end before its worker is paused. |
| Rust's `eventually` and the waits in side_files.rs | As strict: the limits are still 120, 90 and 60 s. Each wait now looks every 50 ms, where they paused for 0, 200 or 500. |
| Q03's postcode | As strict. With the cast, the case mixes no types. But a new test requires that the bare number is refused, alone and beside a text in either order, and that nothing is stored. |
| `every_version_is_as_it_was_*` and its log, in the catalog | As strict. It expires versions a second later, since each stamp now comes a microsecond after the last. The history is longer, but the assertions read only the snapshot. |
| Unit tests in commits.rs, undecided.rs and hearing.rs | As strict: they follow new signatures, and expect the same values. |
| JO17 | Replaced in test_pruning.py. The original was skipped without an earlier release's binary. The new test always runs, but checks the format that such a binary refuses, and runs none. |
| The other ported tests | No assertion is lost, and none has changed since. Those that were skipped without root now fail. Those of test_first_week.py lack only the switch that left their triggers out. |
| EC06, cases.sql, test_console_claims.py and test_worker_keys.py | Stricter: they lose a mark or gain cases. |
