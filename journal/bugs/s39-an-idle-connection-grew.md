# S39: an idle connection took five times the memory

**How it showed.** Both tests of S39 failed: 2,000 connections with no token took a coordinator of 512 MiB to about 700.

**Found by.** [The check after masks and joined columns](../checks/the-check-after-masks.md).

**Cause.** One task serves a connection, whatever its protocol, and a task has room for the largest future that it may come to await. `COPY .. FROM STDIN` put
a whole load in it. 2,000 connections that sent nothing took 84 MiB before that, and 448 after. The new allocator was the first guess, and was wrong.

**Fix.** A PostgreSQL conversation is boxed once its token has been accepted, and a COPY once it begins. So no statement's size counts for a stranger. Those 2,000 take 45 MiB.

**Test.** `test_S39_*` in `tests/defects/test_security.py` and `test_sharing.py`, unchanged.

**Cost.** One allocation for each session, and one for each COPY.

**Who tried to break it.** Nobody.
