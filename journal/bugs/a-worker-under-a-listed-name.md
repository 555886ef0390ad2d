# OB11: a new worker put out a paused one of its name, and another inherited a retirement

**Found by.** A model tester of the operator's tools. The second was its lead.

**How it showed.** The paused worker's copies were struck out, and it stayed out until it was restarted. A new disk under the name of a dead, retiring worker was removed from the list, and ran on unlisted.

**Cause.** Silence was taken for a stop, and nobody told the one that was put out. A retirement went by the name alone.

**Fix.** The name is free if its address refuses connections or has another node. A silent worker keeps it until it is away, and the newcomer waits. One that was replaced, and still runs, joins
again once its successor is away and holds nothing. Without the second condition, a model tester of this fix saw a paused successor lose its rows' only listing (SG05). A new disk ends its name's retirement and joins, in one entry.

**Test.** tests/defects/test_namesakes.py.

**Cost.** The replacement of a machine that has just died, at another address, waits for up to a minute. A retiring worker whose disk is replaced must be retired again.
