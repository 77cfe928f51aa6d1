"""After a migration, no value is converted to the type that its column had before."""

import contextlib
import uuid

import psycopg
import pytest
from psycopg.pq import DiagnosticField
from support.statements import expect_error
from support.transaction_waits import count_transaction_waits
from support.waiting import wait_until

INT4_OID, INT8_OID, DATE_OID = 23, 20, 1082
INSERT = b"INSERT INTO payments (paid) VALUES ($1)"
TIME = b"2026-01-31 14:30:00"
MIGRATION = "ALTER TABLE payments DROP paid, DROP amount, ADD paid timestamp, ADD amount float8"


@pytest.fixture
def migrator(cluster):
    with contextlib.closing(cluster.connect()) as connection:
        connection.execute("DROP TABLE IF EXISTS payments")
        connection.execute("CREATE TABLE payments (id int, paid date, amount bigint)")
        yield connection


@pytest.fixture
def client(cluster, migrator):
    with contextlib.closing(cluster.connect()) as connection:
        yield connection


def get_sqlstate(result):
    return result.error_field(DiagnosticField.SQLSTATE)


def describe_statement(client, sql, types=None):
    client.pgconn.prepare(b"", sql, types)
    return client.pgconn.describe_prepared(b"")


def fetch_column(connection, name):
    return [row[0] for row in connection.execute(f"SELECT {name}::text FROM payments ORDER BY 1")]


def test_text_that_only_the_new_type_accepts_is_stored(client, migrator):
    for amount in ("19", "19.5"):
        client.execute("INSERT INTO payments (amount) VALUES (%s)", [amount], prepare=True)
        assert fetch_column(migrator, "amount") == [amount]
        migrator.execute(f"TRUNCATE payments; {MIGRATION}")


def test_declared_type_that_repeats_a_description_is_inferred_again(client, migrator):
    assert describe_statement(client, INSERT).param_type(0) == DATE_OID
    migrator.execute(MIGRATION)
    describe_statement(client, INSERT)
    times = ["2026-01-31 14:30:00", "2026-02-01 14:30:00"]
    for time in times:
        client.pgconn.exec_params(INSERT, [time.encode()], [DATE_OID])
    result = client.pgconn.exec_params(INSERT, [bytes(4)], [DATE_OID], [1])
    assert b"reconnect and retry" in result.error_message + client.pgconn.error_message
    assert client.closed
    assert fetch_column(migrator, "paid") == times


def test_repeated_type_is_checked_after_the_lock_wait(cluster, client, migrator):
    describe_statement(client, INSERT)
    migrator.execute(f"BEGIN; {MIGRATION}")
    url = cluster.http_urls["candidate-1"]
    wait_count = count_transaction_waits(url, "lock")
    client.pgconn.send_query_params(INSERT, [TIME], [DATE_OID])
    wait_until(lambda: count_transaction_waits(url, "lock") > wait_count)
    migrator.execute("COMMIT")
    assert get_sqlstate(client.pgconn.get_result()) == b"40001"


def test_type_that_the_program_declares_is_kept(client, migrator):
    migrator.execute(MIGRATION)
    client.pgconn.exec_params(INSERT, [TIME], [DATE_OID])
    assert fetch_column(migrator, "paid") == ["2026-01-31 00:00:00"]
    sql = b"SELECT $1 + $2"
    assert describe_statement(client, sql, [0, INT4_OID]).param_type(0) == INT4_OID
    values = [(1).to_bytes(4), (2).to_bytes(8)]
    result = client.pgconn.exec_params(sql, values, [INT4_OID, INT8_OID], [1, 1])
    assert result.get_value(0, 0) == b"3"


def test_description_in_use_outlasts_many_others(client, migrator):
    describe_statement(client, INSERT)
    placeholders = ", ".join(f"${number}" for number in range(1, 2001))
    for index in range(200):
        describe_statement(client, f"SELECT {index} IN ({placeholders})".encode())
        # Each of these descriptions takes 2,000 of the 45,000 parameters that are kept.
        if index % 15 == 0:
            client.pgconn.exec_params(INSERT, [TIME], [DATE_OID])
    migrator.execute(f"TRUNCATE payments; {MIGRATION}")
    client.pgconn.exec_params(INSERT, [TIME], [DATE_OID])
    assert fetch_column(migrator, "paid") == [TIME.decode()]


def test_prepared_cursor_compares_in_the_new_type(client, migrator):
    sql = b"DECLARE c CURSOR WITH HOLD FOR SELECT id FROM payments WHERE paid = $1"
    client.pgconn.prepare(b"declaration", sql)
    migrator.execute(f"{MIGRATION}; INSERT INTO payments VALUES (1, '{TIME.decode()}')")
    assert get_sqlstate(client.pgconn.exec_prepared(b"declaration", [bytes(4)], [1])) == b"0A000"
    client.pgconn.exec_prepared(b"declaration", [TIME])
    assert client.execute("FETCH ALL c").fetchall() == [(1,)]


@pytest.mark.parametrize(
    "script",
    ["SELECT 1", "BEGIN; SELECT count(*) FROM payments", "BEGIN; ALTER TABLE payments DROP id"],
)
def test_binary_copy_refuses_the_types_of_an_earlier_transaction(client, migrator, script):
    def copy_amount(type_oid):
        with client.cursor().copy("COPY payments (amount) FROM STDIN (FORMAT binary)") as copy:
            copy.set_types([type_oid])
            copy.write_row([1999])

    def fetch_type_oid():
        return client.execute("SELECT amount FROM payments").description[0].type_code

    type_oid = fetch_type_oid()
    migrator.execute(MIGRATION)
    client.execute(script)
    with expect_error("40001"):
        copy_amount(type_oid)
    client.execute("ROLLBACK")
    copy_amount(fetch_type_oid())
    assert fetch_column(migrator, "amount") == ["1999"]


def describe_copy_types(client, column_list="amount"):
    """Describes a query without executing it, as asyncpg and pgx do."""
    result = describe_statement(client, f"SELECT {column_list} FROM payments LIMIT 1".encode())
    return [result.ftype(index) for index in range(result.nfields)]


def copy_payment(client, types, column_list="amount"):
    target = "payments" if column_list == "*" else f"payments ({column_list})"
    with client.cursor().copy(f"COPY {target} FROM STDIN (FORMAT binary)") as copy:
        copy.set_types(types)
        copy.write_row([None] * (len(types) - 1) + [1999])


def expect_disconnection():
    return pytest.raises(psycopg.OperationalError, match="reconnect and retry")


@pytest.mark.parametrize("column_list", ["amount", "id, amount", "*"])
def test_binary_copy_that_repeats_a_cached_description_ends_the_connection(
    client, migrator, column_list
):
    types = describe_copy_types(client, column_list)
    copy_payment(client, types, column_list)
    migrator.execute("ALTER TABLE payments ALTER amount TYPE float8")
    with expect_error("40001"):
        copy_payment(client, types, column_list)
    with expect_disconnection():
        copy_payment(client, types, column_list)
    assert fetch_column(migrator, "amount") == ["1999"]


@pytest.mark.parametrize(
    "statement", ["CREATE INDEX ON payments (id)", "SELECT amount FROM payments"]
)
def test_other_statement_does_not_renew_a_cached_description(client, migrator, statement):
    types = describe_copy_types(client)
    migrator.execute("ALTER TABLE payments ALTER amount TYPE float8")
    describe_statement(client, statement.encode())
    assert get_sqlstate(client.pgconn.exec_prepared(b"", [])) is None
    with expect_disconnection():
        copy_payment(client, types)


def test_binary_copy_accepts_the_types_of_a_new_description(client, migrator):
    describe_statement(client, b"SELECT amount FROM payments")
    types = describe_copy_types(client)
    migrator.execute("ALTER TABLE payments ALTER amount TYPE float8")
    with expect_error("40001"):
        copy_payment(client, types)
    types = describe_copy_types(client)
    for _ in range(2):
        copy_payment(client, types)
    assert fetch_column(migrator, "amount") == ["1999"] * 2


def test_binary_copy_ignores_the_description_of_an_executed_query(client, migrator):
    describe_copy_types(client)
    client.pgconn.exec_prepared(b"", [])
    client.execute("ALTER TABLE payments ALTER amount TYPE float8")
    copy_payment(client, ["float8"])
    assert fetch_column(migrator, "amount") == ["1999"]


def prepare_shared_insertion(client, suffix=""):
    """The text is new to the server. As a pooler does, the tests never parse it again."""
    sql = f"INSERT INTO payments (id) VALUES ($1) {suffix} -- {uuid.uuid4()}".encode()
    client.pgconn.prepare(b"shared", sql)
    return sql


def insert_binary(client, value):
    return get_sqlstate(client.pgconn.exec_prepared(b"shared", [value], [1]))


@pytest.mark.parametrize("suffix", ["", "RETURNING paid"])
def test_statement_that_is_described_again_accepts_the_described_type(
    cluster, client, migrator, suffix
):
    with cluster.connect() as other:
        other.pgconn.prepare(b"shared", prepare_shared_insertion(client, suffix))
        migrator.execute("ALTER TABLE payments ALTER id TYPE bigint")
        assert client.pgconn.describe_prepared(b"shared").param_type(0) == INT8_OID
        for connection in (client, other):
            assert insert_binary(connection, (7).to_bytes(4)) == b"0A000"
            assert insert_binary(connection, (2**40).to_bytes(8)) is None
    assert fetch_column(migrator, "id") == [str(2**40)] * 2


@pytest.mark.parametrize(
    ("types", "value"),
    [(["real"], (7).to_bytes(4)), (["text"], b"1234"), (["bigint", "float8"], (7).to_bytes(8))],
)
def test_statement_that_is_described_again_refuses_a_value_of_a_former_size(
    cluster, client, migrator, types, value
):
    with cluster.connect() as other:
        other.pgconn.prepare(b"shared", prepare_shared_insertion(client))
        for type_name in types:
            migrator.execute(f"ALTER TABLE payments ALTER id TYPE {type_name}")
            client.pgconn.describe_prepared(b"shared")
        other.pgconn.describe_prepared(b"shared")
        assert [insert_binary(connection, value) for connection in (client, other)] == [
            b"0A000"
        ] * 2
    assert fetch_column(migrator, "id") == []


@pytest.mark.parametrize("is_redescribed_first", [False, True])
@pytest.mark.parametrize("learned_type", ["bigint", "numeric"])
def test_type_from_another_connection_is_not_read_as_a_later_type(
    cluster, client, migrator, learned_type, is_redescribed_first
):
    sql = prepare_shared_insertion(client)
    if is_redescribed_first:
        migrator.execute("ALTER TABLE payments ALTER id TYPE float8")
        client.pgconn.describe_prepared(b"shared")
    migrator.execute(f"ALTER TABLE payments ALTER id TYPE {learned_type}")
    with cluster.connect() as other:
        other.pgconn.prepare(b"shared", sql)
        assert other.pgconn.describe_prepared(b"shared").param_type(0) != INT4_OID
    migrator.execute("ALTER TABLE payments ALTER id TYPE float8")
    type_oid = client.pgconn.describe_prepared(b"shared").param_type(0)
    assert insert_binary(client, (2).to_bytes(8)) == b"0A000"
    assert type_oid == INT4_OID
    assert fetch_column(migrator, "id") == []


def test_type_from_another_connection_is_accepted_if_its_size_is_unique(cluster, client, migrator):
    sql = prepare_shared_insertion(client)
    migrator.execute("ALTER TABLE payments ALTER id TYPE bigint")
    with cluster.connect() as other:
        other.pgconn.prepare(b"shared", sql)
        assert other.pgconn.describe_prepared(b"shared").param_type(0) == INT8_OID
    assert insert_binary(client, (7).to_bytes(8)) is None
    assert fetch_column(migrator, "id") == ["7"]


def test_wide_statements_do_not_prevent_a_new_description(start_cluster):
    def format_insertion(row_count):
        rows = ", ".join(f"(${number + 1})" for number in range(row_count))
        return f"INSERT INTO payments VALUES {rows}".encode()

    with start_cluster(replicas=0).connect() as client:
        client.execute("CREATE TABLE payments (id int)")
        client.pgconn.prepare(b"wide", format_insertion(100))
        # Their types take 8.4 MB.
        for index in range(70):
            sql = f"SELECT {index} IN ({', '.join(f'${number + 1}' for number in range(10_000))})"
            assert get_sqlstate(client.pgconn.prepare(b"batch", sql.encode())) is None
            client.execute("DEALLOCATE batch", prepare=False)
        client.pgconn.prepare(b"shared", format_insertion(1))
        client.execute("ALTER TABLE payments ALTER id TYPE bigint")
        for name in (b"wide", b"shared"):
            assert client.pgconn.describe_prepared(name).param_type(0) == INT8_OID
        assert insert_binary(client, (7).to_bytes(8)) is None


@pytest.mark.parametrize("type_name", ["real", "text", "bigint", "numeric"])
def test_reverted_migration_misreads_no_described_type(client, migrator, type_name):
    prepare_shared_insertion(client)
    migrator.execute(f"ALTER TABLE payments ALTER id TYPE {type_name}")
    type_oid = client.pgconn.describe_prepared(b"shared").param_type(0)
    migrator.execute("ALTER TABLE payments ALTER id TYPE int USING 0")
    if type_name in ("real", "text"):
        assert type_oid == INT4_OID
    else:
        assert insert_binary(client, bytes(8)) == b"0A000"
    assert insert_binary(client, (7).to_bytes(4)) is None
    assert fetch_column(migrator, "id") == ["7"]


@pytest.mark.parametrize("is_detached", [False, True])
def test_cached_description_follows_the_name_of_a_partition(client, migrator, is_detached):
    attachment = "ALTER TABLE parent ATTACH PARTITION payments DEFAULT"
    migrator.execute(
        "DROP TABLE IF EXISTS parent; CREATE TABLE parent (LIKE payments) PARTITION BY LIST (id)"
    )
    if is_detached:
        migrator.execute(attachment)
    types = describe_copy_types(client)
    migrator.execute("ALTER TABLE parent DETACH PARTITION payments" if is_detached else attachment)
    migrator.execute(
        f"ALTER TABLE {'payments' if is_detached else 'parent'} ALTER amount TYPE float8"
    )
    if not is_detached:
        with expect_error("40001"):
            copy_payment(client, types)
    with expect_disconnection():
        copy_payment(client, types)
