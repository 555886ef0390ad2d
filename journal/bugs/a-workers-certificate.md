# A worker's certificate was as good as a coordinator's

**How it showed.** With a worker's files one could start a coordinator with one's own tokens and read any table, list and cancel everybody's queries,
and drop a table by adding the entry to a mirror.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** All nodes had one certificate, and believed each other.

**Fix.** A coordinator asks with the catalog's certificate, which no worker has. Each connection's role is found at its handshake, and the router refuses a
worker every request but those that declare `WORKERS_MAY_ASK`: joining, and the parts of a task that workers ask of each other. What passes through
a worker is signed with the coordinators' key: a cancel that it relays, and each record of the log, with its version. A catalog takes no unsigned record from
a mirror, unless it is empty or its own last record is unsigned, as after an upgrade or a change of keys.

A worker may be given any segment, so its key can still read rows, by a program that speaks the nodes' protocol. It can also lie about results.
No role can prevent either, and the documents say so.

**Test.** `test_a_workers_files_*`, `test_a_worker_cannot_change_*` and `test_credentials_from_before_*` in tests/defects/test_catalog.py, and
`test_a_workers_certificate_*` in test_sharing.py. The first now gives the thief a catalog key of its own and `--trust-catalog`, so that its coordinator does start.
The relay in `node_protocol.rs` passes requests on as a coordinator, or most would be refused unread.

**Cost.** No new keys. Every coordinator needs `catalog/`, also with the embedded catalog. A worker with earlier credentials and without that folder does not
start until the catalog's authority is appended to its own, and says so. Records are 32 bytes longer, which earlier readers pass over, so the format is the same.
The node protocol is version 11.

**Who tried to break it.** A tester who did not write it rolled back and emptied catalogs across an upgrade and across a change of keys, and every row came
back. Workers started with a stolen key under the real ones' names did displace those, and queries waited until the real ones were restarted. No row was lost.
No request was forged.

## What else its key can do (W29)

The key of resume tokens and of PostgreSQL's cancels was in every mirror. It is now derived from that and from the coordinators' own key: `test_W29_*` in tests/defects/test_revocations.py.

Two more of its powers are gone.

| It could | Fix | Test |
|---|---|---|
| Answer at a stopped coordinator's address: vouch for a log, or take and drop its history | Requests between coordinators go over a connection that takes only the coordinators' certificate | `a_workers_key_*` in crates/transport/tests/links.rs |
| Displace a running worker, by its disk's identity, which every mirror has | A newcomer is refused while that worker answers from another folder | tests/defects/test_worker_keys.py |

That costs one more connection between two coordinators. Folders are told apart by when they were made, which some file systems do not say.

**Tried and undone.** `98dc5155` believed only signed marks and forks, so that a false mirror stopped nothing. But a true history under earlier keys looks just like a forgery, and a model tester
got exact answers without an acknowledged load (LG01). That is worse than a stop. `test_LG01_*` guards it.

**What is left, and why.** A worker is added by starting it with the shared key, and nothing else. So whoever has the key can start workers on as many hosts as there are copies, and is given segments and shuffled rows like any
other. No check of single requests can keep rows from it while that holds. `test_W29_a_workers_key_does_not_make_another_worker` shows it.

| Remedy | Why it is not enough |
|---|---|
| A coordinator's signed leave to fetch each segment | The key can join as a new worker, under any name and host. Rebalancing then gives it segments, and lookups and shuffles send it the rows of all others. |
| A key for each node, which expires and can be revoked | This is what would close joining. It needs an authority whose key is kept, a way to enrol each machine, and renewal. Every deployment copies one set of files today, so that is a new feature and a break. |
| Checking results | Only running each task twice, on other hosts, shows a false one. |
