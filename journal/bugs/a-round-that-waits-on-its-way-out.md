# A round that waited on its way out was sent in an outage

**How it showed.** A coordinator was paused, and then a worker with the only copies. As the coordinator woke, an interval narrowed, in 5 pauses of 12 with eight quick queries. A client that had
read nothing for a while was sent its whole backlog of rounds in an outage too.

**Found by.** A tester who was trying to break [the fix before](a-round-between-two-outages.md).

**Cause.** Whether its sources were in reach was asked once, as a round was published. It could then wait for any time in the queue to its client, and a pause could also fall between a worker's answer and its use.

**Fix.** The client's end of the queue asks again, if that was first asked over 0.4 s ago. Until they are in reach it repeats the last answer. If the query ends first, it goes on to the end.

**Test.** `test_a_round_that_has_waited_*` in `tests/defects/test_waits.py`. In 25 pauses as above, nothing narrowed.

**Cost.** A client that is behind misses the rounds before the last, if a partition has gone out of reach since.

**What is left (W56).** A pause can still fall in the moment between that look and the write to the socket. No check can rule that out, since a process cannot look and write in one step, and to the client
it is the same as a line that the network has delayed. `test_a_coordinator_that_wakes_*` in tests/defects/test_remnants.py may therefore still fail.
A second look only moves that moment, and a line that is in the kernel's buffer cannot be taken back. Such a line was made before the outage, from every partition, so its bounds rest on no missing data.
In 20 more pauses beside eight queries, none came. One longer wait lay after the look, while an answer was made again for a focus that had changed. That now comes before it, and has no test of its own.

**Who tried to break it.** A tester who did not write it had clients of a plain and of a nested query read late, while a worker with the only copies was paused or killed, with
and without a pause of the coordinator. In 12 such outages nothing narrowed, no line was over 0.6 s after the last, and each answer was DuckDB's.
