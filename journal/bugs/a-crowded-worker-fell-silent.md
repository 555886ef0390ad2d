# A crowded worker fell silent

**What happened.** `several_workers` failed `reaches_exact` on three busy cores. Live workers answered no pulse for seconds, and each silence ended an exact attempt.

**The trace.** A watcher read each worker's `schedstat` ten times a second, and took its stacks whenever neither network thread had run for half a second. Six busy loops shared the cores.
In all 208 such stalls of four minutes, both network threads slept on a futex while a thread that gets only idle time was runnable. In the eight that were opened with `gdb` it was a `parking_lot` mutex,
and that thread was mostly on its way out of the pool's condition variable.

**The cause.** A network thread that queues a job wakes a background thread, which then gets the lane's lock, or the duty to wake whoever waits for it next. It may not run for seconds. The next two jobs took both network threads with them.

| Option | |
|---|---|
| A lock that is never handed over, as the standard library's | A background thread could still lose its core while it has the lock. Not built. |
| Raising a stuck thread's priority | That takes a privilege. |
| **Network threads wait 200 µs for the background lane's lock, and then try again later** | Chosen. A job that is cancelled meanwhile stays in the queue, and is skipped. |

Afterwards the watcher saw no stall in 138 s, with the same busy loops. That run could not be finished: three killed workers took over a minute to end, probably since their idle threads had to run to do so.
So `--crowded` is still only for machines that run nothing else.

Background jobs take other locks too, and a thread that loses its core inside one would do the same harm. None was seen.

| Run afterwards, on seed 1 and a barely optimised build | Cores, and load average | Outcome |
|---|---|---|
| `several_workers`, crowded, without the busy loops | 3, at 197 to 242 | No violation, and no stall. |
| `zones` and `cut_off` | 6, at 48 to 114 | No violation. |
| `pile_ups` | 3, at 99 to 242 | **Failed `reaches_exact`**: three shuffled joins ran out of time. Every shape took 4 s or more at the median, so probably the cores were too few. That was not traced. |
| `pile_ups` | 6, at 50 to 99 | No violation. |

**Test.** `a_background_thread_that_keeps_its_lock_holds_up_no_network_thread` in crates/scheduler/src/pool.rs.
