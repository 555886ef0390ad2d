# A query's first line was late while the catalog's leader heard nothing

**How it showed.** With only the packets to the leader dropped, new queries had neither a line nor a refusal for 1.6 s.

**Found by.** The check of the promises.

**Cause.** That leader still sends, so the others name it until it steps down and their own timers run out. [A query was refused](h25-other-clients-and-no-leader.md) only once most named none.
And a read, which needs two members, asked one every quarter of a second, the deaf one included, so it ended up to 0.75 s after the election.

**Fix.** It is also refused, after the same 1.2 s, if most name one that has not answered for half a second. In its second second a read asks all members each time.

**Test.** `a_client_that_may_leave_does_not_wait_*` in the catalog, on a log that says so of itself. On etcd it was tried by hand, since an election's length is random: in 18 cuts of the leader the slowest answer took 1.38 s, against 1.86 s when one member was asked at a time.

**Cost.** Queries over HTTP that came at the start of such an election are refused, though most would have been answered soon after. A read that is that slow is sent up to eight more times.

**Who tried to break it.** A tester who did not write it cut each member of etcd off inbound, 24 times in all. Every query was answered within 1.44 s, so the new
refusal was not seen. With each member paused, and then killed, no query was refused.

A tester who did not write it ran the 24 cuts again once a read asked all members. Every query was answered, the slowest in 1.39 s.
