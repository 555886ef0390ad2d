# A scan of very long texts took a worker past its memory

**Found by.** Inferred from the code (W40), and then run by the model that mended it.

**How it showed.** Sums and a `MAX` over 2,048 texts of 224 kB took a worker with `--memory=512` and four threads to 1,281 MiB.

**Cause.** A scan with estimates decoded 4,096 rows at least, and an exact-only one a page of 256, however long they were. Each page was first copied whole. The guard of memory was asked only afterwards.

**Fix.** Both scans end a batch at 8 MiB, going by the segment's average row, and a page is copied 8 MiB at a time.

**Test.** `test_W40_*` in `tests/defects/test_beyond_memory.py`.

**Cost.** A page of over 8 MiB has its checksum computed once for each part.

**What is left.** A page whose texts are all far longer than its segment's average is still decoded whole, and so is a dictionary. Neither has been seen to pass a limit.
