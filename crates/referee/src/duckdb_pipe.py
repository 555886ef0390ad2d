"""One DuckDB connection behind a pipe: a line of JSON (the SQL) in, a line of JSON (its result) out."""

import json
import math
import sys
import time

import duckdb


def plain(value):
    """Spells a value as Ballpark's contract does."""
    if isinstance(value, float) and not math.isfinite(value):
        return str(value)
    if value is None or isinstance(value, (bool, float, str)):
        return value
    if isinstance(value, int):
        return value if abs(value) <= 2**53 else str(value)
    if hasattr(value, "isoformat"):
        return value.isoformat()
    return format(value, "f") if hasattr(value, "as_tuple") else str(value)


def run(connection, sql):
    wall, cpu = time.perf_counter(), time.process_time()
    rows = connection.execute(sql).fetchall()
    cost = {"seconds": time.perf_counter() - wall, "cpu_seconds": time.process_time() - cpu}
    columns = [{"name": name, "type": str(kind)} for name, kind, *_ in connection.description or []]
    return {"columns": columns, "rows": [[plain(value) for value in row] for row in rows]}, cost


connection = duckdb.connect(sys.argv[1])
connection.execute("SET enable_progress_bar = false")
for line in sys.stdin:
    try:
        reply = {"Ok": run(connection, json.loads(line))}
    except duckdb.Error as error:
        reply = {"Err": str(error)}
    print(json.dumps(reply), flush=True)
