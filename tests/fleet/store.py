"""One read-only S3 bucket made of a folder on each of many machines: `store.py FOLDER PORT ME MACHINE...`.

It speaks just enough of S3 for a load, and asks for no credentials. Any machine lists the whole bucket, and relays a
file from the machine that has it, since a worker follows no redirect. So the store grows with the machines.
The file `FOLDER/TABLE/NAME` of the third machine has the key `TABLE/0002-NAME`.
"""

import json
import re
import shutil
import sys
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import parse_qs, urlsplit
from urllib.request import Request, urlopen

from plan import interface

FOLDER, PORT, ME, MACHINES = Path(sys.argv[1]), int(sys.argv[2]), sys.argv[3], sys.argv[4:]
KEY = re.compile(r"/lake/(\w+)/(\d{4})-(\w+\.parquet)")


class Store(BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def do_GET(self) -> None:
        url = urlsplit(self.path)
        prefix = parse_qs(url.query).get("prefix", [""])[0]
        if url.path == "/own":
            sizes = {f"{it.parent.name}/{MACHINES.index(ME):04}-{it.name}": it.stat().st_size for it in _files()}
            self._reply(200, json.dumps(sizes).encode())
        elif url.path.rstrip("/") == "/lake":
            self._reply(200, _listing(prefix))
        elif key := KEY.fullmatch(url.path):
            table, owner, name = key.groups()
            if MACHINES[int(owner)] == ME:
                self._send_file(FOLDER / table / name)
            else:
                self._relay(MACHINES[int(owner)])
        else:
            self._reply(404)

    do_HEAD = do_GET

    def _relay(self, owner: str) -> None:
        wanted = {"Range": self.headers["Range"]} if "Range" in self.headers else {}
        request = Request(f"http://{owner}:{PORT}{self.path}", headers=wanted, method=self.command)
        with urlopen(request, timeout=60) as reply:
            headers = {name: reply.headers[name] for name in ("ETag", "Content-Range")}
            self._reply(reply.status, length=int(reply.headers["Content-Length"]), **headers)
            shutil.copyfileobj(reply, self.wfile, 1 << 20)

    def _send_file(self, path: Path) -> None:
        size = path.stat().st_size
        first, last = map(int, self.headers.get("Range", f"bytes=0-{size - 1}").removeprefix("bytes=").split("-"))
        length, span = last - first + 1, {"Content-Range": f"bytes {first}-{last}/{size}"}
        self._reply(206, length=length, ETag=f'"{size}"', **span)
        if self.command == "GET":
            with path.open("rb") as file:
                self.connection.sendfile(file, first, length)

    def _reply(self, status: int, body: bytes = b"", length: int | None = None, **headers: str) -> None:
        self.send_response(status)
        for name, value in {"Content-Length": length or len(body), **headers}.items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)

    def log_request(self, *_) -> None:
        pass


def _files() -> list[Path]:
    return list(FOLDER.glob("*/*.parquet"))


def _listing(prefix: str) -> bytes:
    with ThreadPoolExecutor(64) as pool:
        shares = pool.map(lambda machine: json.load(urlopen(f"http://{machine}:{PORT}/own", timeout=25)), MACHINES)
    objects = [
        f'<Contents><Key>{key}</Key><Size>{size}</Size><ETag>"{size}"</ETag>'
        "<LastModified>2026-01-01T00:00:00Z</LastModified></Contents>"
        for key, size in sorted(item for share in shares for item in share.items())
        if key.startswith(prefix)
    ]
    return f"<ListBucketResult>{''.join(objects)}</ListBucketResult>".encode()


class Server(ThreadingHTTPServer):
    request_queue_size = 1024


Server((interface(ME), PORT), Store).serve_forever()
