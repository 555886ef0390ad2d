# Bugs found in rounds

**Hedging fed an overload.** The analysts' load, on a host with too few free cores for it, showed 3,631 hedges
in 19,164 tasks. Hedges are now rationed: see [scheduling.md](../scheduling.md).

**A cold start hedged everything.** The first query on 300 workers took 10.5 s, and the next 0.7 s. Every
worker was opening connections and fetching the same small table, so all tasks were late together, and the
hedges brought in more cold workers. A task is now hedged only once the workers that have not replied are no
more than those that have. With that, and the changes to fetching in [bugs-loading.md](in-loading.md), the
first join on 1,000 cold workers took 7.1 s and the second 2.2 s, where it had taken 33 s and more (one run).

**An outage went unreported.** The fault suite paused five workers of six, and queries said `running` for
seconds. Bounds did not narrow. The last worker held a small load, and so a little of every partition: it was
given the tasks, and sat fetching the rest from paused holders, so no task failed and no partition was ever
without a worker to ask. The coordinator now also looks at whether each segment has a holder that answers.

**A resumed query went blank.** A coordinator must say something while it replays, and has no rows to show.
Ballpark's clients now pass over those lines.

**A cancel could be lost.** Found by reading: a cancel sent through one coordinator failed if the query's own
was paused, or cut off from that one but not from the workers. It is now relayed by workers, and repeated.

**A healed worker sat idle.** The fault suite voided a cancel trial because one of three workers got no task in six
attempts. We could not make it happen again, so this is from reading: a cut had left it looking slow, the record
took half a minute to fade, and queries whose tasks never end corrected nothing. The simulation shows that much. A short
failure is now [forgiven within seconds](../scheduling.md#how-long-a-slow-worker-is-remembered). In the next run of the
unchanged scenario (d748109), no trial had to be put off even once.

**Hedging fed an overload again**, from 33a3a0f to df86cc5: see [scheduling.md](../scheduling.md#all-at-once).

The simulation of the schedule found nothing in 100,000 schedules, of which 53,584 had a hedge and 69,087 an
outage (a315bdc). It does bite: with only the first rival withdrawn when a reply is accepted, seed 1 counts a
partition twice. Another 100,000 at a6ada97 found nothing either.

**A cancel that worked was answered 404.** Of 200 cancels at once through another coordinator, 6 to 13 were. A cancel that gets no reply in 200 ms is also
relayed by workers, and the first reply wins. A relayed copy found the query gone already, and its "no such query" could overtake the "done".
The copies now share an id, and the coordinator gives each the reply that it gave the first.
