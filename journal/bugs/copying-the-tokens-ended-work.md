# OH05: copying the tokens file ended exports, loads and `sync`

**Found by.** A model tester of the operator's tools.

**How it showed.** While the file was copied over with the same lines, as the manual advises, running work failed with `unauthenticated`.

**Cause.** A copy empties the file first, and a coordinator believed that at once.

**Fix.** A file of no bytes is believed only 2 s after it was first seen so. Any other edit holds at once, so a copy that is caught between two of its writes can still refuse a token.

**Test.** `test_OH05_*` in tests/defects/test_operators_tools.py.

**Cost.** Revoking every token by emptying the file takes up to 3 s.
