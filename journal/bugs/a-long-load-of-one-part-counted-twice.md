# A long load that was run again could still count twice

**How it showed.** After an interruption just as its rows went in, the same command added them again, with exit 0. That took one large file, or files that passed
the limit only with the last, or the command run from another folder.

**Found by.** A tester of the clients.

**Cause.** A load went whole, with no note of its id, if it made only one part, whatever its size. And the note's name had the working folder in it.

**Fix.** The size alone decides. The name is made of the sources' absolute paths (`client/load/parts.rs`).

**Test.** `test_any_long_load_that_is_run_again_after_its_rows_went_in_adds_nothing` in `tests/defects/test_writes.py`.

**Cost.** Parts that an earlier release has staged are not resumed: the load begins again, and that table can be dropped.
Two pipes of over 8 GiB into one table at once are now taken for one command, and one or both are refused.

**Who tried to break it.** A tester who did not write it repeated long loads of one file from other folders, through a pipe and with `--replace`, with no interruption. The counts were right. Of two equal commands at once, one was refused, and added nothing.
Another interrupted long loads as their rows went in, and ran them again from the same or another folder, and killed nine others in mid-run. The rows were in once.
But a source that was named the second time through `..` or a symbolic link counted twice. Folders are now followed to their real paths: `test_a_long_load_that_is_run_again_by_another_path_adds_nothing`.

A second engineer, who did not write it, found the rows in once through links to folders, `..` and patterns under a link. But following folders broke `<(cat file)` and
`/dev/fd/0`, whose real path has the process's id: the same command counted twice. So did a second run by a link to the file itself, by `file://`, by a pattern for the
folder, or with the files in another order.
A path that leads into `/proc` now stays as it was written: `test_a_long_load_from_a_numbered_pipe_*`. Those others are other commands, and so other loads, as the manual has it.
Another, who did not write that, lost the reply to a long load and ran it again, from `<(cat file)`, `/dev/stdin`, two numbers under `/dev/fd` and two paths under
`/proc/self`. The rows were in once each time.
