"""Foreign keys in bulk changes and restores. statement_scripts/foreign_keys.sql has the rest."""

import psycopg
import pytest
from support.statements import copy_in, expect_error

EXCHANGE = "ALTER TABLE {} EXCHANGE PARTITION first WITH TABLE staging"
REFERENCE = "FOREIGN KEY (month, bill) REFERENCES bills"


@pytest.fixture
def connection(cluster):
    with cluster.connect() as connection:
        partitions = "ADD PARTITION first FOR VALUES IN (1), ADD PARTITION second FOR VALUES IN (2)"
        connection.execute(
            f"""DROP TABLE IF EXISTS bills, lines, staging;
            CREATE TABLE bills (month int, id int, PRIMARY KEY (month, id))
                PARTITION BY LIST (month);
            CREATE TABLE lines (month int, bill int, CONSTRAINT bill {REFERENCE} ON DELETE CASCADE)
                PARTITION BY LIST (month);
            ALTER TABLE bills {partitions}; ALTER TABLE lines {partitions};
            INSERT INTO bills VALUES (1, 0), (2, 0); INSERT INTO lines VALUES (1, 0)"""
        )
        yield connection


def make_restore(connection, table):
    (lsn,) = connection.execute("SELECT fenceline_commit_lsn()").fetchone()
    return f"RESTORE TABLE {table} FOR SYSTEM_VERSION AS OF {lsn}"


def test_statement_checks_keys_that_it_has_spilled(connection):
    row_count = 60_000
    connection.execute(f"INSERT INTO bills SELECT 2, generate_series(1, {row_count})")
    data = "".join(f"2\t{bill}\n" for bill in range(row_count))
    for rows in ("1\t7\n" + data, data + "1\t7\n"):
        with expect_error("23503") as raised:
            copy_in(connection, "COPY lines FROM STDIN", rows)
        assert raised.value.diag.message_detail.startswith("Key (month, bill)=(1, 7) is not")
    copy_in(connection, "COPY lines FROM STDIN", data)
    connection.execute("DELETE FROM bills WHERE id <> 9")
    assert connection.execute("TABLE lines").fetchall() == [(2, 9)]


@pytest.mark.parametrize(
    "row_count",
    [250_000, pytest.param(4_000_000, marks=pytest.mark.uninstrumented("two merge passes"))],
)
def test_spilled_keys_are_checked_in_key_order(connection, row_count):
    """In any other order, each chunk of keys would read the whole referenced table."""
    connection.execute("INSERT INTO bills SELECT 2, generate_series(1, 100000)")
    connection.execute(
        f"""CREATE TABLE staging (id bigint PRIMARY KEY, month int, bill int);
        INSERT INTO staging SELECT n, 2, n * 7919 % 100000
        FROM generate_series(1::bigint, {row_count}) n;
        INSERT INTO staging VALUES (0, 3, 0), ({row_count} + 1, 1, 7)"""
    )
    add_key = f"ALTER TABLE staging ADD {REFERENCE}"
    for key in ("(1, 7)", "(3, 0)"):
        with expect_error("23503") as raised:
            connection.execute(add_key)
        assert key in raised.value.diag.message_detail
        connection.execute(f"DELETE FROM staging WHERE (month, bill) = {key}")
    connection.execute(add_key)


@pytest.mark.parametrize(
    "action",
    ["DROP PARTITION {}", "TRUNCATE PARTITION {}", "EXCHANGE PARTITION {} WITH TABLE staging"],
)
def test_partition_with_referenced_rows_stays(connection, action):
    connection.execute("CREATE TABLE staging (LIKE bills INCLUDING ALL)")
    with expect_error("23503"):
        connection.execute(f"ALTER TABLE bills {action.format('first')}")
    connection.execute(f"ALTER TABLE bills {action.format('second')}")
    assert connection.execute("TABLE bills").fetchall() == [(1, 0)]


def test_exchange_may_replace_referenced_rows_with_the_same_keys(connection):
    connection.execute("CREATE TABLE staging (LIKE bills INCLUDING ALL)")
    connection.execute(f"INSERT INTO staging VALUES (1, 0), (1, 1); {EXCHANGE.format('bills')}")
    assert connection.execute("INSERT INTO lines VALUES (1, 1)").rowcount == 1


@pytest.mark.parametrize("attribute", ["NOT VALID", "NOT ENFORCED"])
def test_exchange_checks_rows_that_no_key_proves(connection, attribute):
    connection.execute("CREATE TABLE staging (LIKE lines); INSERT INTO staging VALUES (1, 7)")
    connection.execute(f"ALTER TABLE staging ADD {REFERENCE} {attribute}")
    with expect_error("23503"):
        connection.execute(EXCHANGE.format("lines"))
    connection.execute(f"INSERT INTO bills VALUES (1, 7); {EXCHANGE.format('lines')}")


def test_exchange_does_not_evade_a_deferred_check(connection):
    connection.execute(f"CREATE TABLE staging (LIKE lines, {REFERENCE} INITIALLY DEFERRED)")
    connection.execute("INSERT INTO bills VALUES (1, 7); INSERT INTO staging VALUES (1, 7)")
    for change in ("DELETE FROM bills WHERE id = 7", "INSERT INTO staging VALUES (1, 8)"):
        with expect_error("23503"):
            connection.execute(f"{change}; {EXCHANGE.format('lines')}")


@pytest.mark.parametrize("part", ["", "PARTITION first"])
def test_restore_keeps_the_key_true_on_both_sides(connection, part):
    restore_bills = make_restore(connection, f"bills {part}")
    connection.execute("INSERT INTO bills VALUES (1, 7); INSERT INTO lines VALUES (1, 7)")
    restore_lines = make_restore(connection, f"lines {part}")
    restore_both = f"{make_restore(connection, 'bills')}; {restore_lines}"
    with expect_error("23503"):
        connection.execute(restore_bills)
    connection.execute("DELETE FROM bills")
    with expect_error("23503"):
        connection.execute(restore_lines)
    connection.execute(restore_both)
    with expect_error("23503"):
        connection.execute("INSERT INTO lines VALUES (1, 8)")


def test_restore_keeps_the_columns_of_a_key(connection):
    restores = [make_restore(connection, table) for table in ("bills", "lines")]
    connection.execute(
        """ALTER TABLE bills ADD code int, ADD UNIQUE (month, code);
        ALTER TABLE lines ADD code int,
            ADD FOREIGN KEY (month, code) REFERENCES bills (month, code)"""
    )
    for restore in restores:
        with expect_error("2BP01"):
            connection.execute(restore)


def test_dropped_table_is_restored_without_its_keys(connection):
    restore = make_restore(connection, "lines")
    connection.execute("DROP TABLE lines, bills")
    notices = []
    connection.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    connection.execute(restore)
    assert notices == ['foreign key "bill" is not restored']
    assert connection.execute("TABLE lines").fetchall() == [(1, 0)]


def test_checks_and_actions_need_no_privilege_and_reveal_no_key(cluster, connection):
    connection.execute(
        """CREATE USER clerk PASSWORD 'secret'; CREATE SCHEMA AUTHORIZATION clerk;
        GRANT INSERT ON lines TO clerk; GRANT UPDATE, DELETE ON bills TO clerk"""
    )
    with cluster.connect(user="clerk", password="secret") as clerk:
        with expect_error("42501"):
            clerk.execute(f"CREATE TABLE own (month int, bill int, {REFERENCE})")
        clerk.execute("INSERT INTO lines VALUES (2, 0)")
        with expect_error("23503") as raised:
            clerk.execute("UPDATE bills SET id = 1")
        assert raised.value.diag.message_detail == 'Key is still referenced from table "lines".'
        clerk.execute("DELETE FROM bills")
    assert connection.execute("TABLE lines").fetchall() == []


@pytest.mark.parametrize(
    "columns",
    [
        "a numeric(5,1) PRIMARY KEY, b numeric(5,2) REFERENCES t",
        "a numeric(5,1) PRIMARY KEY, b int REFERENCES t",
        "a char(3) PRIMARY KEY, b char(4) REFERENCES t",
        "a timestamp PRIMARY KEY, b date REFERENCES t",
        "a int PRIMARY KEY, b int REFERENCES t ON DELETE SET NULL (b)",
    ],
)
def test_unsupported_key_is_refused(cluster, columns):
    with cluster.connect() as connection, expect_error("0A000"):
        connection.execute(f"CREATE TABLE t ({columns})")


def test_cycle_of_update_actions_ends(cluster):
    with cluster.connect() as connection, expect_error("54001"):
        connection.execute(
            """CREATE TABLE t (id int PRIMARY KEY REFERENCES t ON UPDATE CASCADE);
            INSERT INTO t VALUES (1), (2); UPDATE t SET id = 3 - id"""
        )


@pytest.mark.parametrize(
    "sql",
    [
        "INSERT INTO c VALUES (7, 2, 3)",
        *(f"DELETE FROM p WHERE id = {key}" for key in (1, 2, 3)),
        "ALTER TABLE p ADD FOREIGN KEY (id) REFERENCES c",
    ],
)
def test_error_fields_match_postgres(cluster, postgres, sql):
    def fetch_fields(server):
        with server.connect() as session, pytest.raises(psycopg.IntegrityError) as raised:
            session.execute(
                f"""CREATE TABLE p (id int PRIMARY KEY); INSERT INTO p VALUES (1), (2), (3);
                CREATE TABLE c (a int PRIMARY KEY REFERENCES p,
                    b int REFERENCES p ON DELETE RESTRICT,
                    d int CHECK (d IS NOT NULL) REFERENCES p ON DELETE SET NULL);
                INSERT INTO c VALUES (1, 2, 3); {sql}"""
            )
        names = "sqlstate message_primary message_detail schema_name table_name constraint_name"
        return [getattr(raised.value.diag, name) for name in names.split()]

    assert fetch_fields(cluster) == fetch_fields(postgres)
