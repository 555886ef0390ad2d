# A Parquet page that hid its size outgrew a worker

**How it showed.** A header with a mistyped field, or with its size twice, took a worker with `--memory=512` past it (L04). So did a page in gzip or Brotli whose header understated it.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** [Only the usual first bytes](a-page-larger-than-memory.md) of a header were looked at. And with gzip, Brotli and framed LZ4 the library decompresses to the end, whatever the header says.

**Fix.** `read/pages.rs` checks the whole header as a footer is checked, and the library gets only those bytes. Pages in those codecs are first decompressed into nothing, up to their claim.
The count inside a page of texts in a delta encoding is checked too (`read/deltas.rs`, W39): a forged one ended its reader's process.

**Test.** `test_L04_a_small_page_`, `test_L04_a_page_whose_header_` and `test_sound_pages_` in tests/defects/test_lake.py, and `test_W39_*` in test_odd_files.py.

**Cost.** Pages in those three codecs, or in those encodings, are decompressed twice.

**Who tried to break it.** A tester who did not write it loaded sound files in five codecs and both versions of page, and all were read rightly. No further
header was forged.
