# A node missed the memory limit of its control group

**The problem.** It read only `/sys/fs/cgroup/memory.max`. Under cgroup v1, systemd's `MemoryMax` or any nested group it counted on the whole machine, and was killed where it should have refused a query.

**The options.** `sysinfo` 0.40 finds the lowest limit among a process's groups. But it pairs that with the usage of the process's own group, which leaves out the
siblings in a limited slice, or else with a usage that counts the page cache. It also gives nothing for a group without the memory controller, and parses the mounts at every call.

**The fix.** `procfs-core` parses the process's groups and mounts once. Each look then reads the limit and the anonymous memory of the own group and of every ancestor, and the tightest counts.
The tests use folders that imitate both versions. No node was run under a real limit.
