# KI06: a replaced coordinator made a backup that lacked acknowledged rows

**Found by.** A model tester of the operator's tools.

**How it showed.** A coordinator with an embedded catalog hung, was replaced, and woke with no worker in reach. A backup through it exited with 0, and lacked a row that its replacement had acknowledged. It needs no worker if the place has all its files already, as after the last night's backup. `restore --list` then shows the old tables with the present time.

**Promise.** Every read after an acknowledgment has the load. The limits except only a coordinator that has workers cut off with it, and the lists of drivers and the console.

**Cause.** `Writes::backup` in crates/write/src/backup.rs does not call `require_not_replaced`, as [the listings do](a-replaced-coordinator-woke.md).

**Fix.** A backup needs a worker's word, as a listing does. Without it the coordinator's list says so, and the command saves nothing.

**Cost.** None is made from an embedded catalog while every worker is down.

**Test.** `KI06` in tests/defects/test_operators_again.py. Its control replaces no coordinator.
