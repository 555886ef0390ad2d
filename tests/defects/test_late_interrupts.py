"""A Ctrl-C counts even if the command learns of it at the same moment as it could end."""

import ctypes
import signal
from pathlib import Path

from harness import eventually, may_run
from test_unmeant_changes import script


def test_ctrl_c_that_comes_together_with_the_end_of_a_script_still_kills_the_command(up):
    cluster = up("--workers 1")
    for _ in range(50):
        with script(cluster, "\\?\n") as process:
            next(line for line in process.stdout if b"leave" in line)
            process.send_signal(signal.SIGSTOP)
            eventually(lambda: not any(map(may_run, Path(f"/proc/{process.pid}/task").glob("*"))))
            process.stdin.close()
            # The kernel gives a running process's signal to its first thread, but a stopped one's to any.
            assert ctypes.CDLL(None).tgkill(process.pid, process.pid, signal.SIGINT) == 0
            process.send_signal(signal.SIGCONT)
            assert process.wait(120) == -signal.SIGINT
