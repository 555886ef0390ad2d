# N14: a load that waited in the catalog outlived its token

**Found by.** A model that read [the journal](a-change-outlived-its-token.md), which admitted it.

**How it showed.** A load, a `COMMIT` or a replacement that waited behind an undo, or for its turn, went in after its token was revoked.

**Cause.** Those asked for their rights just before they went to the catalog, and other changes in the catalog's own rule.

**Fix.** [The one way to commit](../one-way-to-commit.md) asks in the rule, for every change.

**Test.** `test_N14_*` in tests/defects/test_one_commit.py.

**Cost.** None that was measured. The check is made once for each race for the log's end.
