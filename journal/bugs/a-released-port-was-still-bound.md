# A port that had been released was still bound

**The problem.** `a_stopped_nodes_port_is_left_alone_until_its_cluster_is_removed` failed at its first run on a new machine. It could claim neither of two ports that it had just released.

**Cause.** A claim was a UDP socket, released by closing it. Another test in that process starts programs, and a child has a copy of every socket from `fork` until `exec`.
So the port stayed bound for that long. In a small program with one thread that kept starting children, binding a closed UDP port again failed 153 times in 1,000. With the fix below, it never did.

**Options.** Retrying would hide it. A lock between the two tests would last until a third starts a program. `flock` can be released for all copies at once, but clusters with different
temporary folders would not see each other's locks. A UDP socket cannot be unbound.

**Fix.** A claim is a TCP listener on another loopback address. `shutdown` stops a listener in every process that has it, and the listener that probes the port itself is shut down too.

**Test.** The test that failed is unchanged. A new one beside it keeps a copy of the socket.
