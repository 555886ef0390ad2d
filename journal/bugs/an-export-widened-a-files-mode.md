# An export widened a file's mode

FA39. Found by a model tester of files.

**How it showed.** An export over a file of mode 600 left one of 644.

**Cause.** It renames a new file into place.

**Fix.** The new file is private until it is whole, and then gets the old one's owner, group and mode. A link is written through, and the folder is synced.

**Test.** `test_an_export_keeps_the_mode_of_the_file_that_it_replaces`. The sync has no test.

**Cost.** One sync of a folder for each export.

**Who tried to break it.** A model tester of rights found that an access list was dropped (PC06). It is copied. OB01 and OB10 are this bug too.
