"""A server needs its caches and about 2.5 times its query memory."""

import contextlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from faults.fault_steps import LONG_LEASE
from psycopg.errors import OutOfMemory, QueryCanceled
from support.statements import expect_error

BUDGET = 192 << 20
CACHE_SIZE = 16 << 20
CONTROL_CHARACTERS = "repeat(chr(1), n * 45000000)"
JSON_ARRAY = "('[' || repeat('1,', n * 15000000) || '1]')::json"
REPORTS = [
    "SELECT max(c) FROM (SELECT count(*) c FROM events GROUP BY body) s",
    "SELECT count(*) FROM events a JOIN events b USING (body)",
    "SELECT max(r) FROM (SELECT rank() OVER (PARTITION BY kind ORDER BY body) r FROM events) s",
    "SELECT body FROM events ORDER BY body OFFSET 599990",
    "SELECT count(DISTINCT body), percentile_cont(0.5) WITHIN GROUP (ORDER BY id) FROM events",
    "SELECT max(length(a)) FROM (SELECT string_agg(body, ',') a FROM events GROUP BY kind) s",
]


def read_peak_resident_size(server):
    status = Path(f"/proc/{server.process.pid}/status").read_text()
    return int(status.partition("VmHWM:")[2].split()[0]) << 10


@pytest.mark.uninstrumented("it measures resident memory")
def test_concurrent_reports_stay_within_the_documented_size(start_deployment):
    deployment = start_deployment(LONG_LEASE, candidates=1, replicas=0)
    with deployment.connect() as client:
        client.execute(
            """CREATE TABLE events (id integer PRIMARY KEY, kind integer, body text);
            INSERT INTO events SELECT g, g % 1000, md5(g::text) FROM generate_series(1, 600000) g"""
        )
    replica = deployment.add_server("replica")
    replica.command.remove("--compute-threads=2")
    replica.start(
        "--compute-threads=16", f"--query-memory={BUDGET}", f"--memory-cache={CACHE_SIZE}"
    )
    replica.wait_until_ready()
    with deployment.connect(replica.name) as client:
        client.execute("SELECT sum(g) FROM generate_series(1, 3) g")
    initial_size = read_peak_resident_size(replica)

    def run_report(query):
        with deployment.connect(replica.name, options="-c statement_timeout=3s") as reader:
            with contextlib.suppress(OutOfMemory, QueryCanceled):
                reader.execute(query)

    with ThreadPoolExecutor(24) as executor:
        list(executor.map(run_report, REPORTS * 8))
    assert read_peak_resident_size(replica) - initial_size < CACHE_SIZE + 2.5 * BUDGET


@pytest.mark.uninstrumented("it measures resident memory")
@pytest.mark.parametrize(
    "expression, sqlstate",
    [
        (f"to_json({CONTROL_CHARACTERS})", "53200"),
        (f"json_build_object({CONTROL_CHARACTERS}, 1)", "53200"),
        (f"jsonb_set('{{}}', ARRAY[{CONTROL_CHARACTERS}], '1')", "53200"),
        (f"{JSON_ARRAY} -> 5", "53200"),
        (f"(SELECT count(*) FROM json_array_elements({JSON_ARRAY}))", "53200"),
        (f"{CONTROL_CHARACTERS}::integer", "22P02"),
    ],
)
def test_expanded_value_stays_within_the_documented_size(start_deployment, expression, sqlstate):
    options = (f"--query-memory={BUDGET}", f"--memory-cache={CACHE_SIZE}")
    deployment = start_deployment(LONG_LEASE, *options, candidates=1, replicas=0)
    (primary,) = deployment.candidates
    with deployment.connect() as client:
        client.execute("SELECT sum(g) FROM generate_series(1, 3) g")
        initial_size = read_peak_resident_size(primary)
        with expect_error(sqlstate):
            client.execute(f"SELECT length(({expression})::text) FROM generate_series(1, 1) n")
    assert read_peak_resident_size(primary) - initial_size < CACHE_SIZE + 2.5 * BUDGET


def check_build_size(start_deployment, setup_statements, build_statement):
    budget = 96 << 20
    options = (f"--query-memory={budget}", f"--memory-cache={CACHE_SIZE}")
    deployment = start_deployment(LONG_LEASE, *options, candidates=1, replicas=0)
    (primary,) = deployment.candidates
    with deployment.connect() as client:
        client.execute("SELECT sum(g) FROM generate_series(1, 3) g")
        initial_size = read_peak_resident_size(primary)
        client.execute(
            """CREATE TABLE lines (part int, id text, invoice int, PRIMARY KEY (part, id))
            PARTITION BY LIST (part)"""
        )
        for statement in setup_statements:
            client.execute(statement)
        Path(f"/proc/{primary.process.pid}/clear_refs").write_text("5")  # Resets VmHWM.
        client.execute(build_statement)
    assert read_peak_resident_size(primary) - initial_size < CACHE_SIZE + 2.5 * budget
    return deployment


@pytest.mark.uninstrumented("it measures resident memory")
def test_index_build_stays_within_the_documented_size(start_deployment):
    loads = [
        f"""ALTER TABLE lines ADD PARTITION p{part} FOR VALUES IN ({part});
        INSERT INTO lines SELECT {part}, lpad(g::text, 24), g FROM generate_series(1, 800000) g"""
        for part in range(8)
    ]
    check_build_size(start_deployment, loads, "CREATE INDEX ON lines (invoice)")


INDEX_COUNT = 10
INDEX_STATEMENTS = [
    *(f"ALTER TABLE lines ADD c{n} int; CREATE INDEX ON lines (c{n})" for n in range(INDEX_COUNT)),
    "ALTER TABLE lines ADD PARTITION p FOR VALUES IN (1)",
]
INDEXED_ROWS = f"""SELECT 1, lpad(g::text, 24), g,
    {", ".join(f"g * 7 % 1000000 + {n}" for n in range(INDEX_COUNT))}
    FROM generate_series(1, 1000000) g"""


@pytest.mark.uninstrumented("it measures resident memory")
def test_exchange_builds_many_indexes_within_the_documented_size(start_deployment):
    statements = [
        *INDEX_STATEMENTS,
        "CREATE TABLE staging (LIKE lines, PRIMARY KEY (part, id))",
        f"INSERT INTO staging {INDEXED_ROWS}",
    ]
    deployment = check_build_size(
        start_deployment, statements, "ALTER TABLE lines EXCHANGE PARTITION p WITH TABLE staging"
    )
    with deployment.connect() as client:
        for n in range(INDEX_COUNT):
            for invoice in (1, 456_789, 1_000_000):
                query = f"SELECT invoice FROM lines WHERE c{n} = {invoice * 7 % 1_000_000 + n}"
                assert client.execute(query).fetchall() == [(invoice,)]
    assert deployment.run_verify().returncode == 0


@pytest.mark.uninstrumented("it measures resident memory")
@pytest.mark.slow
def test_delete_rebuilds_many_indexes_within_the_documented_size(start_deployment):
    statements = [*INDEX_STATEMENTS, f"INSERT INTO lines {INDEXED_ROWS}"]
    check_build_size(start_deployment, statements, "DELETE FROM lines WHERE invoice % 5 < 2")


@pytest.mark.uninstrumented("it measures resident memory")
def test_insert_extends_many_indexes_within_the_documented_size(start_deployment):
    numbers = range(6 * INDEX_COUNT)
    statements = [
        *(f"ALTER TABLE lines ADD c{n} int; CREATE INDEX ON lines (c{n})" for n in numbers),
        "ALTER TABLE lines ADD PARTITION p FOR VALUES IN (1); INSERT INTO lines VALUES (1, '')",
    ]
    insert = f"""INSERT INTO lines SELECT 1, lpad(g::text, 60), g{", g" * len(numbers)}
        FROM generate_series(1, 300000) g"""
    check_build_size(start_deployment, statements, insert)


def check_large_build_size(start_deployment, build_statement):
    statements = [
        "ALTER TABLE lines ADD PARTITION p FOR VALUES IN (1)",
        *(
            f"""INSERT INTO lines SELECT 1, lpad(g::text, 24), g::bigint * 7919 % 10000019
            FROM generate_series({first}, {first + 999_999}) g"""
            for first in range(0, 10_000_000, 1_000_000)
        ),
    ]
    check_build_size(start_deployment, statements, build_statement)


@pytest.mark.uninstrumented("it measures resident memory")
def test_concurrent_build_of_a_large_partition_stays_within_the_documented_size(start_deployment):
    check_large_build_size(start_deployment, "CREATE INDEX CONCURRENTLY ON lines (invoice)")


@pytest.mark.uninstrumented("it measures resident memory")
def test_blocking_build_of_a_large_partition_stays_within_the_documented_size(start_deployment):
    check_large_build_size(start_deployment, "CREATE INDEX ON lines (invoice)")


@pytest.mark.slow
@pytest.mark.emulator
@pytest.mark.uninstrumented("it measures resident memory")
def test_versions_of_many_open_transactions_stay_within_the_documented_size(start_cluster):
    cluster = start_cluster("--query-memory=128MiB", "--memory-cache=16MiB", replicas=0)
    values = ", ".join(f"repeat('a', 8000) || {index}" for index in range(1000))
    with cluster.connect() as connection:
        for index in range(150):
            connection.execute(
                f"""CREATE TABLE t{index} (code text) PARTITION BY LIST (code);
                ALTER TABLE t{index} ADD PARTITION codes FOR VALUES IN ('b', {values})"""
            )
    with contextlib.ExitStack() as stack, contextlib.suppress(OutOfMemory):
        for index in range(150):
            if index % 3 == 0:
                writer = stack.enter_context(contextlib.closing(cluster.connect(autocommit=False)))
            writer.execute(f"INSERT INTO t{index} VALUES ('b')")
    status = Path(f"/proc/{cluster.get_process_id('candidate-1')}/status").read_text()
    assert int(status.partition("VmHWM:")[2].split()[0]) >> 10 < 16 + 768 + 2.5 * 128
