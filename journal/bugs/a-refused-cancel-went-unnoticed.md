# A cancel that was refused left its DELETE running

CB13. Found by a model tester of the clients.

**How it showed.** Ctrl-C came after the session had run out. The cancel got 401, nobody was told, and the rows went seconds later.

**Cause.** The terminal and the console ignored the cancel's outcome, and kept the statement's connection open.

**Fix.** Both hang up, as Python did already, and say that the outcome is unknown.

**Test.** `test_ctrl_c_hangs_up_if_its_cancel_is_refused`. The console's has none.

**Cost.** Nothing on a hot path.
