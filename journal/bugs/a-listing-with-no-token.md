# A listing with no token ended at its first page

**How it showed.** From a store that knows only S3's first way of listing, `load` took the first page of a folder's files, and exited 0.

**Found by.** Looking for the siblings of [a page that was no listing](a-page-that-was-no-listing.md).

**Cause.** The stores' client takes a page with no token for the last, though it says that more follows.

**Fix.** Such a page fails the load.

**Test.** `test_a_listing_that_goes_on_without_a_token_*` in tests/defects/test_lake.py.

**Cost.** From such a store, no folder of more than one page can be loaded.

**Who tried to break it.** A tester who did not write it sent pages whose token was missing or empty, and each failed the load. Sound pages loaded whole, also with an empty token on the last, and with `<IsTruncated>true<` in their keys.
