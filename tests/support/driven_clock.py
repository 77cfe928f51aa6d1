"""A monotonic clock for servers, which stops while one of them or the whole machine stalls."""

import contextlib
import mmap
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from support.programs import BIN_DIRECTORY

MAX_STEP_NS = 5_000_000
STEP_INTERVAL_S = 0.001


class DrivenClock:
    """Advances with real time, but by at most MAX_STEP_NS until each followed server has answered.

    `environment` gives this clock to a process, which must end before the `with` block does.
    """

    def __init__(self, path):
        library_path = (BIN_DIRECTORY.parent / "tests/libdriven_clock.so").resolve(strict=True)
        self.environment = {"LD_PRELOAD": str(library_path), "DRIVEN_CLOCK": str(path)}
        path.write_bytes(bytes(8))
        with path.open("r+b") as file:
            self.time_ns = memoryview(mmap.mmap(file.fileno(), 8)).cast("q")
        self.time_ns[0] = time.monotonic_ns()
        self.connections = []
        self.lock = threading.Lock()
        self.is_stopped = threading.Event()

    def __enter__(self):
        self.executor = ThreadPoolExecutor(1)
        self.driver = self.executor.submit(self.advance_until_stopped)
        return self

    def __exit__(self, *exception):
        self.is_stopped.set()
        self.executor.shutdown()
        self.follow_servers([])
        self.driver.result()

    def follow_servers(self, dsns):
        connections = [psycopg.connect(dsn, autocommit=True) for dsn in dsns]
        with self.lock:
            connections, self.connections = self.connections, connections
        for connection in connections:
            connection.close()

    def advance_until_stopped(self):
        step_time_ns = time.monotonic_ns()
        while not self.is_stopped.wait(STEP_INTERVAL_S):
            with self.lock:
                for connection in self.connections:
                    # A server that has ended does not stop the clock.
                    with contextlib.suppress(psycopg.OperationalError):
                        connection.execute("")
            previous_time_ns, step_time_ns = step_time_ns, time.monotonic_ns()
            self.time_ns[0] += min(step_time_ns - previous_time_ns, MAX_STEP_NS)
