# H15: 18 users with a long query each held up the next

**How it showed.** With 18 users running one long exact-only query each, the next user's did not begin until one of those ended.

**Found by.** An engineer who tried to break [the first fix](h15-turns-by-user.md).

**Cause.** No more than 16 ever ran on a node, whoever asked.

**Fix.** A user who has none running is let in beyond that, up to 256, which is more than the analysts that Ballpark is built for. As before, four begin in each 2 s.

**Test.** `test_many_users_with_a_long_query_each_*` in `tests/defects/test_runaways.py`.

**Cost.** That many queries share a node's cores, so each ends later. If they outgrow its memory, the younger wait for the older.

**Who tried to break it.** A second engineer, who did not write it, had ten users ask exact-only queries without a pause, on workers of 512 MiB. All 42 were right. More than 18 users were not tried.
