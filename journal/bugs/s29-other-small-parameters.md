# S29: other small Flight parameters aborted a coordinator, or took its memory

**How it showed.** A dictionary of 2^50 empty structs with a sequel aborted it. A schema whose 30,000 columns share one long name took 1.3 GiB, in a load too. One NULL of a
dictionary of very wide values took 2 GiB.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** Only the lengths of buffers were checked.

**Fix.** A message's parts may come to little more than twice its length, a dictionary may have no more values than its body has bits, and a parameter's type is checked
before its dictionary is opened.

**Test.** `test_S29_no_other_small_parameter_*` in `tests/defects/test_sharing.py`.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, sent 1,380 parameters of twelve types, plain, in dictionaries and compressed, with huge lengths or a
random byte changed. The coordinator lived, and stayed under 200 MiB. Some 60 made Arrow's reader panic, which was logged and did not end the node.
