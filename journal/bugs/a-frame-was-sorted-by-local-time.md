# A frame was sorted by local time

FE04, and three leads. Found by model testers of the time zones and of SQL.

**How it showed.** In New York, `COUNT(*) OVER (ORDER BY t RANGE INTERVAL '1 day' PRECEDING)` took in later rows in the hour that clocks repeat, and lacked earlier ones.

**Cause.** DataFusion finds a frame's bounds by adding to the key that it sorts by. To get days of the zone's clocks, the key had been made a local time.

**Fix.** The key stays an instant. `dialect/frames.rs` already had a call for each length that a month can come to, of which each row takes its own. It now does so for each length that days and months come to in the zone.
`zones::lengths_in` finds them all, by going from one change of the clocks to the next. A window function of our own, with bounds as arguments, was weighed and not built: it would hold a whole partition in memory.

| Of the same kind | Fix |
|---|---|
| `NULLIF(wall, t)` compared local times, and so differed from `=` at a change. | It compares instants. |
| `EXTRACT(hour ..)` over `t UNION ALL '2026-01-01'` was UTC's. | That column is a text. The parts of a text that names an instant are those of the session's zone. |
| `TIMESTAMPTZ '2026-01-01 12:00+02'` was refused. | Seconds are filled in before a zone too. |

**Test.** `test_FE04_*`, `test_instants_that_have_become_texts_*` and `test_a_query_has_duckdbs_answer_*` in `tests/defects/test_session_zone.py`.

**Cost.** Such a window is computed once for each length: about four times for days in New York, and a dozen for months. Planning it walks three centuries of the zone's rules. An offset of over 1,000 years is refused there. Nothing changes in UTC.
