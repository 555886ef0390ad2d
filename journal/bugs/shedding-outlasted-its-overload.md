# Shedding outlasted its overload

**Found by.** A model tester on 40 machines, once.

**How it showed.** After every node had lost power under 800 analysts, the backlog drained in 45 s, and a fifth of the queries were still refused 70 s later. Before the cut none had been.

**Cause, inferred from the code.** Queries that wait 30 s step aside among the runs to exact, and can fill that backlog. A full one gave up a fifth of a place for each query that it served, down to what it served in 2 s.
That refuses up to a fifth for minutes. And runs that take over 2 s on an idle cluster never fit the last limit, so each refusal renewed the shedding.

**Fix.** That backlog is only kept from growing, and may always hold what it served in 10 s.

**Tests.** Three scripts in `coordinator/admission.rs`. They replace `runs_to_exact_are_cut_back_while_most_are_still_admitted`, which asked for the refusals of that fifth. The first still bounds the backlog, and admits all that is served.
The run on machines was not repeated with 800 analysts.

**Cost.** Under lasting overload, up to 256 runs to exact stay queued.

## Why queries are not admitted by their wait

The plan was to refuse queries while the shortest recent wait is over a target. It was not built:

- `overload_fixed` passed as it was, on seed 417043 and four cores, with a capacity of 5 a second. Its admitted queries waited 27 s at the median.
- A wait does not tell an overload from 200 analysts who share a token on a slow cluster, or who all resume after an outage. Those are promised their turn, and would be refused.
- Stepping aside after 10 s, not 30, would leave more in the background after the overload, which is what [has failed that scenario](../one-budget-for-lateness.md#the-scenarios).

So a slow cluster still needs over 15 s to recover. Queries that wait out an outage still count in no backlog, so that one table's outage refuses no query of another. A busy worker should no longer look like one.
