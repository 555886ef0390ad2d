# A backup to a bucket succeeded over a damaged file

**Found by.** It was in the manual, as N05. A model tester saw an empty object pass too.

**How it showed.** Every later version listed the file, and only a restore found the damage.

**Cause.** An object that was listed was taken to be sound.

**Fix.** The object `checked` has a digest of the name, size and tag of each file that a backup wrote or read whole. Any other file is read and verified, and copied again if it is damaged. Reading everything each night was the other way, and would move the whole backup through the command.

**Test.** The first in tests/defects/test_pruning.py.

**Cost.** One more object. The first backup of this release, and one that follows a killed one, read the unchecked files through the command's machine. Damage that keeps the tag is the store's to prevent.
