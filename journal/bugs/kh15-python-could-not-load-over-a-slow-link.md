# KH15: Python could not load 8 MB over a slow link

**Found by.** A model tester of the clients and connectors.

**How it showed.** Over a steady 1 Mbit/s without TLS, a frame of a million integers failed three times with "cannot reach .. timed out". `ballpark load` took 68 s for the same rows.

**Promise.** Python gives a coordinator up after a silence (python/README.md), and this one was reading all the while.

**Cause.** `request` in python/ballpark/_connection.py hands each batch of 8 MiB to `sendall`, whose time limit of 30 s is for the whole call.

**Fix.** Python sends 64 KiB at a time.

**Test.** `KH15` in tests/defects/test_cut_clients.py.
