# A bad regular expression was called an internal error

**How it showed.** `regexp_replace(s, '(', '')` failed with `internal`.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** DataFusion passes on the error of the library, which was of no kind that we knew.

**Fix.** It is `bad_value`.

**Test.** `tests/defects/test_runaways.py`.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, gave bad, computed and huge patterns and bad flags to eight functions and
operators, and to a DELETE. None was an internal error.
