# CH06, CH07: two sound requests that failed

**Found by.** A model tester of the clients. One line was left of each report, and each was reproduced from that.

**CH06.** `SELECT k, * FROM t` was refused, with DataFusion's advice to give one of the two an alias. A second `k` that is written out is renamed `k_` before planning, but which names a `*`
stands for is known only as DataFusion plans the `FROM`. So it is now renamed once the planner has failed on it, which changes no answer that worked. The test is in tests/defects/test_plain_names.py.

**CH07.** Ibis's `to_pyarrow` of a decimal's mean raised `ArrowTypeError`. Ibis types that mean as a decimal, and Ballpark, as its contract says, as a double. `ballpark.ibis` now casts each decimal column of the
answer as it fetches it, so nothing is rounded on the way. Ibis's own backend for PostgreSQL still fails so. The test is `test_CH07_*` in tests/defects/test_result_types.py.

**A column beside its namesake.** The first form of that fix showed that `SELECT -t.n AS n FROM t ORDER BY t.n` was "ambiguous". DataFusion adds `t.n` to the select list for the sort, beside the alias `n`.
Once the planner has failed so, the key is selected under a name of its own, which a query around it leaves out (`sql/sort_keys.rs`). That plans it twice. It is still refused under `DISTINCT` or `GROUP BY ALL`, or if one key has both `t.n` and an alias.
The tests are in tests/defects/test_sound_requests.py.
