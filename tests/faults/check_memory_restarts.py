"""Checks that writes which restart for lack of memory take effect exactly once.

Whether a statement restarts depends on timing, so pytest runs this only if it is named.
"""

import collections
import random
import time

import psycopg
import pytest
from faults.fault_steps import wait_for_collection
from faults.test_random_faults import FIRST_SEED, SEED_COUNT
from faults.workload import run_in_background

DURATION = 25
WRITER_COUNT = 6
ROW_COUNT = 30_000
PADDING = "repeat(md5(g::text), 6)"
SERIES = f"generate_series(1, {ROW_COUNT}) g"
# Each adds 1 to every value of {counters}, or ROW_COUNT rows to the keyless table {events}.
INCREMENTS = (
    "UPDATE {counters} SET value = value + 1",
    "UPDATE {counters} SET value = value + 1 RETURNING id",
    f"INSERT INTO {{counters}} SELECT g, 0, {PADDING} FROM {SERIES} ORDER BY 3 "
    "ON CONFLICT (id) DO UPDATE SET value = {counters}.value + 1",
    f"MERGE INTO {{counters}} t USING (SELECT g, {PADDING} AS padding FROM {SERIES}) s "
    "ON t.id = s.g WHEN MATCHED THEN UPDATE SET value = value + 1, padding = s.padding",
)
APPENDS = (
    f"INSERT INTO {{events}} SELECT g, {PADDING} FROM {SERIES}",
    f"INSERT INTO {{events}} SELECT g, {PADDING} FROM {SERIES} ORDER BY 2",
    "INSERT INTO {events} SELECT id, padding FROM {counters}",
)


def run_writer(deployment, index, seed, end_time):
    """Compares its tables with a model after each transaction. Returns counts of the outcomes."""
    generator = random.Random(seed * WRITER_COUNT + index)
    names = {"counters": f"counters_{index}", "events": f"events_{index}"}
    outcomes = collections.Counter()
    value = event_count = 0
    with deployment.connect() as connection:

        def execute(statement):
            return connection.execute(statement.format(**names))

        while time.monotonic() < end_time:
            new_value, new_event_count = value, event_count
            try:
                with connection.transaction():
                    for _ in range(generator.randint(1, 3)):
                        if new_event_count > 2 * ROW_COUNT:
                            execute("TRUNCATE {events}")
                            new_event_count = 0
                        if generator.random() < 0.3:
                            execute("INSERT INTO {events} VALUES (0, 'buffered')")
                            new_event_count += 1
                        if generator.random() < 0.2:
                            execute("SAVEPOINT s")
                            execute(generator.choice(INCREMENTS + APPENDS))
                            execute("ROLLBACK TO s; RELEASE s")
                        statement = generator.choice(INCREMENTS + APPENDS)
                        assert execute(statement).rowcount == ROW_COUNT, statement
                        new_value += statement in INCREMENTS
                        new_event_count += ROW_COUNT * (statement in APPENDS)
                value, event_count = new_value, new_event_count
                outcomes["committed"] += 1
            except psycopg.errors.OutOfMemory:
                outcomes["refused"] += 1
            actual = execute(
                "SELECT min(value), max(value), count(*), (SELECT count(*) FROM {events}), "
                f"(SELECT count(*) FROM {{counters}} WHERE value = {value}) FROM {{counters}}"
            ).fetchone()
            assert actual == (value, value, ROW_COUNT, event_count, ROW_COUNT)
    return outcomes


@pytest.mark.parametrize("seed", range(FIRST_SEED, FIRST_SEED + SEED_COUNT))
def test_restarted_writes_take_effect_once(start_workload, seed):
    options = (f"--query-memory={64 << seed % 2}MiB", "--retention=1s", "--lease-period=10s")
    deployment = start_workload(*options, candidates=1, replicas=0).cluster
    with deployment.connect() as connection:
        for index in range(WRITER_COUNT):
            connection.execute(
                f"CREATE TABLE counters_{index} (id int PRIMARY KEY, value int, padding text);"
                f"CREATE TABLE events_{index} (id int, padding text);"
                f"CREATE INDEX ON counters_{index} (value); CREATE INDEX ON events_{index} (id);"
                f"INSERT INTO counters_{index} SELECT g, 0, {PADDING} FROM {SERIES}"
            )
    end_time = time.monotonic() + DURATION
    writers = [
        run_in_background(run_writer, deployment, index, seed, end_time)
        for index in range(WRITER_COUNT)
    ]
    outcomes = sum((writer.result() for writer in writers), collections.Counter())
    restart_count = deployment.candidates[0].get_metric("fenceline_query_memory_restarts_total")
    print(f"checked: seed={seed} restarts={restart_count:.0f}", dict(outcomes))
    assert restart_count > 0
    wait_for_collection(deployment)
