# SQL, exact-only queries and the protocols in one engine

Main had built a session's zone, typed parameters, `EXISTS` as a value, reductions of hot joins and transactions with drafts. The
growth work had built schemas, `ASOF JOIN`, `DISTINCT ON`, series, `COPY FROM STDIN` and `ballpark.autocommit`, on a server that made
each change at once and took it back afterwards. The merge starts from main's `sql`, `exact` and `server`.

## What each side lost

| Built twice | Kept | Deleted |
|---|---|---|
| Which timestamps are instants | Main's marks on an answer's columns | `time_kinds`, `logical_types`, `with_zones` and the second planning. JDBC is no longer refused an unmarked column. |
| Parameters where a constant is needed | Main's `literals` | `unquote_counts`, `bare_counts`, a second `Asked` |
| `EXISTS` as a value | Main's `marks`, which also takes inequalities and an `ORDER BY` | `count_for_exists` |
| A name of three parts | Main's: it must begin with `ballpark` | Any database's name. `staging.public.sales` read this cluster's `sales`. |
| The message for a column that is not grouped | The growth work's, which names the clause | Main's |
| Rolling back | Main's drafts | `take_back` |
| Which member lacks memory or disk | One reply with both. Main's rule passes over a small disk, and the growth work's keeps the coordinator from repeating a spill that cannot fit. | A request for each |
| Sign-in | Main's, which had the other's four fixes | |
| A list of views for the console | `/v1/me` | `GET /v1/views` |

## COPY in a transaction

The growth work loaded a COPY at once. It now asks the transaction what an INSERT asks, in `cluster/transaction/sent.rs`: its rows wait
in the draft, unless it is the last statement and the draft is empty. In the extended protocol drivers send a Sync before the
rows, which ends nothing, so there the rows always wait for the Sync after them. Allowing a COPY only by itself was the other choice. It would
have refused `CREATE TABLE ..; COPY ..` in one message, which the growth work ran.

Under `ballpark.autocommit` each change is told that it is its transaction's last. A later `ROLLBACK` fails with `40003`, as before.

## What the maps marked

| Place | Outcome |
|---|---|
| `COPY`, then a failure in the same batch | `test_a_copy_commits_with_the_rest_of_its_batch`, and the three tests after it |
| Series and `DISTINCT ON` lose their zone | `DISTINCT ON` is spelled out before the zone is, the reverse of the map's order, so the zone meets only plain steps. A series of instants steps by the zone's clocks. `test_buckets_series_and_joins_by_time_keep_their_zone` |
| `time_bucket` ignores the session's zone | So does DuckDB's, which counts in UTC. Only an origin is converted. The same test |
| The moved `interpolate` lacks two fixes for overflow | So it did. `test_a_median_of_decimals_that_are_far_apart` |
| Parameters ignore the search path | Their plan is qualified as any other is. It has no test of its own. |
| `/v1/lost`, `give-up` and the export of remains trust a token's old role | They use `require_admin`, and the export is checked piece by piece. `test_the_export_of_what_is_left_of_a_table_breaks_off` |
| `require_loader` asks for a loader's role | It asks `require_load` of the present caller. `tests/clients/test_schemas.py` |
| A provisional column counts as a key in a wrapper | It counts as an estimate. `test_rows_that_a_provisional_column_picks_cover` |
| The new functions have no case | `every_function.txt` |
| An ASOF join might be swept or reduced | It is spelled out before either sees the plan. |
| `test_beyond_memory.py` would pass on the wrong path | Its `MAX` of a text asks for no estimates. |

## What they missed

| Found | Cause | Test |
|---|---|---|
| A binary COPY would have shifted instants by the session's offset, and refused a TIME | It read each by its stored type. | `test_a_copy_stores_by_that_zone` |
| Once a temporary table was lost, its name could come to mean a shared table: a wrong answer | The connection counted its tables again after a change. In the growth work any change that succeeded did so. A loss is now kept until the connection ends. | `test_a_temporary_table_that_is_lost_*` |
| `pg_catalog` listed no primary key | Main strips the marks of columns on their way to a client. | `test_tools_list_each_schema` |
| `= ANY(current_schemas(..))` was always `public` | Main had no other schema. | The same |
| `MERGE` had no count in its tag | Main reads the count only after verbs that it knows. | `test_merge.py` |
| Under a search path, a subquery took an outer table for its own column | Main's fix passed over tables that are named with a schema, as all then are. A first remedy tried again only after an error, but DataFusion raises that one after planning. | `test_a_subquery_finds_an_outer_table_*` |
| An UPDATE was refused for a text that an earlier release had let into another, JSON, column | Its rows now become a load, and a load checks JSON. They are passed as stored ones. `ON CONFLICT DO UPDATE` and keyed loads still check the values that they carry over. | `test_what_an_earlier_release_let_into_a_json_column_is_kept` |

## A fix of the growth work's that is lost

It refused JDBC outside UTC a timestamp that an earlier release had stored without saying whether it is an instant. Main sends it as a
local time, so an old instant is read hours off, with no error (W11). Main's choice was kept, since the refusal also stops programs that read old local
times rightly. `ALTER COLUMN .. TYPE TIMESTAMPTZ` is the cure. Its test declares a new column; none declares an earlier release's.

## Tests that changed

- Refusals that the other side lifted: `DISTINCT ON` (W73), an empty list in `<> ALL`, and `EXISTS` with an inequality or in an `ORDER BY`. Each is now a case that must be answered.
- Two tests of JDBC were on both sides, and `test_instants.py` has the cases of both. The test that JDBC is refused an earlier release's timestamps went with that refusal; its `ALTER COLUMN .. TYPE` has a test of its own.
