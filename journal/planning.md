# Planning: DataFusion's front end, and our own join graph

## The problem

A plan is on the path of every query's time to usable, so it should cost about a millisecond. It must also
give what DataFusion's optimiser does not: one sampled table, sums taken below joins, and DuckDB's numbers.

## Decisions

None of these was built both ways, except the last.

- **No session.** The parser, the analyser and four of the optimiser's rules are called directly, and the
  functions are built once. The plan is then flattened, which does the work of the rules that push down filters and
  projections. A three-table join like the headline is planned in 1.2 ms, on tables of one segment.
- **One dialect for both paths.** DuckDB's numbers are written into the logical plan, so the exact-only path
  cannot disagree with the online one. AVG becomes an exact sum over a count.
- **Ranges by bisection.** `date_trunc('week', at) > x` is inverted by searching the stored integers with the
  function itself. An inverse written by hand for each function and operator would be a nest of off-by-one errors.
- **Integer arithmetic is expanded only where stored ranges prove that it cannot overflow.** Expanded, it is
  done in 128 bits, and would give an answer where DuckDB gives an error.
- **Float sums are never split across tables.** `Σa − Σb` can lose digits that `Σ(a − b)` keeps. At first that
  risk was taken where the alternative is to list every pair, and it gave wrong answers (`bugs-execute.md`).
- **Our own kernels for dates.** They are computed for every row of three queries in the mix.

| Nanoseconds a row, best of 40 batches of 8,192, on a busy machine | DataFusion | Ours |
|---|---|---|
| `CAST(date_trunc('month', at) AS DATE)` | 52 | 8.7 |
| `CAST(at AS DATE)` | 30 | 1.5 |
| `date_trunc('minute', at)` | 3.1 | 5.1 |

The last line was a surprise: DataFusion has a fast path there, and ours first checked each batch's least and
greatest time. That check is now made only for weeks and months. The figure was not taken again.

## The cost of an update

With 100,000 groups and 1,000 shown, making an answer from totals took 0.9 ms with no ORDER BY, 2.3 ms with
ORDER BY and LIMIT 10, and 11 ms with HAVING and ORDER BY an average. The estimator was a table of known values,
so its own cost is not in these.
