# A member deleted its log before it knew that etcd would run

**The problem.** With etcd 3.7, or with an `ETCD_` variable that names one of our flags, etcd ended at once. The trial of the disk took that for damage, the
member rejoined with an empty folder, and then etcd failed again (V07). At the second member the catalog stopped.

**The options.** Adding `--version` to the flags checks their names, but not the variables. A trial on an empty folder needs 128 MB of disk for its log,
so it would blame a full disk on the settings.

**The fix.** Before anything else, the member runs its real command on a folder that cannot exist. etcd checks flags and variables first, so a failure on the
folder shows that it accepted them. That takes about 30 ms. The one experimental flag has its new name from 3.6 on. Only etcd 3.4 was at hand: a script stands for 3.7 in the test.

**What a second try found.** etcd acts on some variables only after it has opened its folder: its ciphers, its kind of token, and the address for its metrics. A bad one
still cost the log. So a trial that fails is repeated without the `ETCD_` variables, and if etcd then starts, the member ends and names them. A member with no log has
no trial, and no log to lose. The check also refused a sound `ETCD_LOG_OUTPUTS`, which sent the expected failure elsewhere. Checks and trials run without it.
