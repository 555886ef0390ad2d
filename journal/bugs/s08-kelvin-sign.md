# S08: another spelling of a closed name opened it

**How it showed.** With the Kelvin sign for a k, a loader described, filled and altered a closed table.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** The check compared names in ASCII, and statements folded them in Unicode.

**Fix.** As for [S01](s01-grants-checked-on-text.md): the name that is checked is the one that is used.

**Test.** `test_S08_*` in `tests/defects/test_security.py`.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, tried 13 spellings (ẞ, É, backticks, quotes, schemas, a staging name) in ten statements over all three protocols. None reached a closed table.
