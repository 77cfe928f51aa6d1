"""Expected failures. The fix of each bug moves its test to the file of its subject."""

import struct

import psycopg
import pytest

pytestmark = [pytest.mark.emulator, pytest.mark.uninstrumented("reproduces open bugs")]
RECURSION = "WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r)"


def expect_failure(reason, exception=AssertionError):
    return pytest.mark.xfail(reason=reason, raises=exception, strict=True)


def fetch_value(connection, query):
    return connection.execute(query).fetchone()[0]


@expect_failure("F218: a join reads its whole input", psycopg.errors.QueryCanceled)
@pytest.mark.parametrize(
    "query",
    [
        "SELECT bool_and(EXISTS (SELECT FROM r WHERE n > id)) FROM generate_series(1, 2) id",
        """, s AS (SELECT n FROM r JOIN generate_series(1, 2) id ON id <= n)
        SELECT EXISTS (SELECT FROM s) AND EXISTS (SELECT FROM s WHERE n = 3)""",
    ],
)
def test_unbounded_recursion_ends_with_its_answer(cluster, query):
    with cluster.connect(options="-c statement_timeout=2s") as connection:
        assert fetch_value(connection, f"{RECURSION} {query}") is True


@expect_failure("H202: the size of a binary value does not exclude the former type")
def test_statement_that_is_described_again_accepts_a_type_of_the_same_size(cluster):
    with cluster.connect() as connection:
        connection.execute("CREATE TABLE payments (amount integer)")
        client = connection.pgconn
        client.prepare(b"insertion", b"INSERT INTO payments VALUES ($1)")
        connection.execute("ALTER TABLE payments ALTER amount TYPE real")
        value_format = {23: "!i", 700: "!f"}[client.describe_prepared(b"insertion").param_type(0)]
        result = client.exec_prepared(b"insertion", [struct.pack(value_format, 5)], [1])
        assert result.error_message == b""


def run_script(system, script):
    """Returns the rows of the last statement, or the SQLSTATE of the first error."""
    with system.connect(autocommit=False) as connection:
        try:
            return [connection.execute(statement) for statement in script.split(";")][-1].fetchall()
        except psycopg.Error as error:
            return error.sqlstate
        finally:
            connection.rollback()


DIFFERENT_SCRIPTS = {
    "P906": """CREATE SEQUENCE s; CREATE TABLE t (id int PRIMARY KEY, number bigint);
        INSERT INTO t VALUES (2); INSERT INTO t VALUES (1), (2) ON CONFLICT (id)
        DO UPDATE SET number = (SELECT nextval('s') + excluded.id); SELECT currval('s')""",
    "P352": """CREATE TABLE parents (id bigint PRIMARY KEY);
        CREATE TABLE children (id int CONSTRAINT parent REFERENCES parents DEFERRABLE);
        SET CONSTRAINTS parent DEFERRED; ALTER TABLE children ALTER id TYPE bigint;
        INSERT INTO children VALUES (1) RETURNING id""",
    "Z803": """CREATE SEQUENCE s; CREATE TABLE t AS SELECT 1 AS id;
        VALUES ((SELECT nextval('s') FROM t)), ((SELECT nextval('s') FROM t))""",
    "Z501": """CREATE TABLE documents (body jsonb); INSERT INTO documents VALUES ('[1]'), ('{}');
        SELECT count(*) FROM documents CROSS JOIN jsonb_array_elements_text(body) e
        RIGHT JOIN generate_series(1, 2) n ON n::text = e WHERE jsonb_typeof(body) = 'array'""",
    "P602": """CREATE DOMAIN amount AS int CONSTRAINT required NOT NULL;
        SELECT count(*) FROM information_schema.check_constraints
        WHERE constraint_name = 'required'""",
    "G103": """DECLARE c CURSOR FOR SELECT pg_try_advisory_xact_lock(n)
        FROM generate_series(1, 5) n; FETCH 1 FROM c;
        SELECT count(*) FROM pg_locks WHERE locktype = 'advisory'""",
    "G201": """CREATE SEQUENCE s; SELECT array_agg((SELECT v FROM
        (SELECT nextval('s') v FROM generate_series(0, n)) q LIMIT 1)) FROM generate_series(1, 2) n
        """,
}


@pytest.mark.parametrize(
    "bug_id", [pytest.param(name, marks=expect_failure(name)) for name in DIFFERENT_SCRIPTS]
)
def test_script_has_the_outcome_of_postgresql(cluster, postgres, bug_id):
    script = DIFFERENT_SCRIPTS[bug_id]
    assert run_script(cluster, script) == run_script(postgres, script)
