# One silent sender held up its user's other loads (PG13)

**Found by.** A model tester of retention, rights and files.

**How it showed.** A client went silent early in a batch of 240 MB. The same user's load of 24 MB waited until that one was given up, after two minutes.

**Cause.** A batch took room in its user's share of the memory for its announced length, and kept it however slowly the bytes came.

**Fix.** Once a batch has been arriving for 2 s while another load wants its room, it goes to a file with no name and a checksum, and gives the room up until it is whole (`server/http/load`).
If the disk takes no more, it waits for room again and goes on in memory.

**Options that were not built.** With room taken as bytes come, two half-read batches can wait for each other. Giving back only the unused room does not help if the silence comes late in a batch.

**Test.** `test_PG13_*` in `tests/defects/test_load_turns.py`. A full disk in the middle of it has no test.

**Cost.** Such a batch is written and read once more. Nothing changes for a load that keeps no other waiting.
