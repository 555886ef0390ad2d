# A catalog could not be founded on IPv6 addresses

**The problem.** A member looked for the others by resolving `[::1]`, brackets and all, so one that had become etcd seemed to be away (V08).

**The fix.** It connects to the whole `HOST:PORT`. The brackets are also taken off for the name that etcd's certificate is checked against, and in `--listen` and
`--catalog-hosts`. An address with no brackets in `--members` is refused. The test founds a whole cluster on `::1`, and has a member rejoin it.
