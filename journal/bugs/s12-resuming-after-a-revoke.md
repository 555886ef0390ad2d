# S12 and P01: a query could be resumed after a REVOKE

**How it showed.** Another coordinator resumed it for half a second, or for as long as it was cut off from the catalog.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** A resume read no newer catalog, and was planned with the grants last heard of.

**Fix.** It reads the newest first, as a new query does.

**Test.** `test_S12_*` and `test_P01_*` in tests/defects.

**Cost.** One read of the catalog for each resume. Nothing can be resumed without a quorum.

**Who tried to break it.** A second engineer, who did not write it, resumed through a coordinator that was paused during the REVOKE, at the
instant of its waking. It was refused.
