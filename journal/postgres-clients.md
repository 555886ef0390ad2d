# Serving PostgreSQL's clients

**The problem.** SQLAlchemy could not reflect a table, JDBC could not list schemas or types, and Ibis, Superset and ADBC failed.

**The catalog.** datafusion-pg-catalog 0.19 fits our DataFusion, but asks for it with its default features. That would compile
the nested, crypto and compression parts, and put their functions into every session that takes the defaults. It was read, and
not tried. Our own failures had one cause: clients make outer joins to catalogs in which Ballpark has nothing, and name their
columns. Each had needed an empty view. One rule replaced those: such a join is removed, and its columns are NULL. ADBC also
needed binary COPY, and Ibis cursors.

**Where bounds go.** They followed their column, as `x, x_low, x_high, y`. Superset takes a result's columns by position and
drops the rest, so it would chart `x_low` as `y`. They come last. Ibis fails on any extra column, hence `ballpark.bounds`.

**Bounds of a subquery.**

| | |
|---|---|
| Bounds as expressions in the plan | Every later step would have to know that a bound is not an estimate, and has no interval. |
| The subquery's rows, put back as VALUES | No new way to run, but the limit on tokens allows about 2,400 rows, and there are 20,000 lanes. |
| Run the subquery, and then the wrapper on its rows | Chosen. It is tried only when the SQL fails for an unknown column, so no query changes its meaning. |

The wrapper runs on the coordinator, outside the scheduler, so it may join nothing.
