# A resumed query keeps its priority

## The problem

At 16 billion events, the p99 of the minute in which a coordinator was killed was 13 to 16 s, against 3 to 7 s otherwise. Clients move
within 1.5 s, so that could not explain it, and we left it as unexplained.

The cause was found by reading. A resumed query began as any other does, urgent, and was put in the background only once it had an answer to judge.
A replay has none until it has caught up. So a third of the runs to exact, each most of the way through its table, were read again ahead of every analyst who asked later.

## Options

| Option | |
|---|---|
| Every replay runs in the background | The analyst who was still waiting would wait behind the runs to exact. |
| Estimate during the replay, and step back once that is usable | Each would still repeat its urgent part, and pay for answers that nobody sees. |
| **The token says whether the query was in the background** (`f7cf8a9`) | Chosen, and the only one built. It is one bit. |

## Numbers

400 million events on 6 workers and 8 cores. Eight headlines that had read 60% were resumed at once, while another was asked to usable, again and again. Three runs, in turn.

| | Before | After |
|---|---|---|
| The longest wait for a usable answer | 4.6, 4.7, 5.7 s | 0.51, 0.60, 0.60 s |
| Until all eight were exact | 6.0, 6.1, 7.3 s | 7.6, 7.6, 9.5 s |

The eight take longer because four times as many analysts' queries got in between. "After" also has [two small savings](the-cost-of-searching.md).

**It was not enough at 16 billion.** At `f6af7db` that cluster [did not recover at all](checks/sixteen-billion.md#why-16-billion-is-missed) from the loss of a coordinator.
