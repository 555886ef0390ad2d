# A load followed a store's redirect to another place

**How it showed.** A store answered a GET under `--allow-source` with a 307 to a place outside it, and that file was loaded.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** The stores' HTTP client follows redirects, and has no switch for that.

**Fix.** A reply that comes from another address than was asked is dropped unread, and the load is refused.

**Test.** `test_a_load_takes_nothing_from_where_*` in `tests/defects/test_sharing.py`.

**Cost.** A store that serves its objects by redirects cannot be used. The redirected request is still sent.

**Who tried to break it.** A tester who did not write it answered with 301, 302, 303, 307 and 308, to another path, another name of the host, and the same path with a query.
Each load failed and added nothing. A key with a space, a plus and an accent still loaded.
