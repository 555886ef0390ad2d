# A misspelt field turned a replacement into an addition

**How it showed.** A request to `/publish` with `replace` for `replacing` added its rows to those that they were to replace.

**Found by.** Reading the requests' bodies, after a tester had seen that unknown fields are ignored.

**Cause.** Unknown fields were ignored.

**Fix.** That request refuses them. A query still ignores them, so that a client may be newer than its coordinator, and [the reference](../../docs/http.md) says so.

**Test.** `test_a_publication_with_a_misspelt_field_is_refused` in `tests/defects/test_drivers.py`.

**Cost.** A later release's client cannot add a field to that request unnoticed.

**Who tried to break it.** A tester who did not write it replaced a table and made a load in parts with this release's command and with the one before. None was refused.
