# A missing reply cost a backup's version its files

**Found by.** A model tester of what went wrong in other engines. N06 was known.

**How it showed.** After one 404 for a version's list (JP08), or a listing that lagged (JP09), a backup removed that version's files and exited 0. A paused backup's late copy of a list brought a pruned version back, with no files (N06).

**Cause.** Only the store's listing said which versions there were, and a list that could not be found counted as deleted.

**Fix.** The newest list names the versions that are kept, and the last that was pruned. Its conditional write is so the one moment at which a version goes. A kept list that is not given counts as deleted only once the store has let a filler be created under its name. A notice of a removal is read the same way.

**Test.** `JP08` and `JP09` in tests/defects/test_stores_and_versions.py, and tests/defects/test_pruning.py.

**Cost.** Two more fields in a list. A notice is still found only by a listing.
