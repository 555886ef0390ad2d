# D03: two backups at once destroyed the folder

**How it showed.** Both succeeded, and nothing could be restored, not even the earlier backup.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** Each removed the files that its own list did not name.

**Fix.** A backup locks its folder, and a second one is refused. A restore shares the lock, so no file goes from under it, and it
waits for a backup that is under way.

**Test.** The two `test_D03_` tests in tests/defects/test_durability.py.

**Cost.** The folder has one more file, `backup.lock`.

**Who tried to break it.** A second engineer, who did not write it, ran three backups at once, eight times over, while rows were
deleted. The folder restored the right count.
