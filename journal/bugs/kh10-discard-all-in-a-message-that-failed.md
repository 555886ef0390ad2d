# KH10: `DISCARD ALL` took effect in a message that failed

**Found by.** A model tester of the clients and connectors.

**How it showed.** `DISCARD ALL; SELECT * FROM misspelt` failed, but dropped a temporary table. The next `DELETE` of that name emptied its shared namesake.

**Promise.** One message is one transaction, and an error leaves nothing (docs/clients.md).

**Cause.** The fix of KB14 refuses `DISCARD ALL` after `BEGIN`, but not among the statements of one message.

**Fix.** A connection that has temporary tables is refused `DISCARD ALL` before another statement.

**Test.** `KH10` in tests/defects/test_cut_clients.py.
