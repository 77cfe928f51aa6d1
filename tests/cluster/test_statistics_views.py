"""The cumulative statistics, and the log of slow statements."""

import json

import pytest
from support.compared_sessions import SYSTEMS, Sessions, start_system
from support.protocol_messages import SYNC, RawClient, make_bind, make_execute, make_parse
from support.statements import copy_in, expect_error

STATEMENTS = """SELECT query, calls, rows FROM pg_stat_statements
    WHERE pg_get_userbyid(userid) = 'alice' ORDER BY query"""


@pytest.fixture(scope="module")
def system(request, tmp_path_factory):
    name = getattr(request, "param", "fenceline")
    with start_system(name, tmp_path_factory.mktemp("cluster")) as running:
        yield running


@pytest.fixture
def sessions(system):
    with Sessions(system) as opened:
        opened.monitor.execute("SELECT pg_stat_statements_reset()")
        yield opened


def read_logged_statements(cluster):
    lines = (cluster.directory / "candidate-1/output.log").read_text().splitlines()
    return [json.loads(line)["message"].split(" ms  ")[1] for line in lines if "duration: " in line]


@pytest.mark.parametrize("system", SYSTEMS, indirect=True)
def test_statements_are_grouped_by_their_form(sessions):
    first, second, bob = (sessions.connect(user) for user in ["alice", "alice", "bob"])
    first.execute("SELECT total FROM totals WHERE id = 1;")
    second.execute("select total /* again */ from totals where id=-2")
    for key in range(3):
        second.execute(f"SELECT total FROM totals WHERE id = {key}")
        first.execute("SELECT id FROM totals WHERE id = %s LIMIT 5", [1], prepare=True)
    for keys in ["1, 2", "3, -4, 5"]:
        first.execute(f"SELECT id, 'a' FROM totals WHERE id IN ({keys}) ORDER BY 1")
    first.execute("UPDATE totals SET total = total - 1")
    with expect_error("22012"):
        first.execute("SELECT 1 / (id - 1) FROM totals")
    assert sessions.monitor.execute(STATEMENTS).fetchall() == [
        ("SELECT id FROM totals WHERE id = $1 LIMIT $2", 3, 3),
        ("SELECT id, $1 FROM totals WHERE id IN ($2 /*, ... */) ORDER BY 1", 2, 1),
        ("SELECT total FROM totals WHERE id = $1", 5, 2),
        ("UPDATE totals SET total = total - $1", 1, 1),
    ]
    assert {row[0] for row in bob.execute(STATEMENTS)} == {"<insufficient privilege>"}
    with expect_error("42501"):
        bob.execute("SELECT pg_stat_statements_reset()")
    sessions.monitor.execute(
        """SELECT pg_stat_statements_reset(userid, dbid, queryid) FROM pg_stat_statements
        WHERE query LIKE 'SELECT%'"""
    )
    assert len(sessions.monitor.execute(STATEMENTS).fetchall()) == 1
    sessions.monitor.execute("SELECT pg_stat_statements_reset()")
    assert sessions.monitor.execute(STATEMENTS).fetchall() == []


@pytest.mark.parametrize("system", SYSTEMS, indirect=True)
def test_portal_that_is_fetched_in_parts_is_one_call(sessions):
    client = RawClient(sessions.connect("alice"))
    parse = make_parse("SELECT pg_sleep(0.01) FROM generate_series(1, 5)")
    client.run_script([parse, make_bind(), *[make_execute(max_row_count=2)] * 3, SYNC])
    sql = """SELECT calls, rows, total_exec_time > 49 FROM pg_stat_statements
        WHERE query LIKE 'SELECT pg_sleep%'"""
    assert sessions.monitor.execute(sql).fetchall() == [(1, 5, True)]
    client.close()


def test_database_counts_transactions_and_rows(sessions):
    sql = """SELECT xact_commit, xact_rollback, tup_inserted, tup_updated, tup_deleted, sessions
        FROM pg_stat_database"""
    before = sessions.monitor.execute(sql).fetchone()
    client = sessions.connect()
    copy_in(client, "COPY totals FROM STDIN", "2\t0\n3\t0\n")
    client.execute("INSERT INTO totals VALUES (4, 0); UPDATE totals SET total = 1")
    client.execute("BEGIN; DELETE FROM totals WHERE id > 1; COMMIT")
    with expect_error("22012"):
        client.execute("BEGIN; SELECT 1 / 0")
    client.execute("ROLLBACK")
    after = sessions.monitor.execute(sql).fetchone()
    # The first read of the view is a commit too.
    assert [new - old for old, new in zip(before, after, strict=True)] == [4, 1, 3, 4, 3, 1]


def test_slow_statements_are_logged_without_passwords(system, sessions):
    client = sessions.connect(options="-c log_min_duration_statement=1h")
    client.execute("SELECT 'fast'")
    client.execute("SET log_min_duration_statement = 0")
    client.execute("SELECT %s::text", ["secret"])
    client.execute("CREATE USER carol PASSWORD 'secret'")
    redacted = "CREATE USER carol PASSWORD <redacted>"
    assert sessions.read_activity(client, "query") == (redacted,)
    with expect_error("42601"):
        client.execute("ALTER USER carol PASSWORD 'sec'ret'")
    assert sessions.read_activity(client, "query") == ("ALTER USER carol PASSWORD <redacted>",)
    sql = "SELECT query FROM pg_stat_statements WHERE query ~ 'carol'"
    assert sessions.monitor.execute(sql).fetchall() == [("CREATE USER carol PASSWORD $1",)]
    assert read_logged_statements(system) == [
        "statement: SET log_min_duration_statement = 0",
        *(f"{step}: SELECT $1::text" for step in ["parse", "bind", "execute"]),
        f"statement: {redacted}",
    ]


def test_only_a_superuser_overrides_the_logging_option(start_cluster):
    cluster = start_cluster("--log-min-duration-statement=0", replicas=0)
    with cluster.connect() as administrator:
        administrator.execute("CREATE USER alice PASSWORD 'secret'")
    with cluster.connect(user="alice", password="secret") as alice:
        with expect_error("42501"):
            alice.execute("SET log_min_duration_statement = -1")
        alice.execute("SELECT 'two\n\"lines'")
    assert read_logged_statements(cluster)[-1] == "statement: SELECT 'two\n\"lines'"
