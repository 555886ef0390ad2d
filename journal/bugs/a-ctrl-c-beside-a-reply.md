# A Ctrl-C that came together with a reply was missed

The command learned of a press through a task of its runtime. If it was off the core while both the signal and its last reply arrived, it could end with status 0 before that task ran, and a shell's script then went on to its next command.
`test_late_interrupts.py` stops the process, gives it both, and lets it go on.

Presses are now also counted in the signal's handler. The default action is restored before the last look at that count, so a press just before the exit is not swallowed either.
