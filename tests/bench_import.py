"""Loading from S3 with more and more workers.

    tests/bench_import.py ROWS WORKERS...

On one machine the store and the workers share the cores, so the last column says more than the seconds do: it is the processor
time of the busiest node, which is the least that the load could take on separate machines.
"""

import os
import socket
import subprocess
import sys
import tempfile
import time

import boto3
import duckdb
import psutil
from local_cluster import LocalCluster

FILES = 64


def fill(s3, rows: int) -> None:
    s3.create_bucket(Bucket="lake")
    for part in range(FILES):
        select = f"""SELECT i AS id, (hash(i) % {rows // 8})::BIGINT AS quote, (hash(i, 1) % 100000 / 100)::DECIMAL(12, 2) AS price,
                     'lane ' || hash(i, 2) % 5000 AS lane FROM range({part * rows // FILES}, {(part + 1) * rows // FILES}) r(i)"""
        with tempfile.NamedTemporaryFile(suffix=".parquet") as file:
            duckdb.sql(f"COPY ({select}) TO '{file.name}' (USE_TMP_FILE false)")
            s3.upload_file(file.name, "lake", f"events/{part}.parquet")


def measure(workers: int, allowed: str) -> str:
    os.environ["BALLPARK_ALLOW_SOURCE"] = allowed
    with LocalCluster(f"--workers {workers} --copies 1 --partitions 64") as cluster:

        def used() -> list[float]:
            return [sum(psutil.Process(node["pid"]).cpu_times()[:2]) for node in cluster.nodes]

        before, client, began = used(), sum(os.times()[2:4]), time.monotonic()
        cluster.run("load", "events", "s3://lake/events", "--shard-key", "quote")
        seconds, client = time.monotonic() - began, sum(os.times()[2:4]) - client
        spent = [(node["role"], after - first) for node, first, after in zip(cluster.nodes, before, used())]
    coordinator, busiest = (max(cpu for role, cpu in spent if role == it) for it in ("coordinator", "worker"))
    return f"{seconds:.1f} | {client:.1f} | {coordinator:.1f} | {busiest:.1f}"


def main(rows: str, *counts: str) -> None:
    with socket.create_server(("127.0.0.1", 0)) as free:
        port = free.getsockname()[1]
    keys = {"AWS_ACCESS_KEY_ID": "key", "AWS_SECRET_ACCESS_KEY": "secret", "AWS_DEFAULT_REGION": "us-east-1"}
    os.environ.update(keys, AWS_ENDPOINT_URL=f"http://127.0.0.1:{port}")
    command = [sys.executable, "-m", "moto.server", "--host", "127.0.0.1", "--port", str(port)]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as server:
        try:
            while server.poll() is None and socket.socket().connect_ex(("127.0.0.1", port)):
                time.sleep(0.1)
            fill(boto3.client("s3"), int(float(rows)))
            print("| Read by | Workers | Seconds | Core-seconds: client | coordinator | busiest worker |")
            print(f"| the client | {counts[-1]} | {measure(int(counts[-1]), 's3://elsewhere')} |", flush=True)
            for workers in counts:
                print(f"| the workers | {workers} | {measure(int(workers), 's3://lake')} |", flush=True)
        finally:
            server.kill()


if __name__ == "__main__":
    main(*sys.argv[1:])
