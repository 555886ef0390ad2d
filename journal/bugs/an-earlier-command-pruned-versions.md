# An earlier release's command removed the versions' files

**Found by.** A model tester of the operator's tools.

**How it showed.** The command of a release without versions succeeded, and removed every file that the newest list did not name (JO17).

**Cause.** A place with versions had kept the format 9, which that command reads.

**Fix.** Lists are written in format 10, which every earlier command refuses before it removes anything. Format 9 is still read.

**Test.** The last in tests/defects/test_pruning.py. It needs no earlier binary: it checks the one field that those commands go by.

**Cost.** A place is safe from the first backup of this release on, and earlier commands can then neither add to it nor restore from it.
