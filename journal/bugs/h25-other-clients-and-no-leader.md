# H25: some clients still waited for a catalog that could not answer

**How it showed.** With the members paused, PostgreSQL and Flight clients waited 5 s for their error. With members that answered but had no leader, HTTP was silent for 3 s.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** [The first fix](h25-silence-without-the-catalog.md) was only for queries over HTTP, and waited out an election.

**Fix.** Every read for a client, be it a query, a listing, an export, a backup or the start of a load, is refused after 1.2 s if the members are out of sight.
So is a query over HTTP if most members say that they have no leader. The others cannot move to another coordinator, and give an election 3 s.

**Test.** `test_a_postgres_client_hears_at_once_*` and `test_H25_*` in tests/defects/test_catalog.py.

**Cost.** An election of over 1.2 s, which takes a split vote, now refuses the queries over HTTP that came at its start. A catalog that has a leader, and is only slow, is still given 3 s.

**Who tried to break it.** A tester who did not write it paused two or all of three members. A query over PostgreSQL or HTTP, and an export, were each refused after 1.2 s.
`SHOW TABLES` took 2.2 s, on a cluster that had views of the history; why was not established. Flight, and members with no leader that still answer, were not tried.

**Why it does not wait for longer (W62).** Without a quorum, a query must be refused within 1.5 s. At 1.2 s, members that will elect a leader in a moment say just what those do that are cut off from each other for good: that they have none.
So any wait for the first breaks the promise for the second, which `test_H25_members_that_answer_and_have_no_leader_*` checks. Nor can a line that says `waiting` be sent, since a stream's first line names its snapshot.
