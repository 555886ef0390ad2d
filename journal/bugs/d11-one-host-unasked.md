# D11: the embedded catalog acknowledged a load on one host

**How it showed.** With three copies wanted, one host and no `--allow-one-host`, a load was acknowledged.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** The embedded catalog implied the flag.

**Fix.** It does not. Publications, corrections and undos make the same check as loads.

**Test.** `test_D11_*` in `tests/defects`.

**Cost.** A coordinator that is started by hand for workers on one host needs the flag. `cluster up` gives it.

**Who tried to break it.** A second engineer, who did not write it, tried INSERT, CREATE TABLE AS, UPDATE, DELETE, `restore`, `--replace` and `sync` on two workers of one host without the flag. Each was refused.
