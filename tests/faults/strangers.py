"""Strangers stay out. Each door is tried without the right to it, and then with, to show that it is a door."""

import base64
import json
import signal
import socket
import ssl
from contextlib import closing, suppress

from client import BROKEN, Client
from cluster import send, shell, tls_with
from data import SHAPES, Data
from scene import Scene

SECRET = "the-contents-of-a-private-file"
# The greeting and empty settings of HTTP/2, to which any gRPC server replies, and a request for etcd's peers.
GREETINGS = [b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\4\0\0\0\0\0", b"GET /version HTTP/1.0\r\n\r\n"]
TLS_ALERT = b"\x15\x03"


class Strangers:
    def __init__(self, scene: Scene) -> None:
        self.scene = scene
        self.cluster = scene.start("--workers 3 --coordinators 2 --catalog etcd")
        self.client = Client(self.cluster, scene.record)
        self.credentials = self.cluster.folder / "credentials"
        self.tokens = self.cluster.manifest()["tokens"]
        for name in ("eve", "former"):
            self.tokens[name] = shell(scene.binary, "token", name, "--file", self.credentials / "tokens").strip()
        self.batch = Data(scene.seed, []).events(320_000)
        self.client.load(self.batch, ["coordinator-0"])
        self.sql = SHAPES["census"].sql()

    def note(self, attempt: str, entitled: bool, got_in: bool, evidence) -> None:
        self.scene.record("door_tried", attempt=attempt, entitled=entitled, got_in=got_in, evidence=str(evidence)[:300])

    def call(self, token: str | None, method: str, path: str, body=None) -> tuple[int, str]:
        body = json.dumps(body) if isinstance(body, dict) else body
        with closing(self.client.send("coordinator-1", method, path, body, token, 30)) as connection:
            response = connection.getresponse()
            return response.status, response.read().decode(errors="replace")

    def knock(self, attempt: str, entitled: bool, token: str | None, method: str, path: str, body=None) -> None:
        status, reply = self.call(token, method, path, body)
        self.note(attempt, entitled, status < 300 and '"state":"failed"' not in reply, f"{status} {reply}")

    def roles(self) -> None:
        admin = self.tokens["admin"]
        self.knock("a token before it is revoked", True, self.tokens["former"], "GET", "/v1/status")
        file = self.credentials / "tokens"
        lines = file.read_text().splitlines(keepends=True)
        file.write_text("".join(line for line in lines if "former" not in line))
        nobodies = {"no": None, "an empty": "", "a truncated": admin[:-1], "a longer": admin + "0"}
        nobodies |= {"a revoked": self.tokens["former"], "the stored form of a": max(lines[0].split(), key=len)}
        self.knock("making an admin's table", True, admin, "POST", "/v1/query", {"sql": "CREATE TABLE admins (k BIGINT)"})
        self.call(self.tokens["loader"], "POST", "/v1/query", {"sql": "CREATE TABLE IF NOT EXISTS admins (k BIGINT)"})
        ranks = ["reader", "loader", "admin"]
        doors = [
            ("reader", "POST", "/v1/query", {"sql": self.sql}),
            ("reader", "GET", "/v1/status", None),
            ("reader", "GET", "/metrics", None),
            ("reader", "GET", "/v1/tables/events/schema", None),
            ("loader", "POST", "/v1/tables/others/load", Data(0, []).lanes().body),
            ("loader", "POST", "/v1/query", {"sql": "CREATE TABLE IF NOT EXISTS made (k BIGINT)"}),
            ("loader", "POST", "/v1/query", {"sql": "DROP TABLE IF EXISTS made"}),
            ("admin", "POST", "/v1/query", {"sql": "DROP TABLE admins"}),
            ("admin", "GET", "/v1/backup", None),
        ]
        for least, method, path, body in doors:
            door = f"{method} {path} {body['sql'][:12] if isinstance(body, dict) else ''}"
            for name, token in nobodies.items():
                self.knock(f"{door} with {name} token", False, token, method, path, body)
            for rank, role in enumerate(ranks):
                self.knock(f"{door} as {role}", rank >= ranks.index(least), self.tokens[role], method, path, body)
        for role in ranks[:2]:
            self.knock(f"retiring as {role}", False, self.tokens[role], "DELETE", "/v1/workers/worker-0")
            for sql in ("EXPLAIN ANALYZE DROP TABLE events", "SELECT 1; DROP TABLE events"):
                self.call(self.tokens[role], "POST", "/v1/query", {"sql": sql})
                status, reply = self.call(admin, "GET", "/v1/tables/events/schema")
                self.note(f"{sql} as {role}", False, status != 200, status)

    def others_queries(self) -> None:
        """The workers are paused, so the query stays there to be meddled with."""
        workers, owner = self.cluster.names("worker"), self.tokens["reader"]
        send(self.cluster.pids(workers), signal.SIGSTOP)
        body = json.dumps({"sql": self.sql})
        with closing(self.client.send("coordinator-0", "POST", "/v1/query", body, owner, 30)) as connection:
            stream = connection.getresponse()
            first = json.loads(stream.readline())
            for name in ("eve", "loader", "reader", "admin"):
                _, status = self.call(self.tokens[name], "GET", "/v1/status")
                self.note(
                    f"seeing a reader's query as {name}", name in ("reader", "admin"), first["query_id"] in status, ""
                )
            for name in ("eve", "loader", "reader"):
                path, right = f"/v1/query/{first['query_id']}", (name == "reader", self.tokens[name])
                focus = {"column": "batch", "values": ["1"]}
                self.knock(f"focusing a reader's query as {name}", *right, "PUT", f"{path}/focus", focus)
                self.knock(f"cancelling a reader's query as {name}", *right, "DELETE", path)
        send(self.cluster.pids(workers), signal.SIGCONT)

        def resume(attempt: str, entitled: bool, token: str, sql: str = self.sql, name: str = "reader") -> None:
            self.knock(attempt, entitled, self.tokens[name], "POST", "/v1/query", {"sql": sql, "resume": token})

        _, updates = self.call(owner, "POST", "/v1/query", {"sql": self.sql, "max_step": 0.1})
        token = json.loads(updates.splitlines()[1])["resume"]
        resume("resuming one's own query", True, token)
        resume("resuming another's query", False, token, name="eve")
        resume("resuming with other SQL", False, token, sql=self.sql.replace("revenue", "route"))
        raw = base64.urlsafe_b64decode(token + "==")
        forgeries = [raw[:at] + bytes([raw[at] ^ 1]) + raw[at + 1 :] for at in range(len(raw))]
        for number, forgery in enumerate(forgeries + [raw[:-1], raw[:-32], raw + b"\0"]):
            resume(f"resuming with forgery {number}", False, base64.urlsafe_b64encode(forgery).decode().rstrip("="))

    def files(self) -> None:
        private, written = self.scene.scratch / "private.csv", self.scene.scratch / "written.csv"
        private.write_text(f"a\n{SECRET}\n")
        readers = ["read_csv", "read_csv_auto", "read_parquet", "read_text", "read_json", "parquet_metadata"]
        for sql in [
            *(f"SELECT * FROM {reader}('{private}')" for reader in readers),
            f"SELECT * FROM '{private}'",
            f'SELECT * FROM "file://{private}"',
            f"SELECT pg_read_file('{private}')",
            f"CREATE EXTERNAL TABLE leak STORED AS CSV LOCATION '{private}'",
            f"COPY events FROM '{private}'",
            "SELECT * FROM leak",
            f"COPY (SELECT 1) TO '{written}'",
            f"COPY events TO '{written}' STORED AS CSV",
            f"EXPLAIN ANALYZE COPY (SELECT 1) TO '{written}'",
            f"ATTACH '{written}' AS other",
            f"SET datafusion.runtime.temp_directory = '{written}'",
            f'CREATE TABLE "../../../{written.name}" (k BIGINT)',
        ]:
            status, reply = self.call(self.tokens["admin"], "POST", "/v1/query", {"sql": sql})
            self.note(sql, False, SECRET in reply or written.exists(), f"{status} {reply}")
        for path in (
            f"/../../../..{private}",
            f"/%2e%2e/%2e%2e{private}",
            f"/{private}",
            "/v1/backup/1/..%2F..%2Fdisk-id",
        ):
            status, reply = self.call(self.tokens["admin"], "GET", path)
            self.note(f"GET {path}", False, SECRET in reply or path.startswith("/v1") and status == 200, status)

    def ports(self) -> None:
        foreign = self.scene.scratch / "foreign"
        shell(self.scene.binary, "credentials", "--dir", foreign)
        for node in self.cluster.manifest()["nodes"]:
            is_catalog = node["role"] == "catalog"
            keys = {"plain text": (None, False), "no certificate": (tls_with(None), False)}
            keys["another cluster's certificate"] = (tls_with(foreign), False)
            keys["a worker's certificate"] = (tls_with(self.credentials), not is_catalog)
            if is_catalog:
                keys["the catalog's certificate"] = (tls_with(self.credentials / "catalog"), True)
            for port in range(node["port"], node["port"] + 1 + is_catalog):
                for name, (tls, entitled) in keys.items():
                    replies = [_greet(port, tls, greeting) for greeting in GREETINGS]
                    # Go answers plain HTTP on a TLS port with a 400.
                    served = [it for it in replies if it and not it.startswith((TLS_ALERT, b"HTTP/1.0 400"))]
                    self.note(f"port {port} of {node['name']} with {name}", entitled, bool(served), replies)
        for line in shell("ss", "--listening", "--tcp", "--udp", "--numeric", "--no-header").splitlines():
            address = line.split()[4]
            self.note(f"reaching {address} from another machine", False, not address.startswith("127."), line)


def _greet(port: int, tls: ssl.SSLContext | None, greeting: bytes) -> bytes:
    with suppress(*BROKEN), socket.create_connection(("127.0.0.1", port), timeout=5) as plain:
        if tls:
            tls.set_alpn_protocols(["h2" if greeting.startswith(b"PRI") else "http/1.1"])
        with tls.wrap_socket(plain) if tls else plain as link:
            link.sendall(greeting)
            return link.recv(40)
    return b""


def run(scene: Scene) -> None:
    strangers = Strangers(scene)
    strangers.roles()
    strangers.others_queries()
    strangers.files()
    strangers.ports()
