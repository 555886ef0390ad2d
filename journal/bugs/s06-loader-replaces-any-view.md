# S06: a loader replaced an admin's view

**How it showed.** A loader replaced the view that an admin's view filters by, and read all of a closed table.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** Views had no owner.

**Fix.** A view records its author. Only they or an admin replace or drop it, and the catalog checks a replacement again as
it lands. Nor may a loader make, replace or drop a view that is read, however indirectly, by a view of something closed to
them.

**Test.** `test_S06_*` in `tests/defects/test_security.py`, and more of its kind in `test_sharing.py` beside it.

**Cost.** Format: a loader's view is stored with a comment in front that has its author, so the catalog's encoding is the
same. Views from before, and restored ones, count as an admin's, so a loader cannot replace those.

**Who tried to break it.** A second engineer, who did not write it, tried eleven statements on others' views over all three protocols, forged an author by a comment, and raced an admin's
CREATE 40 times. It held. For tables under a view, see [this](loader-widens-a-view.md).
