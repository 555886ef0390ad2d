# A cut of power lost half a minute of the history

RB12. Found by a model tester of the core.

**How it showed.** A DROP TABLE that was 8 s old had no row after its coordinator lost power.

**Cause.** The open file was synced only when it was sealed.

**Fix.** Each write is synced, and so is the name of a new file.

**Test.** None in the project. The tester's case cuts the power of a loop device.

**Cost.** Up to four syncs a second on a busy coordinator, off the path of queries.
