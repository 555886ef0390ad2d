# SA06: copies that could not be read still counted

**How it showed.** A worker's files gave EIO, or were damaged on a disk that had gone read-only. `status` said that all was whole, and the loss of one more disk took confirmed rows.

**Found by.** A model tester of disks and repair.

**Cause.** Only `corrupt` took a copy out of use, and only if its file could be renamed. The inventory went by names.

**Fix.** Any failure to read takes a copy out of the inventory. The store remembers that in memory where it does not move the file.
A file that merely would not open is tried again by each reader, since the cause may pass. A new copy counts only once it has been opened.
A file that cannot be removed does not keep the others of its order.

**Test.** `test_copies_that_cannot_be_read_*` in tests/defects/test_sick_disks.py.

**Cost.** One more `open` for each copy that is written. After a restart, a bad file that could not be moved counts until it is read or scrubbed again.
