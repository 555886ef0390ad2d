# L09: the fields of an Iceberg struct were matched by name

**How it showed.** A field that was dropped and added again had its old values, and swapped names swapped values.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** Only top-level columns went by their ids.

**Fix.** Fields go by their ids at every level. A value that is stored as JSON is refused if fields inside it have been renamed or
dropped since its file was written.

**Test.** `test_L09_` in tests/defects/test_lake.py.

**Cost.** That refusal.

**Who tried to break it.** A second engineer, who did not write it, swapped names two structs deep, promoted types, rolled back,
and kept the struct whole. Each load was right or refused.
