"""Talking to a cluster through whichever of its coordinators answers.

A paused or cut-off machine closes no connection, so silence counts as failure. Each request has a connection
of its own, because closing it is what cancels a query.
"""

import json
import random
import socket
import ssl
import time
from collections.abc import Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import contextmanager, suppress
from http.client import HTTPConnection, HTTPException, HTTPResponse, HTTPSConnection
from urllib.parse import urlsplit

PASS_OVER_SECONDS = 20
COMMIT_POLL_SECONDS = 0.25
SENT_AT_ONCE = 64 << 10
KEEPALIVE = {"TCP_KEEPIDLE": 15, "TCP_KEEPINTVL": 5, "TCP_KEEPCNT": 4}


class Error(Exception):
    """What went wrong. `code` is a stable word, and `transient` says whether asking again may help."""

    def __init__(self, code: str, message: str, transient: bool = False) -> None:
        super().__init__(message)
        self.code = code
        self.transient = transient

    def __reduce__(self) -> tuple[object, ...]:
        return type(self), (self.code, str(self), self.transient), self.__dict__


class Interrupted(KeyboardInterrupt):
    """Ctrl-C during a change. `committed` says whether the change was made, and is None if that is not known."""

    def __init__(self, committed: bool | None) -> None:
        super().__init__(committed)
        self.committed = committed

    def __str__(self) -> str:
        return {
            True: "it was too late to cancel: the change was committed",
            False: "the statement was cancelled, and changed nothing",
            None: "it may have taken effect, so look before you run it again",
        }[self.committed]


class NotConnected(ConnectionError):
    """Nothing of the request has been sent."""


def _open(connection: HTTPConnection) -> None:
    try:
        connection.connect()
    except OSError as cause:
        raise NotConnected(str(cause)) from cause
    # A firewall may forget a connection that waits for its reply, and tell neither end.
    connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    for option, value in KEEPALIVE.items():
        if hasattr(socket, option):
            connection.sock.setsockopt(socket.IPPROTO_TCP, getattr(socket, option), value)


def _in_pieces(body: Iterable[bytes]) -> Iterator[bytes]:
    """A socket's timeout is for the whole of one sending, however steadily it goes."""
    for whole in body:
        yield from (whole[start : start + SENT_AT_ONCE] for start in range(0, len(whole), SENT_AT_ONCE))


def _refusal(reply: HTTPResponse) -> Exception:
    """A reply that is not a coordinator's is a proxy's, which could not reach one."""
    try:
        return Error(**json.load(reply)["error"])
    except (ValueError, KeyError, TypeError):
        return HTTPException(f"{reply.status} {reply.reason}")


class Coordinators:
    def __init__(self, urls: Sequence[str], token: str, ca: str | None) -> None:
        if not urls or any(urlsplit(url).scheme not in ("http", "https") for url in urls):
            raise ValueError("give one or more URLs like http://127.0.0.1:7700, or set BALLPARK_URL")
        self._failed_at = dict.fromkeys(urls, -float("inf"))
        self._token = token
        self._ca = ca

    def __len__(self) -> int:
        return len(self._failed_at)

    def choose(self) -> str:
        """Any that has not failed lately, or else the one that failed longest ago."""
        forgiven = time.monotonic() - PASS_OVER_SECONDS
        return min(self._failed_at, key=lambda url: (max(self._failed_at[url], forgiven), random.random()))

    def choose_alive(self, patience: float) -> str:
        """One that answers within `patience` seconds, or else the last that is left."""
        for _ in range(len(self) - 1):
            try:
                self._require_alive(url := self.choose(), patience)
                return url
            except (OSError, HTTPException):
                self._failed_at[url] = time.monotonic()
        return self.choose()

    @contextmanager
    def request(
        self,
        url: str,
        path: str,
        body: bytes | Iterable[bytes] | None,
        patience: float,
        slow: bool = False,
        method: str | None = None,
    ) -> Iterator[HTTPResponse]:
        """By default a POST, or a GET if there is no body. Fails after `patience` seconds of silence.

        A `slow` reply is awaited while its sender is alive.
        """
        connection = self._connect(url, patience)
        try:
            _open(connection)
            # A refusal may come before the body has all been sent, and says more than a broken pipe does.
            with suppress(BrokenPipeError, ConnectionResetError, ssl.SSLEOFError):
                headers = {
                    "Authorization": f"Bearer {self._token}",
                    "Accept": "application/vnd.ballpark.arrow",
                }
                method = method or ("GET" if body is None else "POST")
                sent = body if body is None or isinstance(body, bytes) else _in_pieces(body)
                connection.request(method, urlsplit(url).path.rstrip("/") + path, sent, headers)
            with self._slow_reply(connection, url, patience) if slow else connection.getresponse() as reply:
                if reply.status != 200:
                    raise _refusal(reply)
                yield reply
        except (OSError, HTTPException, json.JSONDecodeError) as cause:
            self._failed_at[url] = time.monotonic()
            raise Error("unreachable", f"cannot reach {url}: {cause}", transient=True) from cause
        except Error as error:
            if error.transient:
                self._failed_at[url] = time.monotonic()
            raise
        finally:
            connection.close()

    def cancel_change(self, url: str, query_id: str, patience: float) -> bool | None:
        """Cancels a change, or else waits for its commit. Returns whether it was committed, if that can be learned."""
        # A second Ctrl-C ends the wait.
        with suppress(KeyboardInterrupt):
            while True:
                try:
                    with self.request(url, f"/v1/query/{query_id}", None, patience, method="DELETE"):
                        return False
                except Error as error:
                    if error.code != "committing":
                        return True if error.code == "committed" else None
                time.sleep(COMMIT_POLL_SECONDS)
        return None

    def _slow_reply(self, connection: HTTPConnection, url: str, patience: float) -> HTTPResponse:
        """Another thread reads, since under TLS a socket is readable before there is any reply."""
        link = connection.sock
        if link is None:
            raise ConnectionError("it closed the connection")
        link.settimeout(None)
        with ThreadPoolExecutor(1) as pool:
            reading = pool.submit(connection.getresponse)
            try:
                while not wait([reading], timeout=1).done:
                    self._require_alive(url, patience)
            except BaseException:
                with suppress(OSError):
                    link.shutdown(socket.SHUT_RDWR)
                raise
        # A reply that closes the connection has taken the socket with it.
        with suppress(OSError):
            link.settimeout(patience)
        return reading.result()

    def _require_alive(self, url: str, patience: float) -> None:
        connection = self._connect(url, patience)
        try:
            connection.request("GET", urlsplit(url).path.rstrip("/") + "/healthz")
            connection.getresponse().close()
        finally:
            connection.close()

    def _connect(self, url: str, patience: float) -> HTTPConnection:
        parts = urlsplit(url)
        if parts.scheme == "http":
            return HTTPConnection(parts.netloc, timeout=patience)
        return HTTPSConnection(
            parts.netloc, timeout=patience, context=ssl.create_default_context(cafile=self._ca)
        )
