"""Raw messages get the same replies from Fenceline and from PostgreSQL."""

import contextlib
import socket
import struct

import psycopg
import pytest
from support.protocol_messages import (
    COPY_DONE,
    FLUSH,
    SYNC,
    RawClient,
    make_bind,
    make_close,
    make_describe,
    make_execute,
    make_parse,
    make_query,
    make_run,
)

SELECT = "SELECT id FROM t ORDER BY id"
COPY = "COPY t FROM STDIN"
BEGIN = make_query("BEGIN")
SCRIPTS = {
    "execute_of_a_held_cursor": [
        *[BEGIN, make_query(f"DECLARE held CURSOR WITH HOLD FOR {SELECT}")],
        *[make_describe(b"P", "held"), make_execute("held", 1), SYNC, make_query("COMMIT")],
        *[make_execute("held", 1), SYNC, make_execute("held"), make_close(b"P", "held"), SYNC],
    ],
    "error_skips_to_sync": [
        *make_run("INSERT INTO t VALUES (4)"),
        *make_run("INSERT INTO t VALUES (1)"),
        *[make_query("SELECT 1"), FLUSH, *make_run("SELECT 2"), SYNC, SYNC],
    ],
    "sync_commits_a_pipeline": [
        *[*make_run("INSERT INTO t VALUES (4)"), *make_run(SELECT), SYNC],
        *[*make_run("INSERT INTO t VALUES (5)"), make_parse("SELEC"), SYNC],
    ],
    "begin_adopts_the_pipeline": [*make_run("DELETE FROM t"), *make_run("BEGIN"), SYNC],
    "commit_within_a_pipeline": [
        *[*make_run("BEGIN"), *make_run("DELETE FROM t WHERE id = 1"), *make_run("COMMIT")],
        *[*make_run("DELETE FROM t"), *make_run("SELECT 1 / (id - id) FROM absent"), SYNC],
    ],
    "suspended_portal": [
        *[make_parse(SELECT), make_bind(), make_execute("", 2), make_execute("", 1)],
        *[make_execute("", 1), make_execute(), SYNC, make_execute(), SYNC],
    ],
    "named_portal_keeps_its_rows": [
        *[BEGIN, make_parse(SELECT, "s"), make_bind("s", "p"), make_execute("p", 1), SYNC],
        *[make_query("DELETE FROM t"), make_close(b"S", "s"), make_execute("p"), SYNC],
        *[make_query("COMMIT"), make_execute("p"), SYNC],
    ],
    "suspended_write_is_complete": [
        *[make_parse("INSERT INTO t VALUES (7), (8) RETURNING 1"), make_bind()],
        *[make_execute("", 1), SYNC],
    ],
    "suspended_portal_counts_the_last_rows": [
        *[BEGIN, make_parse("INSERT INTO t VALUES (7), (8), (9) RETURNING 1"), make_bind()],
        *[make_execute("", 1), make_execute(), make_execute(), SYNC],
        *[make_query(f"DECLARE c CURSOR FOR {SELECT}"), make_parse("FETCH 4 c"), make_bind()],
        *[make_execute("", 3), make_execute(), SYNC],
    ],
    "describe_in_failed_block": [
        *[make_parse(SELECT, "rows"), make_parse("DELETE FROM t", "none"), SYNC, BEGIN],
        *[make_query("SELEC"), make_describe(b"S", "none"), make_describe(b"S", "rows"), SYNC],
    ],
    "portal_in_failed_block": [
        *[BEGIN, make_parse(SELECT), make_bind("", "p"), make_execute("p", 1), SYNC],
        *[make_query("SELEC"), make_parse(SELECT), SYNC, *make_run("ROLLBACK"), SYNC],
    ],
    "names": [
        *[make_parse(SELECT, "s"), make_parse(SELECT, "s"), SYNC, make_bind("absent"), SYNC],
        *[make_bind("s", "p"), make_bind("s", "p"), SYNC, make_describe(b"P", "absent"), SYNC],
        *[make_close(b"S", "absent"), make_close(b"P", "absent"), SYNC],
        *[make_parse(SELECT), SYNC, make_query("SELECT 1"), make_bind(), SYNC],
    ],
    "empty_statement": [
        *[make_parse(""), make_describe(b"S"), make_bind(), make_describe(b"P")],
        *[make_execute(), SYNC, make_query(" ; "), make_parse("SELECT 1; SELECT 2"), SYNC],
    ],
    "parameters_and_formats": [
        *[make_parse("SELECT id FROM t WHERE id = $1", "s"), make_describe(b"S", "s")],
        *[make_bind("s", "", [b"2"], [1]), make_execute(), make_bind("s"), SYNC],
        *[make_bind("s", "", [b"x"]), SYNC, make_bind("s", "", [b"2"], [1, 1]), SYNC],
    ],
    "changed_result_type": [
        *[make_parse("SELECT * FROM t", "s"), SYNC, make_query("ALTER TABLE t ADD note text")],
        *[make_bind("s", "p"), make_execute("p"), SYNC],
    ],
    "copy_ignores_sync": [
        *make_run(COPY),
        SYNC,
        (b"d", b"4"),
        FLUSH,
        (b"d", b"\n"),
        COPY_DONE,
        SYNC,
    ],
    "copy_fails": [make_query(COPY), (b"d", b"4\n"), (b"f", b"no\0"), (b"d", b"5\n"), COPY_DONE],
    "copy_of_bad_data": [*make_run(COPY), (b"d", b"x\n"), COPY_DONE, *make_run(SELECT), SYNC],
    "copy_within_a_query": [make_query(f"{COPY}; {SELECT}; SELECT x"), (b"d", b"4\n"), COPY_DONE],
    "binary_copy_header_shares_a_message": [
        make_query("COPY t TO STDOUT (FORMAT binary)"),
        make_query("COPY (SELECT id FROM t WHERE id < 0) TO STDOUT (FORMAT binary)"),
    ],
    "syntax_error_prevents_an_earlier_commit": [
        make_query("BEGIN; DELETE FROM t; COMMIT; SELEC"),
        make_query("BEGIN; DELETE FROM t; END; SELECT 1 +"),
        make_query("BEGIN; DELETE FROM t WHERE id = 1; COMMIT; SELECT absent"),
    ],
    "syntax_error_prevents_every_statement": [
        make_query(f"{SELECT}; SET app.name = 1; SELEC"),
        make_query("BEGIN; DELETE FROM t; SELECT 1 +"),
        make_query("INSERT INTO t VALUES (1); SELEC"),
        make_query("SELECT 1; INSERT INTO t VALUES (1); SELECT 2"),
        make_query("PREPARE p AS SELECT 1; SELEC"),
        make_query("EXECUTE p"),
        make_query("BEGIN; SAVEPOINT s; DELETE FROM t WHERE id = 1"),
        make_query("SAVEPOINT s; SELEC"),
        make_query("ROLLBACK; SELEC"),
        make_query("SELECT 1; SELEC"),
        make_query(f"ROLLBACK TO s; {SELECT}"),
    ],
    "portal_without_rows_runs_once": [
        *[*make_run("INSERT INTO t VALUES (4)"), make_execute(), SYNC],
        *[*make_run("SET lock_timeout = 1"), make_execute(), SYNC],
        *[*make_run("COPY t TO STDOUT"), make_execute(), SYNC],
        *[*make_run(""), make_execute(), SYNC],
    ],
    "failed_portal_cannot_resume": [
        *[BEGIN, make_parse("INSERT INTO t VALUES (1)"), make_bind("", "p"), SYNC],
        *[make_query("SAVEPOINT s"), make_execute("p"), SYNC],
        *[make_query("ROLLBACK TO s"), make_execute("p"), SYNC],
    ],
    "rollback_releases_the_lock_of_an_older_portal": [
        *[BEGIN, make_query("SET LOCAL lock_timeout = '20s'")],
        *[make_parse("INSERT INTO t VALUES (7), (8) RETURNING 1"), make_bind("", "p"), SYNC],
        *[make_query("SAVEPOINT s"), make_execute("p", 1), SYNC, make_query("ROLLBACK TO s")],
        make_query("INSERT INTO t VALUES (9)"),
    ],
    "failed_cursor_cannot_resume": [
        make_query("BEGIN; DECLARE c CURSOR FOR SELECT 1 / (id - 1) FROM t; SAVEPOINT s"),
        *[make_parse("FETCH c"), make_bind(), make_execute(), SYNC],
        *[make_query("ROLLBACK TO s"), make_parse("FETCH c"), make_bind(), make_execute(), SYNC],
    ],
    "copy_out": [make_parse(f"COPY ({SELECT}) TO STDOUT"), make_bind(), make_execute("", 1), SYNC],
}
RESET = """DROP TABLE IF EXISTS t; CREATE TABLE t (id int PRIMARY KEY);
INSERT INTO t VALUES (1), (2), (3)"""


@contextlib.contextmanager
def connect_raw(server):
    with server.connect() as connection, contextlib.closing(RawClient(connection)) as client:
        connection.execute(RESET)
        yield client


@pytest.mark.parametrize("name", SCRIPTS)
def test_replies_equal_those_of_postgres(cluster, postgres, name):
    replies = []
    for server in (cluster, postgres):
        with connect_raw(server) as client:
            replies.append(client.run_script([*SCRIPTS[name], make_query(SELECT)]))
    assert replies[0] == replies[1]


def test_flush_delivers_replies_and_errors_before_sync(cluster):
    with connect_raw(cluster) as client:
        client.send_messages([make_parse(SELECT), FLUSH])
        assert client.read_reply() == (b"1", b"")
        client.send_messages([make_bind("absent"), FLUSH])
        assert client.read_reply() == (b"E", b"26000")


def test_function_call_fails_without_ending_the_session(cluster):
    with connect_raw(cluster) as client:
        replies = client.run_script([(b"F", struct.pack(">IHHH", 957, 0, 0, 0))])
    assert replies[:2] == [(b"E", b"0A000"), (b"Z", b"I")]


def test_changed_result_type_is_never_sent_without_its_description(cluster):
    with connect_raw(cluster) as client:
        replies = client.run_script(
            [
                *[make_parse("SELECT * FROM t WHERE id = 1", "s"), SYNC],
                make_query("ALTER TABLE t ADD note text"),
                *[make_bind("s"), make_execute(), SYNC],
                *[make_bind("s"), make_describe(b"S", "s"), make_execute(), SYNC],
                *[make_bind("s"), make_describe(b"P"), make_execute(), SYNC],
            ]
        )
    outcomes = [(kind, body[:5]) for kind, body in replies if kind in b"ED"]
    assert outcomes == [(b"E", b"0A000"), (b"E", b"0A000"), (b"D", b"\0\2\0\0\0")]


@pytest.mark.parametrize(
    ("messages", "expected_kinds"),
    [
        ([make_execute()], b"EZ"),
        ([make_describe(b"P"), make_execute()], b"2TDCZ"),
        ([FLUSH, make_describe(b"P"), make_execute()], b"2TDCZ"),
        ([make_execute("absent")], b"2EZ"),
        ([make_bind("s"), make_execute()], b"2EZ"),
        ([], b"2Z"),
    ],
    ids=["execute", "describe", "flush", "other_portal", "second_bind", "sync"],
)
def test_changed_result_type_is_reported_in_place_of_bind_complete(
    cluster, messages, expected_kinds
):
    with connect_raw(cluster) as client:
        client.send_messages([make_parse("SELECT * FROM t WHERE id = 1", "s")])
        client.send_messages([make_query("ALTER TABLE t ADD note text")])
        while client.read_reply()[0] != b"Z":
            pass
        client.send_messages([make_bind("s"), *messages, SYNC])
        kinds = b""
        while not kinds.endswith(b"Z"):
            kinds += client.read_reply()[0]
    assert kinds == expected_kinds


LARGE_WRITE = "INSERT INTO t SELECT generate_series(4, 20000) RETURNING repeat('x', 10000)"


@pytest.mark.parametrize(
    "messages",
    [
        [make_query(COPY), (b"d", b"4\n")],
        [*make_run("DELETE FROM t"), FLUSH],
        [make_query(LARGE_WRITE)],
    ],
)
def test_disconnect_rolls_back_and_releases_the_lock(cluster, messages):
    with cluster.connect() as other:
        with connect_raw(cluster) as client:
            client.send_messages(messages)
            client.read_reply()
            client.socket.shutdown(socket.SHUT_RDWR)
        assert other.execute("DELETE FROM t").rowcount == 3


@pytest.mark.parametrize(
    "messages",
    [
        # The statement computes 200 MB before its first row.
        [make_query(f"SET statement_timeout = 10000; {LARGE_WRITE}")],
        [make_query(f"SET statement_timeout = 1000; {COPY}")],
        [
            make_query("SET idle_in_transaction_session_timeout = 1000"),
            make_query(f"BEGIN; DELETE FROM t; SAVEPOINT s; {COPY}"),
            *[(b"f", b"no\0"), COPY_DONE],
        ],
    ],
)
@pytest.mark.uninstrumented(reason="the statement must send a row within its timeout")
def test_timeout_releases_the_lock_of_a_stalled_client(cluster, messages):
    with cluster.connect() as other, connect_raw(cluster) as client:
        client.send_messages(messages)
        while (reply := client.read_reply())[0] not in b"GD":
            assert reply[0] != b"E", reply
        other.execute("SET lock_timeout = '29s'")
        assert other.execute("DELETE FROM t").rowcount == 3


def test_cancel_ends_only_a_running_statement(cluster):
    with cluster.connect() as client:
        client.cancel()
        assert client.execute("SELECT 1").fetchone() == (1,)
        rows = client.cursor().stream("SELECT * FROM generate_series(1, 1000000000)")
        next(rows)
        client.cancel()
        with pytest.raises(psycopg.errors.QueryCanceled):
            list(rows)


def test_prepared_aggregate_survives_a_change_of_its_access_path(cluster):
    """The lookup path and the general engine hold the sum with different precisions."""
    execution = [make_bind("s"), make_execute(), SYNC]
    with connect_raw(cluster) as client:
        replies = client.run_script(
            [
                make_query("CREATE TABLE bills (id int PRIMARY KEY, payer int, due numeric(9,2))"),
                *[make_parse("SELECT sum(due) FROM bills WHERE payer = 7", "s"), SYNC],
                *[make_query("CREATE INDEX by_payer ON bills (payer)"), *execution],
                *[make_query("DROP INDEX by_payer"), *execution],
            ]
        )
    assert [kind for kind, _ in replies if kind in b"ED"] == [b"D", b"D"]
