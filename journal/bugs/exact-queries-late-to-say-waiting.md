# An exact-only query was late to leave a coordinator that was cut off

**How it showed.** The fault scenario `brief` failed `served_elsewhere`: such a query stayed 3.1 s, and the limit is 3.

**Found by.** The fault scenario `brief`.

**Cause.** After an attempt failed, the query waited a second for holders that were already known to be silent, and paused, before it said that it was waiting. Only then
does its coordinator ask whether it is cut off.

**Fix.** It calls only on the holders that are not known to be silent, and says that it waits before it pauses.

**Test.** `served_elsewhere` in `brief` and `cut_off`. It shows only when no other query on that coordinator finds out first.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, paused the only holder of some rows under 14 window queries. All said `waiting` within 1.3 s.
