"""RESTORE repeats no value that another session takes before or after its commit."""

import uuid

import pytest
from support.compared_sessions import fetch_value
from support.statements import expect_error

# What precedes the transaction, and what precedes RESTORE within it.
DAMAGES = {
    "truncated": ("TRUNCATE t RESTART IDENTITY", "SELECT 1"),
    "dropped": ("SELECT 1", "DROP TABLE t"),
    "recreated": ("SELECT 1", "DROP TABLE t; CREATE TABLE t (id serial PRIMARY KEY, n int)"),
}


@pytest.fixture(params=DAMAGES)
def sessions(cluster, request):
    """The first session has restored `t`, and has not committed."""
    schema = f"test_{uuid.uuid4().hex}"
    options = f"-c search_path={schema}"
    with cluster.connect(options=options) as restorer, cluster.connect(options=options) as other:
        restorer.execute(f"CREATE SCHEMA {schema}; CREATE TABLE t (id serial PRIMARY KEY, n int)")
        restorer.execute("INSERT INTO t (n) SELECT generate_series(1, 100)")
        lsn = fetch_value(restorer, "SELECT fenceline_commit_lsn()")
        damage, first_statement = DAMAGES[request.param]
        restorer.execute(damage)
        restorer.execute(
            f"BEGIN; {first_statement}; RESTORE TABLE t FOR SYSTEM_VERSION AS OF {lsn}"
        )
        yield restorer, other


def take_values(connection, count=5000):
    query = f"SELECT nextval('t_id_seq') FROM generate_series(1, {count})"
    return [row[0] for row in connection.execute(query)]


@pytest.mark.parametrize("step", ["SELECT 1", "ALTER SEQUENCE t_id_seq CACHE 5"])
@pytest.mark.parametrize("ending", ["COMMIT", "ROLLBACK"])
def test_restored_sequence_follows_the_values_of_other_sessions(sessions, step, ending):
    restorer, other = sessions
    restorer.execute(step)
    values = take_values(other)
    restorer.execute(ending)
    assert min(take_values(other)) > max(values)


def test_restored_sequence_follows_a_block_that_another_session_has_reserved(sessions):
    restorer, other = sessions
    block_end = fetch_value(other, "SELECT setval('t_id_seq', nextval('t_id_seq') + 5000)")
    restorer.execute("COMMIT")
    assert min(take_values(other)) > block_end


@pytest.mark.parametrize(
    "calls",
    [
        "setval('t_id_seq', 1)",
        "setval('t_id_seq', 1), nextval('t_id_seq'), setval('t_id_seq', 1), nextval('t_id_seq')",
        "setval('t_id_seq', 2147483647), setval('t_id_seq', 1)",
    ],
    ids=["once", "twice", "after_the_limit"],
)
def test_restored_sequence_follows_the_values_before_a_backward_setval(sessions, calls):
    restorer, other = sessions
    values = take_values(other)
    other.execute(f"SELECT {calls}")
    restorer.execute("COMMIT")
    assert min(take_values(other)) > max(values)


def test_commit_fails_if_both_sessions_have_taken_a_value(sessions):
    restorer, other = sessions
    [value] = take_values(restorer, 1)
    values = take_values(other)
    assert value in values
    with expect_error("40001"):
        restorer.execute("COMMIT")
    assert min(take_values(other)) > max(values)


def test_commit_fails_if_another_session_has_rewound_a_value_that_both_have_taken(sessions):
    restorer, other = sessions
    assert take_values(restorer, 1)[0] in take_values(other)
    other.execute("SELECT setval('t_id_seq', 1)")
    with expect_error("40001"):
        restorer.execute("COMMIT")


def test_transaction_can_use_its_restored_sequence(sessions):
    restorer, other = sessions
    values = take_values(restorer)
    restorer.execute("COMMIT")
    assert min(take_values(other)) > max(values)


def test_cursor_that_precedes_the_commit_cannot_reach_the_restored_values(sessions):
    restorer, other = sessions
    other.execute(
        """BEGIN;
        DECLARE c CURSOR FOR SELECT nextval('t_id_seq') FROM generate_series(1, 20000000);
        FETCH 1 FROM c"""
    )
    restorer.execute("COMMIT")
    with expect_error("40001"):
        other.execute("MOVE ALL IN c")
    other.execute("ROLLBACK")


@pytest.mark.parametrize(
    "replacement",
    [
        "CREATE TABLE t_new (id serial); DROP TABLE t; ALTER TABLE t_new RENAME TO t",
        """TRUNCATE t; ALTER TABLE t ADD n serial; ALTER TABLE t DROP id;
        ALTER TABLE t RENAME n TO id""",
    ],
)
def test_successor_with_another_name_follows_the_values_of_other_sessions(cluster, replacement):
    schema = f"test_{uuid.uuid4().hex}"
    options = f"-c search_path={schema}"
    with cluster.connect(options=options) as restorer, cluster.connect(options=options) as other:
        restorer.execute(f"CREATE SCHEMA {schema}; CREATE TABLE t (id serial)")
        restorer.execute("INSERT INTO t SELECT FROM generate_series(1, 3)")
        lsn = fetch_value(restorer, "SELECT fenceline_commit_lsn()")
        restorer.execute(f"BEGIN; {replacement}; RESTORE TABLE t FOR SYSTEM_VERSION AS OF {lsn}")
        values = take_values(other)
        restorer.execute("COMMIT")
        assert fetch_value(restorer, "INSERT INTO t DEFAULT VALUES RETURNING id") > max(values)


def test_restore_leaves_the_sequence_copy_of_another_table(cluster):
    schema = f"test_{uuid.uuid4().hex}"
    insertion = "INSERT INTO {} (n) VALUES (1) RETURNING id"
    with cluster.connect(options=f"-c search_path={schema}") as writer:

        def format_restore():
            lsn = fetch_value(writer, "SELECT fenceline_commit_lsn()")
            return f"RESTORE TABLE t FOR SYSTEM_VERSION AS OF {lsn}"

        writer.execute(f"CREATE SCHEMA {schema}; CREATE TABLE t (id serial, n int)")
        writer.execute(insertion.format("t"))
        first_restore = format_restore()
        for statement in ("DROP TABLE t", "ALTER TABLE t RENAME TO t_old"):
            writer.execute(statement)
            writer.execute(first_restore)
        position_query = "SELECT last_value, is_called FROM " + fetch_value(
            writer, "SELECT pg_get_serial_sequence('t_old', 'id')"
        )
        position = writer.execute(position_query).fetchone()
        last_id = fetch_value(writer, insertion.format("t"))
        writer.execute(f"BEGIN; DROP TABLE t; {format_restore()}; COMMIT")
        assert fetch_value(writer, insertion.format("t")) > last_id
        assert writer.execute(position_query).fetchone() == position
