"""What one user who keeps 40 queries in flight costs another, who asks one at a time.

    tests/bench_fairness.py [EVENTS [FLAGS OF CLUSTER UP]]

The two conditions alternate, so that a machine whose speed drifts is no matter.
"""

import json
import statistics
import subprocess
import sys
import threading
import time
import urllib.request

from local_cluster import BINARY, LocalCluster

LOOPS, TURNS, ASKINGS = 40, 4, 15
SQL = """SELECT e.lane_id, AVG(e.revenue - q.cost * (1 + t.fuel_rate) - t.fee)
         FROM shipment_events e JOIN carrier_quotes q USING (quote_id) JOIN tariffs t USING (tariff_id)
         WHERE e.event_time >= DATE '2025-07-01' GROUP BY e.lane_id"""


def wait(cluster, token):
    body = json.dumps({"sql": SQL, "until": 0.01, "max_rows": 20}).encode()
    request = urllib.request.Request(cluster.url + "/v1/query", body, {"Authorization": f"Bearer {token}"})
    began = time.monotonic()
    with urllib.request.urlopen(request) as reply:
        assert json.loads(reply.readlines()[-1])["state"] in ("stopped", "exact")
    return time.monotonic() - began


def report(name, waits):
    deciles = statistics.quantiles(waits, n=10)
    print(f"{name:24} median {deciles[4]:.3f} s, ninth decile {deciles[8]:.3f} s, of {len(waits)}")


def main(events="100e6", *flags):
    with LocalCluster(" ".join(flags) or "--workers 3 --copies 1") as cluster:
        cluster.run("generate", "--events", events)
        issue = [BINARY, "token", "--file", cluster.folder / "credentials/tokens"]
        light, heavy = (
            subprocess.check_output([*issue, name], text=True).strip() for name in ("light", "heavy")
        )
        alone, beside, looped = [], [], []
        wait(cluster, light)
        for _ in range(TURNS):
            alone += [wait(cluster, light) for _ in range(ASKINGS)]
            stop = threading.Event()

            def loop():
                while not stop.is_set():
                    looped.append(wait(cluster, heavy))

            loops = [threading.Thread(target=loop) for _ in range(LOOPS)]
            for thread in loops:
                thread.start()
            time.sleep(2)
            beside += [wait(cluster, light) for _ in range(ASKINGS)]
            stop.set()
            for thread in loops:
                thread.join()
        for name, waits in [("alone", alone), (f"beside {LOOPS} loops", beside), ("the loops' own", looped)]:
            report(name, waits)


if __name__ == "__main__":
    main(*sys.argv[1:])
