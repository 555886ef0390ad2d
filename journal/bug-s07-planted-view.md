# S07: a view of a stand-in came to read a closed table

**How it showed.** A loader made a view of a stand-in, and dropped that. The closed table that later took its name was open
through the view.

**Cause.** A view's names were resolved anew at each use, and lent whatever they found.

**Fix.** A loader's view records which table or view each name stood for, and lends only those (`catalog/view`). For anything
else the reader needs a grant. A restore makes every view an admin's, so a backup lists as closed those that had stopped
lending, and the views of them.

**Test.** `test_S07_*` in `tests/defects/test_security.py`, and more of its kind in `test_sharing.py` beside it.

**Cost.** The format of [S06](bug-s06-loader-replaces-any-view.md). A loader's view of a closed table must be replaced after
that table is dropped and made again. A view planted before this fix counts as an admin's, so look through SHOW VIEWS once.

**Who tried to break it.** Nobody yet.
