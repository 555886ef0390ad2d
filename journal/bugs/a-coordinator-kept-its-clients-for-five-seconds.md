# N35: a coordinator that was cut off from a few workers kept its clients for 5 s

**Found by.** A check of the promises, which allow 3 s.

**How it showed.** With one worker of eight out of its reach, and in another coordinator's, a query ended with `cut_off` after 5.3 s.

**Cause.** A worker that returns is heard by one coordinator before the others, whose links wait out a pause of TCP. So the other coordinator had to be ahead for 3 s.

**Fix.** Once another has reached the worker, this one opens two new connections to it, in turn. Those have no pause to wait out, and a slow worker's kernel takes them. If neither gets a word in 0.35 s, the path is broken.

**Test.** `test_N35_*` in `tests/defects/test_partial_cuts.py`, which judges a time and so is marked `speed`. The scenario `workers_return` still sends nobody away.

**Cost.** None that was measured. A cut that refuses connections, or a proxy that takes them, still needs the 5 s. No client is sent away while many nodes are late.
