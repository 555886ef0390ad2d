# D09: a catalog from before a scale-out did not catch up

**How it showed.** Three workers became twelve, a load was acknowledged, and the catalog was put back. With every worker up it
answered 1,000 for 1,000,000, and swept the copies.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** The entry that added workers was mirrored only on the witnesses that it made. The old catalog knew none of those, asked
the old workers, and was certain on their word.

**Fix.** Whenever the log is mirrored, each joining of workers is also mirrored on two hosts from before it, as far as they are
up, and again later if not. Workers also announce themselves to every coordinator, with how far their mirrors go. So a worker that
the catalog does not know, or knows at another address, is heard as well. A worker with another disk than the catalog lists no
longer counts as an answer.

**Test.** `test_D09_*` in tests/defects: the first case, the same with the new workers down, and workers that have moved.

**Cost.** Each worker calls each coordinator twice a second if it has a mirror, and every 5 s if not. A few more workers keep a
stale mirror. The node protocol is now version 10, so all nodes must be upgraded together.

**Who tried to break it.** A second engineer, who did not write it, replaced all three workers, put the catalog back to before that, and paused
the new ones. The coordinator waited for them by name, and then had every row.
