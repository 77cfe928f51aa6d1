"""Each row of an upsert sees the keys that its earlier rows have changed, as in PostgreSQL."""

import itertools

import psycopg
import pytest

# The columns of `t` besides `id` and `v`, and the target of ON CONFLICT.
KEYS = {
    "primary": ("PRIMARY KEY (id)", "(id)"),
    "unique": ("UNIQUE (id)", "(id)"),
    "beside_primary": ("n serial PRIMARY KEY, CONSTRAINT k UNIQUE (id)", "ON CONSTRAINT k"),
    "composite": ("note text DEFAULT 'a', PRIMARY KEY (note, id)", "(id, note)"),
    "generated": ("twice int GENERATED ALWAYS AS (2 * id) STORED UNIQUE", "(twice)"),
}
ACTIONS = [
    "id = 3",
    "id = t.id + 2, v = excluded.v",
    "id = CASE WHEN excluded.v = 1 THEN t.id ELSE t.id + 2 END",
    "id = t.id + 2 WHERE excluded.v > 1",
    "id = excluded.id, v = excluded.v",
    "id = NULL",
]
PROPOSED_IDS = [ids for count in (2, 3) for ids in itertools.product((1, 2, 3), repeat=count)]


def run_statements(connection, *statements):
    """Returns the rows of each statement, or the SQLSTATE of the first error. Changes nothing."""
    try:
        with connection.transaction(force_rollback=True):
            cursors = [connection.execute(sql) for sql in statements]
            return [cursor.fetchall() if cursor.description else [] for cursor in cursors]
    except psycopg.Error as error:
        return error.sqlstate


@pytest.fixture
def connections(cluster, postgres):
    with cluster.connect() as actual, postgres.connect() as expected:
        for connection in (actual, expected):
            connection.execute("DROP TABLE IF EXISTS children, t; DROP SEQUENCE IF EXISTS s")
        yield actual, expected


@pytest.mark.parametrize("key", KEYS)
def test_later_rows_see_a_changed_key(connections, key):
    columns, target = KEYS[key]
    for connection in connections:
        connection.execute(f"CREATE TABLE t (id int, v int, {columns})")
        connection.execute("INSERT INTO t (id, v) VALUES (1, 10), (2, 20)")
    for action, ids in itertools.product(ACTIONS, PROPOSED_IDS):
        rows = ", ".join(f"({row_id}, {number})" for number, row_id in enumerate(ids, start=1))
        sql = f"INSERT INTO t (id, v) VALUES {rows} ON CONFLICT {target} DO UPDATE SET {action}"
        if sum(ids) % 2:
            sql += " RETURNING old.id, old.v, id, v"
        actual, expected = (
            run_statements(connection, sql, "SELECT id, v FROM t ORDER BY id, v")
            for connection in connections
        )
        # PostgreSQL reports a duplicate or a NULL before the repetition of a later row.
        assert actual == expected or (actual == "21000" and expected in ("23505", "23502")), sql


@pytest.mark.parametrize(
    "script",
    [
        """INSERT INTO t SELECT n % 3000, n FROM generate_series(0, 5999) n
            ON CONFLICT (id) DO UPDATE SET id = -1 - t.id""",
        """CREATE SEQUENCE s START 9000; INSERT INTO t VALUES (1, 1), (1, 2), (7000, 3)
            ON CONFLICT (id) DO UPDATE SET id = nextval('s'); SELECT nextval('s')""",
        """CREATE TABLE children (id int REFERENCES t ON UPDATE CASCADE);
            INSERT INTO children VALUES (1);
            INSERT INTO t VALUES (1, 1), (1, 2) ON CONFLICT (id) DO UPDATE SET id = -1;
            TABLE children""",
    ],
    ids=["many_rows", "sequence", "cascade"],
)
def test_former_key_is_inserted_again(connections, script):
    setup = """CREATE TABLE t (id int PRIMARY KEY, v int);
        INSERT INTO t SELECT n, 0 FROM generate_series(0, 2999) n"""
    statements = f"{setup}; {script}; TABLE t ORDER BY id".split(";")
    actual, expected = (run_statements(connection, *statements) for connection in connections)
    assert isinstance(expected, list)
    assert actual == expected
