# Ctrl-C was swallowed, and the script ran on

CA12, CA40. Found by a model tester of the clients.

**How it showed.** A Ctrl-C that met a commit, or came between two statements of a piped script, was lost. The rest ran, a DROP TABLE too, with exit 0.

**Cause.** Each statement listened for the signal by itself. The first listener takes the signal over for good, so a press that nobody awaited did nothing.

**Fix.** One `CtrlC` counts the presses of a whole script, or of one entry at the prompt. No statement begins after one, and the wait for the next line ends at one.

**Test.** `tests/defects/test_unmeant_changes.py`.

**Cost.** A script whose last statement is too late to cancel ends as interrupted, though all of it ran. Its notice says so.

**Who tried to break it.** A model tester of rights. In a shell script of several `ballpark query` commands, a press that is too late for one let the next run (PC07). A shell stops only if its child dies of the signal, so the command does, once it has told the outcome.
