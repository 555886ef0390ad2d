# S11: a restore opened a closed table

**How it showed.** The new cluster's default readers could read it, and so could a reader who had since been barred.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** The restore ran REVOKE FROM PUBLIC and then GRANT, which add to whatever readers the name has.

**Fix.** One change sets the readers exactly, and leaves a name that has been closed here as it is.

**Test.** `test_S11_` in tests/defects/test_security.py.

**Cost.** A new kind of entry in the catalog, and the route `PUT /v1/access/readers`.

**Who tried to break it.** A second engineer, who did not write it, restored a closed table and a closed view of it. Only the
granted reader could read the table, and another user neither.
