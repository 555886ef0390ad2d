# An answer outlasted its reader's right (CH03)

**How it showed.** A reader had taken 0.3 MB of the export of a view or a query. After a `REVOKE`, the end of their token or a `max_queries` of 0, they took the other 107 MB. Large answers over HTTP and `COPY` went on too.

**Found by.** A model tester of clients.

**Cause.** Rights were watched only while a query ran, and these rows had been computed.

**Fix.** Such an export is watched just as its query was, and any export goes out a megabyte at a time. A large answer over HTTP, PostgreSQL or Flight ends at its next piece once its token has ended or its user is shut out.

**Test.** `tests/defects/test_large_answers_and_rights.py`.

**Cost.** A token is looked up for each further piece. One that expires during a long download ends it.

**As designed.** A `REVOKE` alone does not end a computed answer that is no export, just as it ends no cursor. A faster client would have had those rows already.
