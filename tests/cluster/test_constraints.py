"""Constraints in COPY and exchanges. statement_scripts/constraints.sql compares the rest."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from support.statements import copy_in, expect_error

EXCHANGE = "ALTER TABLE bills EXCHANGE PARTITION first WITH TABLE staging"
# A staging table with only the primary key.
PLAIN_STAGING = "CREATE TABLE staging (LIKE bills, PRIMARY KEY (month, id))"
FILL_STAGING = "INSERT INTO staging SELECT 1, n, n, n FROM generate_series(1, 3000) n"


@pytest.fixture
def connection(cluster):
    with cluster.connect() as connection:
        connection.execute(
            """DROP TABLE IF EXISTS bills, staging;
            CREATE TABLE bills (month int, id int, number text, total int CHECK (total >= 0),
                PRIMARY KEY (month, id), UNIQUE (number, month)) PARTITION BY LIST (month);
            ALTER TABLE bills ADD PARTITION first FOR VALUES IN (1),
                              ADD PARTITION second FOR VALUES IN (2)"""
        )
        yield connection


VIOLATIONS = [
    ("1, 0, '0', -1", "23514", "bills_total_check"),
    ("1, 0, '7', 0", "23505", "bills_number_month_key"),
]


@pytest.mark.parametrize(("row", "sqlstate", "constraint"), VIOLATIONS)
def test_exchange_checks_what_the_other_table_does_not_prove(connection, row, sqlstate, constraint):
    connection.execute(f"{PLAIN_STAGING}; {FILL_STAGING}; INSERT INTO staging VALUES ({row})")
    connection.execute("ALTER TABLE staging ADD CHECK (total >= 0) NOT VALID")
    with expect_error(sqlstate) as raised:
        connection.execute(EXCHANGE)
    assert raised.value.diag.table_name == "bills"
    assert raised.value.diag.constraint_name == constraint
    connection.execute(f"DELETE FROM staging WHERE id = 0; {EXCHANGE}")
    with expect_error(sqlstate):
        connection.execute(f"INSERT INTO bills VALUES ({row})")


def test_exchange_checks_the_outgoing_rows(connection):
    connection.execute(f"{PLAIN_STAGING}; ALTER TABLE staging ADD CHECK (id > 5)")
    connection.execute("INSERT INTO bills VALUES (1, 5)")
    with expect_error("23514"):
        connection.execute(EXCHANGE)


def test_exchange_does_not_evaluate_a_shared_constraint(connection):
    connection.execute(
        f"""ALTER TABLE bills ADD CHECK (total < current_setting('app.limit')::int);
        CREATE TABLE staging (LIKE bills INCLUDING ALL);
        SET app.limit = 5000; {FILL_STAGING}; SET app.limit = 0; {EXCHANGE}"""
    )
    assert connection.execute("SELECT count(*) FROM bills").fetchone() == (3000,)


@pytest.mark.parametrize("row_count", [10, 200_000])
@pytest.mark.parametrize(("row", "sqlstate", "constraint"), VIOLATIONS)
def test_copy_checks_every_row(connection, row, sqlstate, constraint, row_count):
    data = "".join(f"{2 - n % 2},{n},{n},{n}\n" for n in range(1, row_count))
    with expect_error(sqlstate) as raised:
        copy_in(connection, "COPY bills FROM STDIN CSV QUOTE ''''", data + row.replace(" ", ""))
    assert raised.value.diag.constraint_name == constraint


@pytest.mark.parametrize(
    "row",
    [
        "(2, 'a', 1)",
        "(2, 'b', 1), (3, NULL, -1)",
        "(2, 'b', NULL) ON CONFLICT (id) DO NOTHING",
        "(1, 'b', -1) ON CONFLICT (id) DO NOTHING",
    ],
)
def test_error_fields_match_postgres(cluster, postgres, row):
    def get_fields(session):
        with pytest.raises(psycopg.IntegrityError) as raised:
            session.execute(
                f"""CREATE TABLE e (id int PRIMARY KEY, u text UNIQUE,
                    n int NOT NULL CHECK (n > 0));
                INSERT INTO e VALUES (1, 'a', 1); INSERT INTO e VALUES {row}"""
            )
        names = ["message_primary", "schema_name", "table_name", "column_name", "constraint_name"]
        names += [] if "CONFLICT" in row else ["message_detail"]
        return [getattr(raised.value.diag, name) for name in names]

    with cluster.connect() as connection, postgres.connect() as reference:
        assert get_fields(connection) == get_fields(reference)


def test_concurrent_writers_insert_each_unique_value_once(cluster, connection):
    def insert_numbers(first_id):
        with cluster.connect() as session:
            for n in range(10):
                with contextlib.suppress(psycopg.errors.UniqueViolation):
                    session.execute(f"INSERT INTO bills VALUES (1, {first_id + n}, '{n}')")

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(insert_numbers, range(0, 400, 100)))
    query = "SELECT count(*), count(DISTINCT number) FROM bills"
    assert connection.execute(query).fetchone() == (10, 10)


def test_new_primary_key_rewrites_every_partition(cluster, connection):
    connection.execute(
        """INSERT INTO bills SELECT 1 + n % 2, n, n, 3000 - n FROM generate_series(1, 3000) n;
        ALTER TABLE bills DROP CONSTRAINT bills_pkey, ADD PRIMARY KEY (total, month)"""
    )
    with cluster.connect_after(connection) as replica:
        for condition in ("total = 2993", "number = '7'"):
            assert replica.execute(f"SELECT id FROM bills WHERE {condition}").fetchall() == [(7,)]


@pytest.mark.parametrize(
    "sql",
    [
        "ALTER TABLE bills ADD UNIQUE (number)",
        "ALTER TABLE bills ADD UNIQUE NULLS NOT DISTINCT (month, total)",
        "ALTER TABLE bills ADD UNIQUE (month, total) DEFERRABLE",
        "ALTER TABLE bills ADD CHECK (id > 0) NOT ENFORCED",
        "ALTER TABLE bills ADD NOT NULL total NOT VALID",
        "CREATE UNIQUE INDEX CONCURRENTLY ON bills (month, total)",
    ],
)
def test_refuses_what_it_cannot_enforce(connection, sql):
    with expect_error("0A000"):
        connection.execute(sql)


def test_restored_partition_must_satisfy_newer_constraints(connection):
    connection.execute("INSERT INTO bills VALUES (1, 1, 'a', 5), (1, 2, 'b', 5)")
    (lsn,) = connection.execute("SELECT fenceline_commit_lsn()").fetchone()
    for constraint, sqlstate in [
        ("CHECK (total > 5)", "23514"),
        ("UNIQUE (total, month)", "23505"),
    ]:
        with expect_error(sqlstate):
            connection.execute(
                f"""TRUNCATE bills; ALTER TABLE bills ADD {constraint};
                RESTORE TABLE bills PARTITION first FOR SYSTEM_VERSION AS OF {lsn}"""
            )
