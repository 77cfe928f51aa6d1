"""Column types in storage, transfer and history. statement_scripts compares their semantics."""

import uuid

import pytest
from psycopg import pq
from support.programs import run_reference_program
from support.statements import copy_in, copy_out, expect_error
from support.transfer import run_transfer_command

SCHEMA = """
    CREATE TYPE state AS ENUM ('open', ' =a', '', 'closed');
    CREATE DOMAIN amount AS numeric(8,2) CHECK (VALUE >= 0);
    CREATE TABLE t (code char(3) PRIMARY KEY, s state, a amount, n numeric, d jsonb, j json,
        span interval, at time, address inet, tags text[], days date[], states state[],
        twice numeric GENERATED ALWAYS AS (2 * a) STORED);
    INSERT INTO t VALUES
        (' é', ' =a', 999999.99, -1e-30, '{"b": [1.10, "\\n"], "a": null}', ' [1 ]',
         '-178000000 years +1 us', '24:00', '::1/7', '{"a,b",NULL,""}', '{infinity}', '{"",NULL}'),
        ('', '', 0, 0.500, '""', 'null', '1 mon -1 day', '0:00', '0.0.0.0/0', '{}', '{}', '{}');
    INSERT INTO t VALUES ('EUR')"""
LOOKUP = "SELECT * FROM t WHERE code = ' é'"


def create_schema(connection):
    schema = f"s{uuid.uuid4().hex}"
    connection.execute(f"CREATE SCHEMA {schema}; SET search_path = {schema}; {SCHEMA}")
    return schema


@pytest.fixture
def connection(cluster):
    with cluster.connect() as connection:
        connection.schema = create_schema(connection)
        yield connection


def read_rows(connection, table="t"):
    return copy_out(connection, f"COPY (SELECT * FROM {table} ORDER BY code) TO STDOUT")


def fetch_lsn(connection):
    return connection.execute("SELECT fenceline_commit_lsn()").fetchone()[0]


def is_lookup(connection, sql):
    return connection.execute(f"EXPLAIN {sql}").fetchone()[0] != "General path"


@pytest.mark.parametrize("result_format", pq.Format)
def test_both_paths_send_the_bytes_of_postgres(cluster, postgres, connection, result_format):
    def fetch_fields(session):
        result = session.pgconn.exec_params(LOOKUP.encode(), [], result_format=result_format)
        # The binary format of an array has the OID of its elements.
        return [result.get_value(0, index) for index in range(result.nfields) if index != 11]

    with postgres.connect() as reference, cluster.connect_after(connection) as replica:
        create_schema(reference)
        replica.execute(f"SET search_path = {connection.schema}")
        assert is_lookup(replica, LOOKUP)
        assert fetch_fields(replica) == fetch_fields(reference) != []
        replica.execute("SET fenceline.enable_lookups = off")
        assert fetch_fields(replica) == fetch_fields(reference)


@pytest.mark.parametrize("value_format", pq.Format)
def test_results_are_valid_parameters(connection, value_format):
    expected = read_rows(connection)
    row = connection.pgconn.exec_params(LOOKUP.encode(), [], result_format=value_format)
    connection.execute("DELETE FROM t WHERE code = ' é'")
    indexes = range(row.nfields - 1)
    connection.pgconn.exec_params(
        f"INSERT INTO t VALUES ({', '.join(f'${index + 1}' for index in indexes)})".encode(),
        [row.get_value(0, index) for index in indexes],
        [row.ftype(index) for index in indexes],
        [value_format] * len(indexes),
    )
    assert read_rows(connection) == expected


def test_declared_enum_parameter_is_not_read_as_another_type(connection):
    (oid,) = connection.execute("SELECT 'state'::regtype::oid").fetchone()
    result = connection.pgconn.exec_params(b"SELECT $1 + 1", [b"open"], [oid], [pq.Format.BINARY])
    assert result.error_field(pq.DiagnosticField.SQLSTATE) == b"0A000"


@pytest.mark.parametrize("copy_format", ["text", "csv", "binary"])
def test_copy_round_trips(connection, copy_format):
    connection.execute("CREATE TABLE u (LIKE t INCLUDING ALL)")
    data = copy_out(connection, f"COPY t TO STDOUT (FORMAT {copy_format})")
    copy_in(connection, f"COPY u FROM STDIN (FORMAT {copy_format})", data)
    assert read_rows(connection, "u") == read_rows(connection)


@pytest.mark.parametrize(
    ("column", "sqlstate"),
    [("s", "22P02"), ("a", "23514"), ("address", "22P02"), ("twice", "42P10")],
)
def test_copy_checks_values(connection, column, sqlstate):
    with expect_error(sqlstate):
        copy_in(connection, f"COPY t (code, {column}) FROM STDIN", "new\t-1")


@pytest.mark.uninstrumented("the values need 256 MiB")
def test_copy_limits_the_expansion_of_values(connection):
    with expect_error("54000"):
        copy_in(connection, "COPY t (n) FROM STDIN", "1e131000\n" * 100_000)


@pytest.mark.parametrize("file_name", ["t.csv", "t.parquet"])
def test_export_round_trips(cluster, connection, tmp_path, file_name):
    connection.execute("CREATE TABLE u (LIKE t INCLUDING ALL)")
    for command, table in (("export", "t"), ("import", "u")):
        arguments = (command, "--table", f"{connection.schema}.{table}", file_name)
        result = run_transfer_command(cluster.get_dsn(), tmp_path, *arguments)
        assert result.returncode == 0, result.stderr
    assert read_rows(connection, "u") == read_rows(connection)


def test_dump_restores_into_both_systems(cluster, postgres, connection):
    connection.execute(
        """CREATE DOMAIN active AS state NOT NULL DEFAULT 'open' CHECK (VALUE < 'closed');
        ALTER TABLE t ADD kept active; COMMENT ON TYPE state IS 'A state';
        CREATE TABLE p (LIKE t INCLUDING ALL) PARTITION BY LIST (code);
        ALTER TABLE p ATTACH PARTITION t DEFAULT"""
    )
    options = ("--no-owner", "--schema", connection.schema)
    dump = run_reference_program("pg_dump", *options, cluster.get_dsn())
    insert = f"INSERT INTO {connection.schema}.p (code, a) VALUES ('new', 1);"
    connection.execute(insert)
    expected = read_rows(connection)
    connection.execute(f"DROP SCHEMA {connection.schema} CASCADE")
    for server, dsn in ((cluster, cluster.get_dsn()), (postgres, postgres.dsn)):
        run_reference_program("psql", "-X", "-v", "ON_ERROR_STOP=1", dsn, script=dump + insert)
        with server.connect() as restored:
            assert read_rows(restored, f"{connection.schema}.t") == expected
            with expect_error("23514"):
                restored.execute(f"UPDATE {connection.schema}.p SET kept = 'closed'")


def test_index_serves_equality(connection):
    connection.execute("CREATE INDEX ON t (s); CREATE INDEX ON t (address); CREATE INDEX ON t (at)")
    for condition in ("s = ' =a'", "address = '0::1/7'", "at = '24:00'"):
        sql = f"SELECT code FROM t WHERE {condition}"
        assert is_lookup(connection, sql)
        assert connection.execute(sql).fetchall() == [(" é ",)]


def test_refuses_what_it_cannot_give_exactly(connection):
    for sql in [
        *(f"CREATE INDEX ON t ({column})" for column in ("n", "d", "j", "span", "tags")),
        *(
            f"CREATE TABLE u (LIKE t) PARTITION BY RANGE ({column})"
            for column in ("code", "s", "address")
        ),
        "CREATE TABLE u (c bpchar PRIMARY KEY)",
        "CREATE TABLE u (c amount[])",
        "ALTER TABLE t ALTER code TYPE numeric USING 1",
        "ALTER TABLE t ALTER n TYPE int, ALTER d TYPE int USING n",
        "ALTER TABLE t ADD v int GENERATED ALWAYS AS (1)",
        "ALTER TYPE state RENAME VALUE 'open' TO 'new'",
        "ALTER DOMAIN amount SET NOT NULL",
        "CREATE TYPE pair AS (a int, b int)",
    ]:
        with expect_error("0A000"):
            connection.execute(sql)


@pytest.mark.parametrize(
    "change",
    [
        "ALTER TABLE t ALTER span TYPE text, ALTER n TYPE int",
        "DELETE FROM t; ALTER TYPE state RENAME TO phase; ALTER DOMAIN amount RENAME TO price",
        "DROP TABLE t; DROP TYPE state; CREATE TYPE state AS ENUM ('closed', '', ' =a', 'open')",
    ],
)
def test_restored_table_has_the_current_types(connection, change):
    expected, past = read_rows(connection), f"t FOR SYSTEM_VERSION AS OF {fetch_lsn(connection)}"
    connection.execute(change)
    type_name = "phase" if "phase" in change else "state"
    connection.execute(f"ALTER TYPE {type_name} ADD VALUE 'new'")
    assert read_rows(connection, past) == expected
    connection.execute(f"RESTORE TABLE {past}")
    assert read_rows(connection) == expected
    assert connection.execute(f"UPDATE t SET s = 'new'::{type_name}").rowcount == 3


def test_restore_needs_the_dropped_type(connection):
    lsn = fetch_lsn(connection)
    connection.execute("DROP TYPE state CASCADE")
    with expect_error("42704"):
        connection.execute(f"RESTORE TABLE t FOR SYSTEM_VERSION AS OF {lsn}")


def test_type_change_waits_for_an_uncommitted_column(cluster, connection):
    with cluster.connect() as other, connection.transaction():
        connection.execute("CREATE TABLE u (s state)")
        with expect_error("55P03"):
            other.execute(
                f"SET lock_timeout = 20; ALTER TYPE {connection.schema}.state ADD VALUE 'a'"
            )


PARTITIONED = """
    CREATE TABLE p (k int, s state, name varchar(4), total numeric(6,2)) PARTITION BY RANGE (k);
    ALTER TABLE p ADD PARTITION low FOR VALUES FROM (0) TO (10), ADD PARTITION rest DEFAULT;
    INSERT INTO p SELECT n, 'open', n, n FROM generate_series(1, 3000) n"""


def test_widening_keeps_the_blocks_and_their_history(connection):
    connection.execute(f"{PARTITIONED}; ALTER TABLE p ADD filler text DEFAULT md5('')")
    restore = f"RESTORE TABLE p PARTITION rest FOR SYSTEM_VERSION AS OF {fetch_lsn(connection)}"
    # A rewrite would store `filler`.
    size = connection.execute("SELECT pg_table_size('p')").fetchone()
    connection.execute(
        """ALTER TABLE p ALTER name TYPE text,
            ALTER total TYPE numeric(18,2) USING total::numeric(18,2);
        ALTER TYPE state ADD VALUE 'new'"""
    )
    assert connection.execute("SELECT pg_table_size('p')").fetchone() == size
    connection.execute(f"TRUNCATE p; {restore}")
    assert connection.execute("SELECT count(*), max(total) FROM p").fetchone() == (2991, 3000)
    for change in ("ALTER total TYPE int", "ADD g int GENERATED ALWAYS AS (k) STORED"):
        with expect_error("42804"):
            connection.execute(f"ALTER TABLE p {change}; {restore}")


def test_restored_partition_has_the_converted_default_of_a_later_column(connection):
    connection.execute(PARTITIONED)
    restore = f"RESTORE TABLE p PARTITION low FOR SYSTEM_VERSION AS OF {fetch_lsn(connection)}"
    connection.execute("ALTER TABLE p ADD later int DEFAULT 5; ALTER TABLE p ALTER later TYPE text")
    connection.execute(restore)
    assert connection.execute("SELECT DISTINCT later FROM p").fetchall() == [("5",)]


def test_installed_rows_respect_the_default_partition(connection):
    connection.execute(f"{PARTITIONED}; CREATE TABLE u (LIKE p); INSERT INTO u VALUES (NULL), (9)")
    past = f"FOR SYSTEM_VERSION AS OF {fetch_lsn(connection)}"
    exchange = "ALTER TABLE p EXCHANGE PARTITION rest WITH TABLE u"
    for sql in [
        exchange,
        f"""ALTER TABLE p DROP PARTITION low; INSERT INTO p VALUES (5);
        RESTORE TABLE p PARTITION low {past}""",
        f"""TRUNCATE p; ALTER TABLE p ADD PARTITION high FOR VALUES FROM (3000) TO (4000);
        RESTORE TABLE p PARTITION rest {past}""",
    ]:
        with expect_error("23514"):
            connection.execute(sql)
    connection.execute(f"UPDATE u SET k = k + 1; {exchange}")
    assert connection.execute("SELECT count(*) FROM p").fetchone() == (11,)
    connection.execute(f"ALTER TABLE p DROP PARTITION rest; RESTORE TABLE p {past}")
    assert connection.execute("SELECT name FROM p WHERE k = 77").fetchall() == [("77",)]


@pytest.mark.parametrize(
    "change", ["ALTER twice DROP EXPRESSION", "ALTER s TYPE text", "ALTER n TYPE amount"]
)
def test_exchange_requires_the_same_declarations(connection, change):
    connection.execute(
        """ALTER TABLE t ALTER n TYPE numeric(8,2);
        CREATE TABLE p (LIKE t INCLUDING ALL) PARTITION BY LIST (code);
        ALTER TABLE p ADD PARTITION rest DEFAULT"""
    )
    exchange = "ALTER TABLE p EXCHANGE PARTITION rest WITH TABLE t"
    with expect_error("42804"):
        connection.execute(f"ALTER TABLE p {change}; {exchange}")
    connection.execute(exchange)
