# K02: one snapshot number named two sets of rows

**How it showed.** `--seed 7919 old_catalog` broke `exact_is_exact`: answers at snapshot 280 lacked a later load that was also
acknowledged as 280.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** Queries showed entries that no mirror had yet, such as upkeep's. The catalog was made anew from a mirror, and gave
their numbers out again.

**Fix.** A snapshot is sent to the witnesses before a query reads it. An answer must not depend on them, so the query goes ahead
if they fail, or after 400 ms. A number can therefore still be used twice if the catalog is lost while they are down or that slow.
Its token is then refused ([R01](r01-a-token-over-other-rows.md)).

**Test.** `test_K02_*` in tests/defects.

**Cost.** The first query on each coordinator after a commit waits for one call to the witnesses.

**Who tried to break it.** A second engineer, who did not write it, showed a snapshot with every witness down and lost the catalog. Its number
was used again, as is said above, which [has been fixed since](k02-a-number-shown-unwitnessed.md).
