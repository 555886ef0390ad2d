# Side files that could not be replaced kept deleted values

A value that is deleted from a partner should leave the side files within about 25 hours: a patched file is made again after an hour, and an unread one goes after a day.
Both rules fail for a file that is read and cannot be made again. That was inferred for a table that is dealt once the budget is spent, and `test_outdated_side_files.py` confirmed it.
Reading the code showed two more ways: a segment that lacks room for one column never had its others renewed, and a renewed file may be a little larger than the old.

| Option | |
|---|---|
| Let the dealt file take the room of the earlier one | It mends one of the three ways, and the dealt file may be the larger. |
| Do not count a read of an overdue file as a use | It covers every cause. But five places count uses, a restart forgets a file's age, and no test could see it within a day. |
| Remove every outdated file when room is lacking | Under a feed, one new column that does not fit would cost all the others. |
| **When a pass lacks room, remove the files that are outdated and either an hour old or from before the dealing** | Chosen. It takes all the segments that wait for that work, since a pass begins with the dearest and would never reach the others. |

Those segments are sought until they are laid out again, for which the removal has made room. That cost was not measured. With room in the budget, nothing changes.
