# The console's time left

It summed the inputs' fractions, and took the pace of the later half of the updates. Recorded streams showed three faults: a
small table's jump from 0 to 1 counted as pace; so did heartbeats; and focused rounds are slower, for what they read, than the
rest. It follows the input that is furthest behind, and says nothing until two stretches in a row agree.

The share of a query's time for which a guess was shown, and was off by over 2x. These are single runs, on 200 million events and a busy machine:

| | Before: shown, off | After: shown, off |
|---|---|---|
| The headline | 87%, 34% | 22%, 0% |
| The same, in small steps | 99%, 55% | 52%, 29% |
| An average by lane | 93%, 3% | 61%, 0% |
| The same, in small steps | 99%, 52% | 28%, 13% |
| A median | 47%, 43% | 16%, 16% |

That was still wrong where a steady pace changes: after focused rounds, and before a median's second pass. Only the coordinator knows of those,
so updates now carry `progress`: the share of pairs that have been read for all rows, and nothing if a second pass is to come.
Both ways on the same streams, five of each, on 60 million events and a busy machine, at `020016a`:

| | By fractions: shown, off | By progress: shown, off |
|---|---|---|
| The headline, in small steps | 58%, 19% | 27%, 0% |
| An average by lane, in small steps | 62%, 12% | 45%, 0% |
| A median | 11%, 11% | 0%, 0% |

In ordinary steps those queries ended in half a second, and neither way made a guess.
