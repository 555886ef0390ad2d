# One reader's unfinished requests took a coordinator's memory

**How it showed.** 16 exports whose bodies never ended, 400 such queries or PostgreSQL messages, or 100 connections with long prepared statements each took a coordinator of 512 MiB to 1 GiB.

**Cause.** Each was bounded by itself, and their number only by the door's 9,000 places.

**Fix.** The door counts what each user's requests hold, up to a sixteenth of the memory. An export's body is no longer than a query's.

**Test.** `test_one_readers_unfinished_requests_*` in `tests/defects/test_sharing.py`.

**Cost.** A user who is at that limit is refused requests of over 16 KiB. Shorter ones are not counted, and nor are loads.

**Who tried to break it.** Nobody yet.
