"""A long load is stored in parts, and published at the end. Here its rows are lost in between.

The command talks through a relay, which holds its publication back while the harm is done. The cluster may refuse it
then. If it acknowledges it, every promise about a load applies.
"""

import json
import os
import subprocess
import threading
import time
from collections.abc import Callable
from contextlib import ExitStack, closing, suppress
from functools import partial
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pyarrow as pa
import pyarrow.parquet as parquet
from client import BROKEN, PATIENCE
from scene import Scene
from storm import Storm

# Each file is over the mebibyte at which a part ends.
FILES, ROWS = 3, 120_000


class Relay(BaseHTTPRequestHandler):
    def relay(self) -> None:
        load: LongLoad = self.server.load
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if "chunked" in self.headers.get("Transfer-Encoding", ""):
            while size := int(self.rfile.readline(), 16):
                body += self.rfile.read(size + 2)[:-2]
            self.rfile.readline()
        if publishes := self.path.endswith("/publish"):
            load.staged.set()
            load.released.wait()
        headers = {name: self.headers[name] for name in ("Authorization", "Content-Type") if name in self.headers}
        with suppress(*BROKEN), closing(HTTPConnection(load.address, timeout=PATIENCE)) as onward:
            onward.request(self.command, self.path, body, headers)
            response = onward.getresponse()
            reply = response.read()
            if publishes:
                load.note(response.status, reply.decode())
            self.send_response(response.status)
            self.send_header("Content-Length", len(reply))
            self.end_headers()
            self.wfile.write(reply)

    do_GET = do_POST = do_PUT = do_DELETE = relay

    def log_message(self, *_) -> None:
        pass


class LongLoad:
    def __init__(self, scene: Scene, storm: Storm) -> None:
        self._scene, self._storm, self._began = scene, storm, time.time()
        self._batch = storm.data.events(FILES * ROWS)
        self._record = partial(scene.record, batch=self._batch.number)
        self.address = storm.cluster.urls()["coordinator-0"].removeprefix("http://")
        self.staged, self.released, self._acknowledged = threading.Event(), threading.Event(), False
        rows = pa.ipc.open_stream(self._batch.body).read_all()
        self._files = [scene.scratch / f"{self._batch.number}-{part}.parquet" for part in range(FILES)]
        for part, file in enumerate(self._files):
            parquet.write_table(rows.slice(part * ROWS, ROWS), file, compression="none")

    def send(self, harm: Callable[["LongLoad"], None]) -> None:
        described = {name: getattr(self._batch, name) for name in ("table", "rows", "stamp", "parts")}
        self._record("batch", manner="in_parts", **described)
        with ThreadingHTTPServer(("127.0.0.1", 0), Relay) as relay, ExitStack() as stack:
            relay.load = self
            threading.Thread(target=relay.serve_forever).start()
            stack.callback(relay.shutdown)
            stack.callback(self.released.set)
            command = self._start(relay.server_port)
            assert self.staged.wait(PATIENCE), "the load never came to be published"
            harm(self)
            self.released.set()
            said, _ = command.communicate()
            if not self._acknowledged:
                self._record("load_failed", status=0, reply=said)
                self._give_up_what_is_staged()
                said, _ = self._start(relay.server_port).communicate()
            if not self._acknowledged:
                self._record("load_failed", status=0, reply=said)
                self._record("load_given_up")

    def note(self, status: int, reply: str) -> None:
        if status != 200:
            return self._record("load_failed", status=status, reply=reply)
        self._acknowledged = True
        self._record("load_acknowledged", reply=json.loads(reply))
        self._record("load_found", hosts=self._storm.cluster.hosts_with(self._batch.stamp, self._began))

    def lose_first_row(self, but_on: int) -> None:
        """Every worker is killed, and all but so many come back without the file that has the stamp."""
        cluster, stamp = self._storm.cluster, self._batch.stamp.encode()
        with self._storm.faults.strike("kill", workers := cluster.names("worker")):
            held = ([path for path in cluster.files(worker) if stamp in path.read_bytes()] for worker in workers)
            copies = list(filter(None, held))
            assert len(copies) > but_on, "there is no copy to lose"
            for path in sum(copies[but_on:], []):
                path.unlink()

    def _start(self, port: int) -> subprocess.Popen:
        self._record("load_sent", coordinator="coordinator-0")
        variables = {"BALLPARK_URL": f"http://127.0.0.1:{port}", "BALLPARK_TOKEN": self._storm.client.token}
        flags = ["--checkpoint-every", "1", "--load-id", f"events-{self._batch.number}"]
        command = [self._scene.binary, "load", "events", *self._files, *flags]
        return subprocess.Popen(
            command, env=os.environ | variables, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        )

    def _give_up_what_is_staged(self) -> None:
        client = self._storm.client
        for name in (table["name"] for table in client.status()["tables"] if "(loading" in table["name"]):
            client.call("coordinator-0", "POST", "/v1/query", json.dumps({"sql": f'DROP TABLE "{name}"'}))


def run(scene: Scene) -> None:
    storm = Storm(scene)

    def lose_two_machines(_: LongLoad) -> None:
        with storm.faults.strike("wipe", sum(scene.dice.sample(storm.machines("worker"), 2), [])):
            pass

    with storm.working():
        for harm in (lose_two_machines, *(partial(LongLoad.lose_first_row, but_on=n) for n in (1, 0))):
            # Another load that had only two copies might be lost with two machines, which is allowed.
            with storm.crowd.no_loads():
                storm.settle()
                LongLoad(scene, storm).send(harm)
                storm.settle()
            storm.serve(storm.coordinators)
    storm.finish(audits=1)
