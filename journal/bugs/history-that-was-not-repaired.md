# Files that only the history had were never copied again

**How it showed.** Two disks were replaced in turn, each after `status` said that all was copied. Undoing a replacement could then not bring its rows back,
and a resumed query waited for ever.

**Found by.** A tester of the core promises, and one of the operator's tools.

**Cause.** Repair looked only at the latest snapshot.

**Fix.** `upkeep/departed` copies such segments to their homes when they are short, and `status` counts them. The catalog does not record those copies, so a
resumed query finds them only on workers that held them before, as after a change of disks. Dropped tables and projections are left out.

**Test.** `test_replaced_rows_come_back_*` in tests/defects/test_durability.py.

**Cost.** More is copied after a loss: after the tables' own segments, and only on to disks with room to spare.

**Who tried to break it.** A tester who did not write it replaced three disks in turn, and lost and retired two workers in turn, and the undo brought every row
back. But `status` said that all was copied while a dead worker had left 13 such files with one copy, and for a second or two even if it was retired. A second
loss then failed the undo.
