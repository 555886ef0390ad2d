# An exact-only query was late to leave a coordinator that was cut off

**How it showed.** The fault scenario `brief` failed `served_elsewhere`: such a query stayed 3.1 s, and the limit is 3.

**Cause.** After an attempt failed, the query paused, and waited a second for the catalog, before it said that it was waiting. Only then
does its coordinator ask whether it is cut off.

**Fix.** It says so as soon as it has found the holders silent, which is 1.2 s sooner.

**Test.** `served_elsewhere` in `brief` and `cut_off`. It shows only when no other query on that coordinator finds out first.

**Cost.** None.

**Who tried to break it.** Nobody yet.
