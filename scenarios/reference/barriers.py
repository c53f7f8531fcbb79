"""HTTP barriers and result uploads between a trial's participants and its coordinator.

The coordinator sends only times and error messages. Each participant takes everything
that it runs from its own command line.
"""

import contextlib
import http.client
import re
import socket
import threading
import time
from collections.abc import Iterator
from enum import StrEnum
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

POLL_SECONDS = 5
SOCKET_TIMEOUT_SECONDS = 30
SILENCE_TIMEOUT_SECONDS = 3 * POLL_SECONDS
UPLOAD_CHUNK_BYTES = 1 << 20
FILE_NAME_PATTERN = re.compile(r"\w[\w.-]*")


class Barrier(StrEnum):
    """The barriers of one trial, in order."""

    CONNECTED = "connected"  # Released from the start.
    PRELOADED = "preloaded"  # Hosts have their state files. Its release starts the managers.
    READY = "ready"  # Its release time is at_ms 0 of the traces and the fault schedule.
    FINISHED = "finished"  # Released after the read-back and the audit.
    STOPPED = "stopped"  # Released from the start. The manager has ended; files are uploaded.


class TrialError(Exception):
    """The trial cannot continue."""


class BarrierServer(ThreadingHTTPServer):
    request_queue_size = 2048

    def __init__(self, address: tuple[str, int], trial: str, directories: dict[str, Path]) -> None:
        """`directories` maps each participant's name to the directory for its uploads."""
        super().__init__(address, BarrierHandler)
        self.trial = trial
        self.directories = directories
        lock = threading.Lock()
        self.arrival_condition = threading.Condition(lock)
        self.release_condition = threading.Condition(lock)
        self.arrivals: dict[str, set[str]] = {barrier: set() for barrier in Barrier}
        self.release_times_ms: dict[str, int] = {Barrier.CONNECTED: 0, Barrier.STOPPED: 0}
        self.last_request_seconds: dict[str, float] = {}
        self.last_join_seconds = float("inf")
        self.lost_hosts: set[str] = set()
        self.error = ""
        # The histories' common clock is the Unix time at the start, and never steps.
        self.monotonic_offset_ns = time.time_ns() - time.monotonic_ns()

    def wait_for_arrivals(
        self,
        barrier: Barrier,
        hosts: set[str],
        loads: set[str],
        timeout_seconds: float,
        max_lost_hosts: int,
    ) -> None:
        """Adds the missing hosts to `lost_hosts` if all are silent and within the limit."""
        deadline = time.monotonic() + timeout_seconds
        with self.arrival_condition:
            while not self.error:
                missing = (hosts | loads) - self.arrivals[barrier] - self.lost_hosts
                if not missing or (
                    missing <= hosts
                    and len(missing | self.lost_hosts) <= max_lost_hosts
                    and all(map(self.is_silent, missing))
                ):
                    self.lost_hosts |= missing
                    return
                if time.monotonic() > deadline:
                    names = " ".join(sorted(missing))
                    raise TrialError(f"not {barrier} after {timeout_seconds} s: {names}")
                self.arrival_condition.wait(1)
        raise TrialError(self.error)

    def is_silent(self, name: str) -> bool:
        """For a participant that never connected, the timeout starts when the last other did."""
        start_seconds = self.last_request_seconds.get(name, self.last_join_seconds)
        return time.monotonic() - start_seconds > SILENCE_TIMEOUT_SECONDS

    def record_request(self, name: str) -> None:
        if name not in self.last_request_seconds:
            self.last_join_seconds = time.monotonic()
        self.last_request_seconds[name] = time.monotonic()

    def release_barrier(self, barrier: Barrier, delay_ms: int = 0) -> int:
        """Gives every participant the Unix time `delay_ms` from now, and returns that time."""
        with self.release_condition:
            self.release_times_ms[barrier] = round(time.time() * 1000) + delay_ms
            self.release_condition.notify_all()
            return self.release_times_ms[barrier]

    def abort_trial(self, error: str) -> None:
        with self.release_condition:
            self.error = self.error or error
            self.release_condition.notify_all()
            self.arrival_condition.notify_all()

    def record_arrival(self, barrier: str, name: str) -> tuple[HTTPStatus, str]:
        with self.release_condition:
            self.arrivals[barrier].add(name)
            self.arrival_condition.notify_all()
            self.release_condition.wait_for(
                lambda: bool(self.error) or barrier in self.release_times_ms, POLL_SECONDS
            )
            if self.error:
                return HTTPStatus.GONE, self.error
            return HTTPStatus.OK, str(self.release_times_ms.get(barrier, ""))


class BarrierHandler(BaseHTTPRequestHandler):
    """Serves POST /TRIAL/PARTICIPANT/RESOURCE, for a barrier, `clock`, `error` or a file name."""

    server: BarrierServer
    timeout = SOCKET_TIMEOUT_SECONDS

    def do_POST(self) -> None:
        status, text = self.route_request(int(self.headers.get("Content-Length", "0")))
        self.send_response(status)
        self.end_headers()
        self.wfile.write(text.encode())

    def route_request(self, byte_count: int) -> tuple[HTTPStatus, str]:
        parts = self.path.split("/")[1:]
        if len(parts) != 3 or parts[0] != self.server.trial:
            return HTTPStatus.CONFLICT, f"the coordinator runs trial {self.server.trial}"
        name, resource = parts[1:]
        if name not in self.server.directories or not FILE_NAME_PATTERN.fullmatch(resource):
            return HTTPStatus.NOT_FOUND, f"unknown participant or invalid file name in {self.path}"
        if name in self.server.lost_hosts:
            return HTTPStatus.GONE, f"the trial continues without {name}"
        self.server.record_request(name)
        if resource in self.server.arrivals:
            return self.server.record_arrival(resource, name)
        if resource == "clock":
            return HTTPStatus.OK, str(time.monotonic_ns() + self.server.monotonic_offset_ns)
        if resource == "error":
            self.server.abort_trial(f"{name}: {self.rfile.read(byte_count).decode()}")
        else:
            self.server.directories[name].mkdir(parents=True, exist_ok=True)
            with (self.server.directories[name] / resource).open("wb") as file:
                while chunk := self.rfile.read(min(UPLOAD_CHUNK_BYTES, byte_count - file.tell())):
                    file.write(chunk)
        return HTTPStatus.OK, ""

    def log_message(self, format: str, *arguments: Any) -> None:  # noqa: ANN401
        """Suppresses the access log."""


@contextlib.contextmanager
def serve_barriers(
    address: tuple[str, int], trial: str, directories: dict[str, Path]
) -> Iterator[BarrierServer]:
    """On exit, answers the waiting participants and closes the port."""
    with BarrierServer(address, trial, directories) as server:
        server.daemon_threads = False
        threading.Thread(target=server.serve_forever, args=(0.05,)).start()
        try:
            yield server
        except BaseException as error:
            server.abort_trial(str(error) or repr(error))
            raise
        finally:
            server.shutdown()


class BarrierClient:
    def __init__(self, address: tuple[str, int], trial: str, name: str) -> None:
        self.address = address
        self.path = f"/{trial}/{name}/"

    def post_resource(self, resource: str, body: bytes = b"") -> str:
        return self.post_timed_resource(resource, body)[0]

    def post_timed_resource(self, resource: str, body: bytes = b"") -> tuple[str, int]:
        """Also returns `time.monotonic_ns()` after the TCP handshake."""
        connection = http.client.HTTPConnection(*self.address, timeout=SOCKET_TIMEOUT_SECONDS)
        with contextlib.closing(connection):
            connection.connect()
            sent_ns = time.monotonic_ns()
            connection.request("POST", self.path + resource, body)
            response = connection.getresponse()
            text = response.read().decode()
        if response.status == HTTPStatus.CONFLICT:
            raise ConnectionRefusedError(text)
        if response.status != HTTPStatus.OK:
            raise TrialError(text)
        return text, sent_ns

    def wait_for_release(self, barrier: Barrier) -> int:
        """Returns the barrier's release time in Unix milliseconds."""
        while not (release_time := self.post_resource(barrier)):
            pass
        return int(release_time)

    def wait_for_coordinator(self, timeout_seconds: float) -> None:
        deadline = time.monotonic() + timeout_seconds
        while True:
            try:
                self.wait_for_release(Barrier.CONNECTED)
                return
            except OSError as error:
                if isinstance(error, socket.gaierror) or time.monotonic() > deadline:
                    raise TrialError(f"no coordinator at {self.address}: {error}") from error
                time.sleep(0.25)

    def upload_files(self, files: list[Path]) -> None:
        for file in filter(Path.exists, files):
            self.post_resource(file.name, file.read_bytes())


@contextlib.contextmanager
def join_trial(
    address: tuple[str, int], trial: str, name: str, timeout_seconds: float
) -> Iterator[BarrierClient]:
    """An exception in the body aborts the trial on all machines."""
    client = BarrierClient(address, trial, name)
    client.wait_for_coordinator(timeout_seconds)
    try:
        yield client
    except BaseException as error:
        with contextlib.suppress(OSError, TrialError):
            client.post_resource("error", (str(error) or repr(error)).encode())
        raise
    # The coordinator closes its port after the last arrival or its timeout.
    with contextlib.suppress(ConnectionError):
        client.wait_for_release(Barrier.STOPPED)
