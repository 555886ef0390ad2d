# A page that was no listing ended one

**How it showed.** A store or a gateway answered a later page of a listing with 200 and an error. `load` took 3 files of 5, and `sync --follow-deletions` deleted the other rows.

**Found by.** A tester of the clients.

**Cause.** The stores' client reads any XML as an empty last page.

**Fix.** A page must have the element of a listing, or the load ends with an error worth retrying.

**Test.** `test_a_page_that_is_no_listing_*` in tests/defects/test_lake.py.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, reran the case with both kinds of page, which `load` and `sync` refused, and loaded through sound listings of 300 pages. Only stand-ins for S3 were tried.
