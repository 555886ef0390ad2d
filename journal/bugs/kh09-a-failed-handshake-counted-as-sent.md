# KH09: Python took a failed handshake for a change that was sent

**Found by.** A model tester of the clients and connectors.

**How it showed.** A change met a certificate that the client did not trust. Python said that it may have taken effect, and refused to send it again once the authority was right. The terminal says only that it cannot reach the coordinator.

**Promise.** A change is sent again if it is known to have changed nothing (journal/bugs/python-ran-a-change-at-each-asking.md).

**Cause.** The fix of KF05, in `_send` of python/ballpark/_client.py, knows only `ConnectionRefusedError` as a failure to connect. By the code, an unknown host and a connection that times out count as sent too.

**Fix.** Python connects first, and any failure of that has sent nothing.

**Test.** `KH09` in tests/defects/test_cut_clients.py.
