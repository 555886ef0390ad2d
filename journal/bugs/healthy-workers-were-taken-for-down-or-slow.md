# N23, N26: healthy workers were taken for down or slow

**Found by.** The trials on 40 machines and on 1,000 workers.

**How it showed.** `status` had as few as 659 of 1,000 workers up, and first askings ended with `cut_off`. Hundreds of spares were copied for workers that were only late.

**Cause.** Pulses waited behind handshakes and rows, and `status` waited 1 s. Slowness was wall time, which has queues, cold caches and dear rows in it.

**Fix.** [One judge of peers](../one-judge-of-peers.md): pulses have their own thread and connection, and a late worker is examined before its work is moved or its data copied.

**Tests.** `tests/defects/test_slow_or_busy.py`, whose first test fails without the fix. In Rust, `a_task_outlives_busy_network_threads_at_either_end` and the scripts of `transport/judge.rs`.
The two tests of hearsay in the roster went with that mechanism; the judge's two tests of hearsay hold their promise.

**Cost.** Protocol 19, a thread in each process, a second connection on a busy link, and up to 2% of a core on a suspect. A slow disk or link is avoided under a merge tree only after 2 s of hedges, and gets no stand-in.
`status` can take 3 s. The size of 1,000 workers was not run again.
