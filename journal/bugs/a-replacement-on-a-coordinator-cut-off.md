# A replacement waited for as long as its coordinator was cut off

**How it showed.** `ballpark load --replace-where` took 64 s, the length of the cut, though two other coordinators were well. An undo was silent too.

**Found by.** The check of the promises, in the scenario `corrections`.

**Cause.** Only loads and statements were given up by a coordinator that is cut off. The last step of a load in parts, and an undo, were not.

**Fix.** Both end with `cut_off`. The command publishes through another coordinator, and says that an undo may have taken effect.

**Test.** `test_a_replacement_and_an_undo_are_sent_away_*` in tests/defects/test_operations.py.

**Cost.** None.

**Who tried to break it.** A tester who did not write it cut a coordinator off at a random moment in or just after each of 14 replacements. Every one succeeded
within 10 s, and both coordinators then counted its rows once. An undo was not tried.
