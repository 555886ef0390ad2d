"""A trial of two other layouts of the events, made from the Parquet files of `ballpark generate --out DIR`.

    scripts/layouts.py DIR

strata-N  the busiest lanes, the next busiest and the rest, each to be loaded by itself into one table
thinned   an eighth of each key's events: all that the first pass of a thinned table would read
"""

import sys

import duckdb

folder = sys.argv[1]
layouts = {
    "strata-0": "lane_id <= 7",
    "strata-1": "lane_id BETWEEN 8 AND 63",
    "strata-2": "lane_id > 63",
    "thinned": "hash(event_id) % 8 = 0",
}
for name, kept in layouts.items():
    rows = f"FROM '{folder}/shipment_events/*.parquet' WHERE {kept}"
    duckdb.sql(f"COPY ({rows}) TO '{folder}/{name}.parquet'")
