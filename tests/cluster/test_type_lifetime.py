"""A version of an enum type or a domain stays in memory for as long as something refers to it."""

import re
from pathlib import Path

import pytest
from support.compared_sessions import fetch_value
from support.statements import expect_error

ROUND_COUNT = 400


def read_resident_size(cluster):
    status = Path(f"/proc/{cluster.get_process_id('candidate-1')}/status").read_text()
    return int(re.search(r"RssAnon:\s*(\d+)", status)[1]) << 10


@pytest.mark.uninstrumented("measures resident memory")
def test_versions_that_are_rolled_back_are_freed(start_cluster):
    """The labels of a round take about 700 kB in its enum type and its domain."""
    cluster = start_cluster("--query-memory=64MiB", "--memory-cache=16MiB", replicas=0)
    sizes = []
    for round_numbers in (range(100), range(100, 100 + ROUND_COUNT)):
        with cluster.connect() as client:
            for number in round_numbers:
                labels = ", ".join(f"'{number:06}_{index:056}'" for index in range(2000))
                client.execute(f"""BEGIN; CREATE TYPE state AS ENUM ({labels});
                    CREATE DOMAIN known_state AS state NOT NULL;
                    CREATE TABLE invoices (state known_state); TABLE invoices; ROLLBACK""")
        sizes.append(read_resident_size(cluster))
    assert sizes[1] - sizes[0] < 64 << 20


def test_statements_and_cursors_outlive_their_type(cluster):
    with cluster.connect() as client:
        client.execute("""BEGIN; CREATE TYPE state AS ENUM ('open', 'paid');
            CREATE DOMAIN open_state AS state CHECK (VALUE = 'open');
            PREPARE parse AS SELECT $1::state::open_state; ROLLBACK""")
        with expect_error("42704"):
            client.execute("EXECUTE parse ('open')")
        client.execute("""CREATE TYPE state AS ENUM ('open', 'paid');
            DECLARE states CURSOR WITH HOLD FOR SELECT 'paid'::state;
            ALTER TYPE state ADD VALUE 'void'; DROP TYPE state""")
        assert fetch_value(client, "FETCH states") == "paid"
