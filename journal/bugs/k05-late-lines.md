# K05: late lines on busy machines of two cores

**How it showed.** On machines of 2 cores, 10 of 10,530 gaps between lines were of 1.0 to 1.13 s, and a burst of 200 heavy queries had first lines after more than a second.

**Found by.** Checks of the promises on separate machines.

**Cause.** A want of processor time. A burst costs its coordinator about a quarter of a second, and the kernel gives its threads no more than any thread that computes for a worker.
Heartbeats that fall due meanwhile wait behind the queries that are arriving, and had only 0.3 s to spare. Seconds, in bursts of 200 that met 24 running queries, at `490106c`:

| On the coordinator's two cores | The last first line, in each burst | The longest gap |
|---|---|---|
| A catalog member and a worker | 0.40, 0.25, 0.23, 0.24 | 0.72 |
| Three members and four workers | 0.93, 0.64, 0.77, **1.03**, 0.87, 0.53, **1.08**, 0.76 | 0.76 |
| The same, with the workers at nice 5 | 0.34, 0.46, 0.49, 0.48 | 0.71 |
| A member, a worker and eight spinning programs | **1.37, 1.27, 2.20**, 0.79 | **1.43** |

**Fix.** A worker that has two cores or fewer runs at nice 5. A stream with no news repeats its line after 0.5 s, and not 0.7.
Runs to exact [are in the background again](k03-runs-to-exact-went-first.md) too.

**Not fixed.** Other programs can still starve a coordinator. It cannot raise its own priority without privileges, and a first line needs a snapshot and a plan:
[cheaper ones were sought](../the-first-line.md) in vain. The late gaps on separate machines came mostly just after a restart, and were not repeated there.

Priority is all that is lacking. Beside 32 spinning programs on two cores, 171 to 197 of 200 first lines were late in each of three bursts. With those programs at nice 10, or at 19, none was in six.
So the coordinator's systemd unit has `Nice=-10` and ten times the usual `CPUWeight`. The unit was not run with them.

**Test.** `test_K05_*` in `tests/defects/test_overload.py`. The one with other programs is expected to fail.

**Cost.** A waiting stream has two fifths more lines. On two cores, a worker gets a third of the share of any other busy program.

**Who tried to break it.** A tester who did not write it followed five queries on two cores, behind 30 analysts and then beside two spinning programs. No gap between lines passed 0.51 s. A burst of 200 was not tried.
