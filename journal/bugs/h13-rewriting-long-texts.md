# H13 = D19: rewriting long texts took five times a worker's memory

**How it showed.** An UPDATE of 900,000 texts of 1 KB took a worker with `--memory=512` to 2.5 GB. A DELETE failed with `out_of_memory`.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** A build from segments was charged 16 bytes a value, and decoded all its segments at once. Compaction and growth build the same way, and a load was charged nothing for the files that its texts make.

**Fix.** Segments are read and rewritten a stretch at a time, and a part is built as soon as its rows, as they come out, fill what it was charged. Text is charged three times its size, in loads too. Counting matches reads in stretches and takes turns, and a small worker fetches fewer copies at once.

**Test.** `test_H13_*` and `test_D19_*` in `tests/defects`.

**Cost.** Long texts make more and smaller segments. An UPDATE that computes a text runs one build at a time on each worker. The nodes' protocol is 10.

**Who tried to break it.** A second engineer, who did not write it, merged and copied long texts on workers of 512 MiB. A merge peaked at 315 MiB, but [copying failed](copying-long-texts.md). A test of faults showed that the fix had let [a lost segment hold up loads](a-lost-segment-held-up-loads.md).
