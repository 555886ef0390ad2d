# A small Parquet page outgrew a worker

**How it showed.** A file of some kilobytes had one page of 600 MiB, which a worker with `--memory=512` decompressed.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** The library reserves what a page's header claims.

**Fix.** The start of each header is read first, and a page is refused if it is over 128 MiB and an eighth of the memory. That
stops what writers make.

**Test.** `test_L04_a_small_page_` in tests/defects/test_lake.py.

**Cost.** One more small read for each page, and that refusal.

**Who tried to break it.** A second engineer, who did not write it, [got past it](a-page-that-hides-its-size.md) with a size that is given twice, and with gzip and Brotli.
