# An idle catalog looked busy

**How it showed.** On a machine whose host took a quarter to a half of its time, `cancels_auto` failed: two seconds after a cancel, a member of etcd used 0.13 cores, where 0.1 counts as idle.

**Cause.** That was what an idle member cost there. Its leader sent twenty heartbeats a second, and each woke several threads.

**Fix.** Ten heartbeats a second, and one thread for Go's scheduler unless the operator sets `GOMAXPROCS`. The election's timeout stays at 500 ms.

| Three members and two coordinators, idle for 8 s | Cores of a member | Wakings a second |
|---|---|---|
| Before | 0.043 to 0.049 | 880 to 970 |
| Ten heartbeats | 0.024 to 0.038 | 540 to 730 |
| One thread | 0.028 to 0.037 | 440 to 600 |
| Both | 0.021 to 0.025 | 360 to 440 |

**Cost.** Coarser ticks could split more votes. With each member paused in turn, on a busy machine, a query waited 0.84 to 1.37 s in 57 elections before, and 0.84 to 1.55 s in 63 after. The medians were 1.19 and 1.17 s.
A catalog of hundreds of megabytes was not timed on one thread.

**Test.** `cancels` and `cancels_auto`, unchanged.
