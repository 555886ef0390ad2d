# S20: a worker's disk held the key to an admin's session

**How it showed.** An admin's token was made from the first entry of a mirror.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** Sessions were signed with the secret in the catalog's log, which workers mirror.

**Fix.** They are signed with `catalog/node.key` of the credentials, which no worker is given. Replacing that folder ends every
session. What a worker's *certificate* may do was reviewed as well. Coordinators have the same one, so it can list, cancel and
focus anyone's queries, read a load's spool, join under any name, and offer a mirror whose entries a coordinator adds to the log.
At other workers it can read and remove any segment. That is the design, and deploy/README.md now says so. Narrowing it would take
a certificate for each role, and signed entries.

**Test.** `test_S20_*` in tests/defects.

**Cost.** Sessions end at the upgrade. With sign-in, coordinators need the `catalog/` credentials even for the embedded catalog.

**Who tried to break it.** A second engineer, who did not write it, started a coordinator on nothing but a worker's files and tokens of its own,
and read a table through it. That has a test that is expected to fail.
