# A fifth check

Like the others, this checker read the brief, the contract, the documents and the suite, and not the engine.

## Two stricter rules

**A cancel that took effect may not be answered 404** (`cancel_is_not_denied`). The check before saw this, and had no rule for it.
A 404 alone proves nothing, since the query may have ended first: of 69 cancels in one run of `brief`, one got 404 and its query was exact.
So the rule accuses only a stream that ends as `cancelled`, after the cancel was sent and before any disconnection. No fault excuses it.
On a record from `721aa98`, of 200 cancels through another coordinator, it finds the 13 that had been counted by hand.

**An exact answer with no rows needs a replay too**, if it is to excuse narrowing in an outage. The excuse looked only at updates with rows, to pass over
the lines that claim nothing. But an empty exact answer claims a great deal, and is right where HAVING leaves no group. The planted lie passes without the change.
No real record is judged otherwise: the suite replays nothing of a query that ends on no rows, so such a query had no excuse before either.
