# Thinning could forget the deleted keys of a version that it kept

**How it showed.** It was not seen on a cluster. A table that was emptied and then renamed could be restored without its deleted keys, once versions were over their allowance.

**Found by.** Reading the code, after a model tester's lead.

**Cause.** The dropped table of deleted keys kept the old name, and so had an account of its own, in which no version needed it.

**Fix.** It is on its owner's account, and is kept for every table that has had its owner's name.

**Test.** `thinning_spares_the_deleted_keys_*` in the catalog's tests.

**Cost.** None.
