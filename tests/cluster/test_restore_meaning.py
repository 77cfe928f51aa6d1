"""RESTORE installs no row whose values or constraints have changed their meaning, and repeats no
value of a sequence."""

import contextlib
import uuid

import pytest
from support.statements import expect_error

CREATE_LINES = """
CREATE TABLE lines (month int, id {}, amount numeric(10,2), flags smallint CHECK (flags << 15 <= 0))
  PARTITION BY LIST (month);
ALTER TABLE lines ADD PARTITION p1 FOR VALUES IN (1), ADD PARTITION p2 FOR VALUES IN (2);
INSERT INTO lines (month, amount, flags) VALUES (1, 5, 1), (1, 6, 1), (2, 7, 0)"""
SERIAL = "serial"
IDENTITY = "int GENERATED ALWAYS AS IDENTITY"


@pytest.fixture
def writer(cluster):
    schema = f"test_{uuid.uuid4().hex}"
    with cluster.connect(options=f"-c search_path={schema}") as connection:
        connection.execute(f"CREATE SCHEMA {schema}")
        yield connection


def fetch_value(connection, query):
    return connection.execute(query).fetchone()[0]


def commit(connection, script):
    """Returns the clause that selects the commit."""
    connection.execute(script)
    return f"FOR SYSTEM_VERSION AS OF {fetch_value(connection, 'SELECT fenceline_commit_lsn()')}"


def insert_ids(connection, row_count=3, table="lines"):
    insert = f"INSERT INTO {table} (month) SELECT 2 FROM generate_series(1, {row_count})"
    return {row[0] for row in connection.execute(f"{insert} RETURNING id")}


@pytest.mark.parametrize(
    "change",
    [
        "ALTER TABLE lines ALTER amount TYPE numeric(14,2) USING amount * 100",
        "ALTER TABLE lines ALTER amount TYPE numeric(10,2) USING amount * 100",
        "TRUNCATE lines; ALTER TABLE lines ALTER amount TYPE numeric(10,2) USING amount * 100",
        "ALTER TABLE lines ALTER amount TYPE int;ALTER TABLE lines ALTER amount TYPE numeric(10,2)",
        "ALTER TABLE lines ADD cents int;ALTER TABLE lines ALTER cents TYPE int USING amount * 100",
        """ALTER TABLE lines ADD cents int GENERATED ALWAYS AS (amount * 100) STORED;
        ALTER TABLE lines ALTER cents DROP EXPRESSION""",
        """ALTER TABLE lines ADD copied numeric(10,2); UPDATE lines SET copied = amount;
        ALTER TABLE lines DROP amount; ALTER TABLE lines RENAME copied TO amount""",
        """DROP TABLE lines; RESTORE TABLE lines {past};
        ALTER TABLE lines ALTER amount TYPE numeric(10,2) USING amount * 100""",
    ],
)
def test_partition_from_before_a_rewrite_is_refused(writer, change):
    past = commit(writer, CREATE_LINES.format("int"))
    later = commit(writer, change.format(past=past))
    with expect_error("42804"):
        writer.execute(f"RESTORE TABLE lines PARTITION p1 {past}")
    writer.execute(f"RESTORE TABLE lines PARTITION p1 {later}")
    writer.execute(f"RESTORE TABLE lines {past}; RESTORE TABLE lines PARTITION p1 {past}")
    assert fetch_value(writer, "SELECT sum(amount) FROM lines") == 18
    if "cents" not in change:
        # A counter of the rewrites would repeat its value here.
        writer.execute("ALTER TABLE lines ALTER amount TYPE numeric(10,2) USING -amount")
        with expect_error("42804"):
            writer.execute(f"RESTORE TABLE lines PARTITION p1 {later}")


@pytest.mark.parametrize(
    "column",
    [
        "uuid DEFAULT gen_random_uuid()",
        "text DEFAULT repeat('x', 2000)",
        "serial; ALTER TABLE lines ALTER token DROP NOT NULL",
    ],
)
def test_partition_from_before_a_default_without_one_value_is_refused(writer, column):
    create_lines = CREATE_LINES.format("int")
    past = commit(writer, create_lines)
    add_token = f"TRUNCATE lines; ALTER TABLE lines ADD token {column}"
    later = commit(writer, f"{add_token}; INSERT INTO lines (month) VALUES (1)")
    with expect_error("42804"):
        writer.execute(f"RESTORE TABLE lines PARTITION p1 {past}")
    for change in (
        "TRUNCATE lines",
        f"DROP TABLE lines; {create_lines}; {add_token}",
        """CREATE TABLE copied (LIKE lines INCLUDING CONSTRAINTS) PARTITION BY LIST (month);
        DROP TABLE lines; ALTER TABLE copied RENAME TO lines""",
    ):
        writer.execute(f"{change}; RESTORE TABLE lines PARTITION p1 {later}")
        assert fetch_value(writer, "SELECT count(token) FROM lines") == 1


def test_partition_gets_the_constant_default_of_a_later_column(writer):
    past = commit(writer, CREATE_LINES.format("int"))
    writer.execute("TRUNCATE lines; ALTER TABLE lines ADD tax int DEFAULT 7, ADD note text")
    writer.execute("ALTER TABLE lines ADD remark text DEFAULT NULL")
    writer.execute(f"RESTORE TABLE lines PARTITION p1 {past}")
    assert writer.execute("SELECT tax, note, remark FROM lines").fetchall() == [(7, None, None)] * 2


@pytest.mark.parametrize(
    ("constraint", "sqlstate"),
    [("CHECK (VALUE > 0)", None), ("NOT NULL", "23502"), ("CHECK (VALUE IS NOT NULL)", "23514")],
)
def test_domain_of_a_later_column_decides_about_null(writer, constraint, sqlstate):
    past = commit(writer, CREATE_LINES.format("int"))
    writer.execute(f"CREATE DOMAIN rate int {constraint}")
    writer.execute("TRUNCATE lines; ALTER TABLE lines ADD tax rate")
    with expect_error(sqlstate) if sqlstate else contextlib.nullcontext():
        writer.execute(f"RESTORE TABLE lines PARTITION p1 {past}")
    assert writer.execute("SELECT tax FROM lines").fetchall() == [(None,)] * (0 if sqlstate else 2)


def test_partition_is_restored_across_changes_that_keep_the_values(writer):
    writer.execute(CREATE_LINES.format("int"))
    past = commit(writer, "ALTER TABLE lines ALTER id TYPE bigint")
    for change in (
        "ALTER TABLE lines ALTER amount TYPE numeric(14,2)",
        "VACUUM FULL lines",
        f"DROP TABLE lines; {CREATE_LINES.format('bigint')}; TRUNCATE lines",
    ):
        writer.execute(change)
        writer.execute(f"RESTORE TABLE lines PARTITION p1 {past}")
        assert fetch_value(writer, "SELECT sum(amount) FROM lines WHERE month = 1") == 11


def test_check_of_a_widened_column_is_validated(writer):
    past = commit(writer, CREATE_LINES.format("int"))
    writer.execute("TRUNCATE lines; ALTER TABLE lines ALTER flags TYPE int")
    with expect_error("23514"):
        writer.execute(f"RESTORE TABLE lines PARTITION p1 {past}")
    writer.execute(f"RESTORE TABLE lines PARTITION p2 {past}")


@pytest.mark.parametrize(
    "columns",
    [
        "state status CHECK (state < 'paid')",
        "state text CHECK (state::status < 'paid')",
        "state status, is_open bool GENERATED ALWAYS AS (state < 'paid') STORED",
    ],
)
def test_order_of_a_recreated_enum_is_validated(writer, columns):
    past = commit(
        writer,
        f"""CREATE TYPE status AS ENUM ('draft', 'paid'); CREATE TABLE t ({columns});
        INSERT INTO t (state) VALUES ('draft')""",
    )
    recreate = "DROP TYPE status; CREATE TYPE status AS ENUM"
    writer.execute(f"DROP TABLE t; {recreate} ('paid', 'draft')")
    for prefix in ("", "CREATE TABLE t (id int);"):
        with expect_error("23514"):
            writer.execute(f"{prefix} RESTORE TABLE t {past}")
    writer.execute(f"{recreate} ('draft', 'sent', 'paid'); RESTORE TABLE t {past}")


def test_generated_column_below_a_cascading_key_is_refused(writer):
    past = commit(
        writer,
        """CREATE TABLE parent (id int PRIMARY KEY);
        CREATE TABLE child (base int, parent_id int GENERATED ALWAYS AS (base + 1) STORED)""",
    )
    writer.execute(
        """ALTER TABLE child ALTER parent_id DROP EXPRESSION;
        ALTER TABLE child ADD FOREIGN KEY (parent_id) REFERENCES parent ON UPDATE CASCADE"""
    )
    with expect_error("42601"):
        writer.execute(f"RESTORE TABLE child {past}")


@pytest.mark.parametrize("id_type", [SERIAL, IDENTITY])
@pytest.mark.parametrize(
    "change",
    [
        "DROP TABLE lines; RESTORE TABLE lines {past}",
        "DROP TABLE lines; RESTORE TABLE lines {past}; ALTER TABLE lines RENAME id TO number;"
        "ALTER SEQUENCE lines_id_seq RENAME TO numbers; ALTER TABLE lines RENAME amount TO id",
        "ALTER TABLE lines DROP id; RESTORE TABLE lines {past}",
        "DROP TABLE lines; CREATE TABLE lines (id serial, month int)",
    ],
)
def test_restore_keeps_the_present_sequence(writer, id_type, change):
    past = commit(writer, CREATE_LINES.format(id_type))
    writer.execute(change.format(past=past))
    column = "number" if "number" in change else "id"
    sequence = fetch_value(writer, f"SELECT pg_get_serial_sequence('lines', '{column}')")
    writer.execute(f"GRANT USAGE ON SEQUENCE {sequence} TO PUBLIC")
    describe = f"SELECT oid || relacl::text FROM pg_class WHERE oid = '{sequence}'::regclass"
    description = fetch_value(writer, describe)
    last_id = fetch_value(writer, f"SELECT max(nextval('{sequence}')) FROM generate_series(1, 99)")
    writer.execute(f"RESTORE TABLE lines {past}")
    assert min(insert_ids(writer)) > last_id
    assert fetch_value(writer, "SELECT pg_get_serial_sequence('lines', 'id')") == sequence
    assert fetch_value(writer, "SELECT pg_get_serial_sequence('lines', 'month')") is None
    assert fetch_value(writer, describe) == description


@pytest.mark.parametrize("partition", ["", "PARTITION p1"])
@pytest.mark.parametrize(
    "restart",
    [
        "TRUNCATE lines RESTART IDENTITY",
        "TRUNCATE lines; SELECT setval('lines_id_seq', 1, false)",
        f"DROP TABLE lines; {CREATE_LINES.format(SERIAL)}",
    ],
)
def test_restore_skips_each_value_from_before_a_restart(writer, partition, restart):
    past = commit(writer, CREATE_LINES.format(SERIAL))
    last_id = 0
    for row_count in (100, 500, 1):
        last_id = max(last_id, *insert_ids(writer, row_count))
        writer.execute(restart)
    writer.execute(f"RESTORE TABLE lines {partition} {past}")
    assert min(insert_ids(writer)) > last_id


@pytest.mark.parametrize("partition", ["", "PARTITION p1"])
def test_restore_leaves_no_gap_without_a_later_restart(writer, partition):
    writer.execute(f"{CREATE_LINES.format(SERIAL)}; SELECT setval('lines_id_seq', 900)")
    past = commit(writer, "SELECT setval('lines_id_seq', 3); DELETE FROM lines WHERE month = 2")
    assert insert_ids(writer) == {4, 5, 6}
    writer.execute(f"SELECT setval('lines_id_seq', 6); RESTORE TABLE lines {partition} {past}")
    assert insert_ids(writer) == {7, 8, 9}


def test_second_copy_of_a_sequence_follows_the_first(writer):
    past = commit(writer, CREATE_LINES.format(SERIAL))
    last_id = 0
    for _ in range(3):
        writer.execute("DROP TABLE lines")
        writer.execute(f"RESTORE TABLE lines {past}")
        ids = insert_ids(writer, 100)
        assert min(ids) > last_id
        last_id = max(ids)


@pytest.mark.parametrize("has_namesake", [False, True])
@pytest.mark.parametrize(
    "removal", ["DROP TABLE a, b; DROP SEQUENCE ids", "DROP SEQUENCE ids CASCADE"]
)
def test_tables_share_the_copy_of_their_dropped_sequence(writer, removal, has_namesake):
    past = commit(
        writer,
        """CREATE SEQUENCE ids; CREATE TABLE a (month int, id int DEFAULT nextval('ids'));
        CREATE TABLE b (LIKE a INCLUDING DEFAULTS)""",
    )
    last_id = max(insert_ids(writer, table="a"))
    writer.execute(removal + "; CREATE SEQUENCE ids" * has_namesake)
    for table in ("a", "b"):
        writer.execute(f"RESTORE TABLE {table} {past}")
        ids = insert_ids(writer, table=table)
        assert min(ids) > last_id
        last_id = max(ids)
    assert not has_namesake or fetch_value(writer, "SELECT nextval('ids')") == 1


def test_sequence_of_a_replaced_column_is_dropped(writer):
    past = commit(writer, "CREATE TABLE notes (id int, body text)")
    writer.execute("DROP TABLE notes; CREATE TABLE notes (body text, number serial)")
    writer.execute(f"RESTORE TABLE notes {past}")
    assert fetch_value(writer, "SELECT to_regclass('notes_number_seq')") is None


@pytest.mark.parametrize(
    "creation",
    [
        "CREATE TABLE t (id serial)",
        "CREATE SEQUENCE t_id_seq; CREATE TABLE t (id int DEFAULT nextval('t_id_seq'))",
        "CREATE SEQUENCE t_id_seq; CREATE TABLE t (id int)",
    ],
)
def test_sequence_outlives_a_newer_owning_column(writer, creation):
    past = commit(writer, creation)
    writer.execute("ALTER TABLE t ADD number bigint; ALTER SEQUENCE t_id_seq OWNED BY t.number")
    writer.execute(f"ALTER TABLE t DROP id; SELECT nextval('t_id_seq'); RESTORE TABLE t {past}")
    assert fetch_value(writer, "SELECT nextval('t_id_seq')") == 2


def test_unowned_sequence_skips_the_restored_values(writer):
    past = commit(
        writer,
        """CREATE SEQUENCE ids; CREATE TABLE lines (month int, id int DEFAULT nextval('ids'));
        INSERT INTO lines (month) VALUES (1)""",
    )
    writer.execute("TRUNCATE lines; ALTER SEQUENCE ids RESTART")
    writer.execute(f"RESTORE TABLE lines {past}")
    assert min(insert_ids(writer)) > 1


@pytest.mark.parametrize("base", ["TYPE base AS ENUM ('a', 'b')", "DOMAIN base AS text"])
def test_recreated_domain_can_have_a_recreated_base(writer, base):
    creation = f"CREATE {base}; CREATE DOMAIN status AS base CHECK (VALUE < 'b')"
    past = commit(writer, f"{creation}; CREATE TABLE t (state status); INSERT INTO t VALUES ('a')")
    removal = f"DROP TABLE t; DROP DOMAIN status; DROP {base.split()[0]} base"
    if "ENUM" in base:
        reordered = creation.replace("'a', 'b'", "'b', 'a'")
        with expect_error("42704"):
            writer.execute(f"{removal}; {reordered}; RESTORE TABLE t {past}")
    writer.execute(f"{removal}; {creation}; RESTORE TABLE t {past}")
    assert fetch_value(writer, "SELECT state::text FROM t") == "a"


@pytest.mark.parametrize("constraint", ["CHECK (id > 0)", "UNIQUE (id)", "PRIMARY KEY (id)"])
def test_constraint_with_the_name_of_a_foreign_key_is_refused(writer, constraint):
    past = commit(writer, f"CREATE TABLE t (id int, CONSTRAINT valid {constraint})")
    writer.execute(
        """CREATE TABLE parent (id int PRIMARY KEY);
        ALTER TABLE t DROP CONSTRAINT valid,
            ADD CONSTRAINT valid FOREIGN KEY (id) REFERENCES parent"""
    )
    with expect_error("42710"):
        writer.execute(f"RESTORE TABLE t {past}")


@pytest.mark.parametrize("partition", ["", "PARTITION p1"])
@pytest.mark.parametrize("privilege", ["SELECT", "USAGE"])
def test_restore_moves_no_sequence_of_another_user(writer, partition, privilege):
    user = f"user_{uuid.uuid4().hex}"
    schema = fetch_value(writer, "SELECT current_schema")
    writer.execute(f"CREATE USER {user}; GRANT ALL ON SCHEMA {schema} TO {user}")
    writer.execute(f"CREATE TABLE t (id serial); GRANT {privilege} ON t_id_seq TO {user}")
    writer.execute(f"SET ROLE {user}")
    writer.execute("CREATE SEQUENCE own START 2147483600")
    past = commit(writer, CREATE_LINES.format("int DEFAULT nextval('own')"))
    writer.execute("ALTER TABLE lines ALTER id SET DEFAULT nextval('t_id_seq'); DROP SEQUENCE own")
    writer.execute(f"RESTORE TABLE lines {partition} {past}")
    writer.execute("RESET ROLE")
    assert fetch_value(writer, "INSERT INTO t DEFAULT VALUES RETURNING id") == 1


@pytest.mark.parametrize(
    "restores",
    [
        ["staging {}", "lines {}"],
        ["lines {} INTO inspection", "lines {}", "staging {}"],
        ["lines {} INTO inspection", "staging {}", "lines {}"],
    ],
)
def test_table_and_its_staging_table_share_their_sequence_again(writer, restores):
    creation = "CREATE TABLE staging (LIKE lines INCLUDING ALL)"
    past = commit(writer, f"{CREATE_LINES.format(SERIAL)}; {creation}")
    writer.execute("DROP TABLE staging, lines")
    for restore in restores:
        writer.execute(f"RESTORE TABLE {restore.format(past)}")
    assert max(insert_ids(writer)) + 1 == min(insert_ids(writer, table="staging"))
    assert fetch_value(writer, "SELECT pg_get_serial_sequence('lines', 'id')")


@pytest.mark.parametrize(
    ("change", "partition"),
    [
        (
            "ALTER TABLE lines ALTER id DROP DEFAULT; TRUNCATE lines RESTART IDENTITY",
            "PARTITION p1",
        ),
        (f"DROP TABLE lines; CREATE TABLE lines (id {IDENTITY} (INCREMENT -1 MAXVALUE 3))", ""),
    ],
)
def test_owned_sequence_follows_the_restored_values(writer, change, partition):
    past = commit(writer, CREATE_LINES.format(SERIAL))
    writer.execute(change)
    writer.execute(f"RESTORE TABLE lines {partition} {past}")
    query = "SELECT min(nextval('lines_id_seq')) FROM generate_series(1, 50)"
    assert fetch_value(writer, query) > 3


def test_restore_does_not_take_the_sequence_of_another_table(writer):
    writer.execute("CREATE SEQUENCE ids START 1000; CREATE TABLE other (month int, id serial)")
    past = commit(writer, CREATE_LINES.format("int DEFAULT nextval('ids')"))
    writer.execute("ALTER TABLE lines ALTER id SET DEFAULT nextval('other_id_seq')")
    writer.execute(f"DROP SEQUENCE ids; RESTORE TABLE lines {past}")
    assert min(insert_ids(writer)) > 1002
    assert insert_ids(writer, table="other") == {1, 2, 3}


@pytest.mark.parametrize(
    ("columns", "partition"),
    [
        ("state text CHECK (state::status < 'paid')", "PARTITION p1"),
        (
            "state text, is_open bool GENERATED ALWAYS AS (state::status < 'paid') STORED",
            "PARTITION p1",
        ),
        ("state open_status", ""),
    ],
)
def test_expression_that_names_a_recreated_enum_is_validated(writer, columns, partition):
    creation = f"""CREATE TYPE status AS ENUM ({{}});
        CREATE DOMAIN open_status AS text CHECK (VALUE::status < 'paid');
        CREATE TABLE t (month int, {columns}) PARTITION BY LIST (month);
        ALTER TABLE t ADD PARTITION p1 FOR VALUES IN (1)"""
    writer.execute(creation.format("'draft', 'paid'"))
    past = commit(writer, "INSERT INTO t VALUES (1, 'draft')")
    script = f"""DROP TABLE t; DROP DOMAIN open_status; DROP TYPE status; {creation};
        RESTORE TABLE t {partition} {past}"""
    with expect_error("23514"):
        writer.execute(script.format("'paid', 'draft'"))
    writer.execute(script.format("'draft', 'paid'"))


def test_restore_ignores_a_position_that_only_setval_has_reached(writer):
    past = commit(writer, CREATE_LINES.format(SERIAL))
    writer.execute("SELECT setval('lines_id_seq', 2147483647)")
    writer.execute("SELECT setval('lines_id_seq', 3)")
    writer.execute(f"RESTORE TABLE lines {past}")
    assert insert_ids(writer) == {4, 5, 6}


@pytest.mark.parametrize("partition", ["", "PARTITION p1"])
@pytest.mark.parametrize(
    ("job", "first_id"),
    [
        (["SELECT setval('lines_id_seq', 500)"], 501),
        (["UPDATE lines SET amount = 0", "SELECT setval('lines_id_seq', 2147483647)"], 4),
        (["SELECT setval('lines_id_seq', 500)", "SELECT nextval('lines_id_seq')"], 502),
        (["INSERT INTO lines VALUES (2, 500)", "SELECT setval('lines_id_seq', 500)"], 501),
    ],
    ids=["restored_ids", "exhausted", "used", "explicit_ids"],
)
def test_restore_skips_a_set_position_below_the_limit(writer, job, first_id, partition):
    past = commit(writer, CREATE_LINES.format(SERIAL))
    for statement in [*job, "SELECT setval('lines_id_seq', 1)"]:
        writer.execute(statement)
    writer.execute(f"RESTORE TABLE lines {partition} {past}")
    assert insert_ids(writer, 1) == {first_id}


def test_key_of_a_clone_does_not_take_the_name_of_a_check(writer):
    past = commit(writer, "CREATE TABLE t (id int PRIMARY KEY CONSTRAINT u_pkey CHECK (id > 0))")
    writer.execute(f"RESTORE TABLE t {past} INTO u")
    query = (
        "SELECT count(*) FROM pg_constraint WHERE conrelid = 'u'::regclass AND conname = 'u_pkey'"
    )
    assert fetch_value(writer, query) == 1


def test_identity_sequence_gets_the_restored_type_of_its_column(writer):
    past = commit(writer, CREATE_LINES.format(IDENTITY))
    writer.execute("ALTER TABLE lines ALTER id TYPE smallint")
    writer.execute(f"RESTORE TABLE lines {past}")
    writer.execute("SELECT setval('lines_id_seq', 32767)")
    assert insert_ids(writer, 1) == {32768}


def test_restore_of_a_partition_table_names_its_parent(writer):
    past = commit(
        writer,
        "CREATE TABLE t (id int) PARTITION BY LIST (id); CREATE TABLE t_1 PARTITION OF t DEFAULT",
    )
    with expect_error("42P01") as raised:
        writer.execute(f"RESTORE TABLE t_1 {past}")
    schema = writer.execute("SELECT current_schema()").fetchone()[0]
    assert f"RESTORE TABLE {schema}.t PARTITION t_1" in str(raised.value)


def test_suggested_restore_of_a_partition_has_quotes_and_a_schema(writer):
    past = commit(
        writer,
        """CREATE SCHEMA "Billing";
        CREATE TABLE "Billing"."Lines" (id int) PARTITION BY LIST (id);
        CREATE TABLE "Billing"."Lines_1" PARTITION OF "Billing"."Lines" DEFAULT""",
    )
    writer.execute('INSERT INTO "Billing"."Lines" VALUES (1)')
    with expect_error("42P01") as raised:
        writer.execute(f'RESTORE TABLE "Billing"."Lines_1" {past}')
    writer.execute(f"{raised.value.diag.message_primary.partition('; use ')[2]} {past}")
    assert writer.execute('TABLE "Billing"."Lines"').fetchall() == []
