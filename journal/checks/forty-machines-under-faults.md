# Forty machines under cuts, power cuts and overload

**The question.** With one governor, one judge of peers and detours for broken links, does a cluster of real machines lose nothing, and have a p99 under 5 s within 10 s of each fault's end,
or 30 s after every node has lost power? And is no healthy worker taken for slow? One host cannot say. It has one network, one disk, one clock and one power supply, and its workers share their cores.
