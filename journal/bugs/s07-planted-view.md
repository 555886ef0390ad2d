# S07: a view of a stand-in came to read a closed table

**How it showed.** A loader made a view of a stand-in, and dropped that. The closed table that later took its name was open
through the view.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** A view's names were resolved anew at each use, and lent whatever they found.

**Fix.** A loader's view records which table or view each name stood for, and lends only those (`catalog/view`). For anything
else the reader needs a grant. A restore makes every view an admin's, so a backup lists as closed those that had stopped
lending, and the views of them.

**Test.** `test_S07_*` in `tests/defects/test_security.py`, and more of its kind in `test_sharing.py` beside it.

**Cost.** The format of [S06](s06-loader-replaces-any-view.md). A loader's view of a closed table must be replaced after
that table is dropped and made again. For a view planted before this fix, see [its own bug](s07-views-of-earlier-releases.md).

**Who tried to break it.** A second engineer, who did not write it, had an admin replace the stand-in by a closed view, and read through a second loader's view by all three protocols and
an export. That held. [A restored view](s07-views-of-earlier-releases.md) did not, and is fixed.
