# D12: DROP and REVOKE were acknowledged with no mirror

**How it showed.** With two of three workers down both succeeded, and a rollback of the catalog brought back the table and the
grant.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** Changes with no rows threw the witnesses' failure away. `retire` and `grow` never asked them.

**Fix.** Every acknowledgment passes through `make_safe` in cluster/witness. A change that is not on two hosts within a second
fails with `outcome_unknown`. It has taken effect, and becomes safe when the hosts return. A repetition with IF EXISTS or IF NOT
EXISTS is held to the same rule.

**Test.** `test_D12_*` in tests/defects.

**Cost.** With one host up, or no room for the mirrors, no change is acknowledged, [but for one of layout](layout-needs-no-witness.md).

**Who tried to break it.** A second engineer, who did not write it, repeated a REVOKE and changes to views with one host up. The REVOKE held, and
[the views did not](a-repeat-that-was-not-safe.md).
