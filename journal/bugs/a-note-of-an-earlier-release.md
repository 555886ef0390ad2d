# A long load that an upgrade had interrupted counted twice

**How it showed.** Its rows had just gone in under `490106c`. The same command, run after the upgrade, added them again.

**Found by.** A tester of [the fix that caused it](a-long-load-of-one-part-counted-twice.md).

**Cause.** That changed the name under which a load notes its id.

**Fix.** A command that finds no note looks under the former name, and keeps to that name if there is one.

**Test.** `test_a_long_load_finds_the_note_*` in tests/defects/test_writes.py.

**Cost.** One more request for a load with no id.

**Who tried to break it.** A tester who did not write it interrupted a long load of `490106c` just before its last step and just after, and upgraded. The rows were
in once. After `255d56e`, which left no note, the second case still counts twice. No fix exists: the catalog is then just as a finished load leaves it, after which the same command must load again.
