# S29: a Flight parameter aborted the coordinator

**How it showed.** A compressed buffer claimed 2^55 bytes.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** Flight's parameters were decoded by Arrow's own reader, without the guards that loads have.

**Fix.** Both decode through `server/ipc.rs`, which also refuses buffers that are longer together than their message. An upload of
parameters, and their text, are bounded.

**Test.** `test_S29_` in tests/defects/test_security.py.

**Cost.** Compressed parameters are refused.

**Who tried to break it.** A second engineer, who did not write it, sent other small messages that claim much. [Three broke it](s29-other-small-parameters.md), and are fixed.
