# The changed tests at the limits

These verdicts are by a model checker that wrote none of them. It read the changes from `242eba6c` to `9948ff94`, and ran nothing.
[An earlier check](the-changed-tests-of-the-first-fixes.md) has those before. No fault scenario of `242eba6c` has a changed limit, timing, workload or seed.

| Test | Verdict |
|---|---|
| The test of `Interest`, moved from partners to the scheduler | **Looser.** The work had to end 601 ms after its last asker left, and may now take `100 * GRACE`, a minute. Mend: allow `2 * GRACE`, in its two new neighbours too. |
| The tests of claims.rs, now in claims/turns.rs | **Looser in one case.** `a_claim_holds_back_no_older_writer_*` tries the claimant's own ticket and a younger one, but no older one, as the original did. Mend: take a ticket before the claim's, and require that it passes. The other cases stay, but for `Stake::Table`, which is gone. |
| The two tests of hearsay in roster.rs, now in transport's judge.rs | **A little looser.** A sound worker had to outlast ten rumours, and now meets one. Mend: in `hearsay_lapses_*`, also hear ill of a `Sound` peer once a second for 10 s, and require that it is not worth a copy. |
| `test_W31_W33_*`, the case `view` | **Looser in time.** The view had to stop within 20 queries of the refusal, and now has 10 s. The original could race, since it counted from the provider's refusal and not from the coordinator's hearing of it. Mend: wait until the author's session is refused, and count the 20 queries from then. The new sign-in at its end is stricter. |
| The refused `SUM(id)` over a `FULL JOIN .. USING`, in inherited.sql | **Looser.** It is deleted, and no test compares an aggregate of the merged column with DuckDB's. Mend: add `SELECT SUM(hub) FROM lanes FULL JOIN hubs USING (hub)` to `test_it_has_duckdbs_answer` in test_plain_names.py. |
| Seven queries over capitals in test_plain_names.py | **Looser than when they were written.** They went with JU10's fix. Mend: keep them in a test that takes DuckDB's answer or a refusal, as KJ01 does. JU10's own test is as it was, and expected to fail. |
| `test_W31_W33_*`, the case `nologin` | As strict. The original asked that a view lend by a group after a refusal, which is the leak. test_shutting_out.py still requires that `NOLOGIN` ends a view that lends by a provider's group. |
| `runs_to_exact_are_cut_back_*` in admission.rs | As strict, of another rule. It required the cutting back that refused analysts after an overload. Its successor has the same script, an exact count of refusals and a bound on the queue. `overload_is_borne` is unchanged. |
| KI15 | As strict. The original was wrong: a restore that names no version finishes the one that failed, and says so. It now names the second, and has the same assertion. That it fails without the fix was not tried here. |
| KJ06 | As strict. It requires that the view which broke is refused, and that one with quotes outlives the unrelated table. KJ01, KJ02 and KJ05 lose only their marks, and always took a refusal. |
| `a_dead_worker_leaves_*` | As strict: the same `not_found` and the same 30 s. The error now comes before the query's first line. |
| `test_a_change_over_flight_sql_runs_once_*` | As strict. `executemany(insert, None)` is PC10's call, so it must be refused. `execute` must then add just that row. |
| Two refusals in test_clauses.py | As strict. The old forms are answered, and JU12 and JU15 check their values. The new forms must get the same advice. |
| CH06 and the order by an alias's namesake, deleted from test_open_answers.py | Stricter. test_plain_names.py and test_sound_requests.py compare both with DuckDB, over more rows and forms. |
| One filter in test_unlisted_pairs.py, and a flag in test_former_readers.py | As strict. The filter passes eight ninths of the pairs, for one ninth, in a test that requires `too_many_pairs`. The flag keeps the versions that the tests read. |
| The rule and the audit of `long_feed` | As strict. Late or failed writes make one violation for all. The audit is left out only after a failed write, which fails the run. |
| `replacement` in test_replaced_coordinator.py, `few_cores`, `wait_of`, and the referee's errors | As strict: their earlier callers get the same steps. Only `long_feed` has a longer time limit. |
| The simulation of ingest, and the tests in budget.rs, masks.rs and the catalog's past.rs | As strict: they follow new names and signatures, and expect the same values. The simulation has one table. |
| Tests marked `slow` | No test of `242eba6c` is newly marked, but three of test_detours.py and two of N18 are. `make test` does not run the mended JM01, JM02, JN01 to JN05, JS02 to JS06, JS08 to JS11, JW20, KG01 or KG03, so it does not show that they pass. |
| KK06 | It is skipped unless `BALLPARK_EARLIER` names a binary, so `make test` does not show that bug. |
| The other tests of test_operators_again.py, test_cut_clients.py, test_core_under_strain.py and test_restores_syncs_and_links.py | Their fixes only took marks away. KI14 keeps its mark in one case of two, and KH07 in one test of two. |
| JB05, PC10, KF07, test_clauses.py's list, test_judge.py and the other tests that lose a mark | Stricter: they lose a mark, or gain cases or assertions. |
