"""The tables that shared a dropped sequence share its copy, and no other user controls that."""

import uuid

import pytest
from support.statements import expect_error

INSERT = "INSERT INTO {} DEFAULT VALUES RETURNING id"
CREATE_INVOICES = "CREATE TABLE invoices (id int GENERATED ALWAYS AS IDENTITY)"


@pytest.fixture
def writer(cluster):
    """`user` is also the name of a schema, in which that user can create tables."""
    schema, user = (f"{prefix}_{uuid.uuid4().hex}" for prefix in ("test", "user"))
    with cluster.connect(options=f"-c search_path={schema},{user}") as connection:
        connection.execute(
            f"""CREATE SCHEMA {schema}; CREATE SCHEMA {user}; CREATE USER {user};
            GRANT ALL ON SCHEMA {user} TO {user}"""
        )
        connection.schema, connection.user = schema, user
        yield connection


def fetch_value(connection, query):
    return connection.execute(query).fetchone()[0]


def commit(connection, script):
    """Returns the clause that selects the commit."""
    connection.execute(script)
    return f"FOR SYSTEM_VERSION AS OF {fetch_value(connection, 'SELECT fenceline_commit_lsn()')}"


def create_notes(writer):
    """The table belongs to `writer.user`, and names the identity sequence of `invoices`."""
    return commit(
        writer,
        f"""SET ROLE {writer.user};
        CREATE TABLE {writer.user}.notes (id int DEFAULT nextval('invoices_id_seq')); RESET ROLE""",
    )


def check_identity(writer):
    sequence = fetch_value(writer, "SELECT pg_get_serial_sequence('invoices', 'id')")
    assert sequence.startswith(writer.schema)
    writer.execute(f"SET ROLE {writer.user}")
    with expect_error("42501"):
        writer.execute(f"SELECT setval('{sequence}', 1)")
    writer.execute(f"RESET ROLE; DROP SCHEMA {writer.user} CASCADE")
    assert fetch_value(writer, INSERT.format("invoices")) > 1


@pytest.mark.parametrize("grant", ["", "ON SEQUENCE invoices_id_seq", "ON SCHEMA {}"])
def test_identity_does_not_take_the_copy_of_another_user(writer, grant):
    writer.execute(f"{CREATE_INVOICES}; {INSERT.format('invoices')}")
    if grant:
        writer.execute(f"GRANT USAGE ON SEQUENCE invoices_id_seq TO {writer.user}")
        writer.execute(f"GRANT ALL {grant.format(writer.schema)} TO {writer.user}")
    past = create_notes(writer)
    writer.execute(f"DROP TABLE invoices CASCADE; SET ROLE {writer.user}")
    writer.execute(f"RESTORE TABLE notes {past}")
    assert (fetch_value(writer, INSERT.format("notes")) is None) == (grant == "")
    writer.execute(f"RESET ROLE; RESTORE TABLE invoices {past}")
    check_identity(writer)


@pytest.mark.parametrize("owns_invoices", [False, True])
def test_identity_adopts_the_copy_that_a_superuser_has_restored(writer, owns_invoices):
    writer.execute(f"{CREATE_INVOICES}; {INSERT.format('invoices')}")
    if owns_invoices:
        writer.execute(f"ALTER TABLE invoices OWNER TO {writer.user}")
    past = create_notes(writer)
    writer.execute("DROP TABLE invoices CASCADE")
    for table in ("notes", "invoices"):
        writer.execute(f"RESTORE TABLE {table} {past}")
    first_id = fetch_value(writer, INSERT.format("invoices"))
    writer.execute(f"SET ROLE {writer.user}")
    assert fetch_value(writer, INSERT.format("notes")) == first_id + 1
    writer.execute("RESET ROLE")
    check_identity(writer)


@pytest.mark.parametrize("tables", [("invoices", "notes"), ("notes", "invoices")])
def test_tables_share_a_sequence_although_one_had_got_a_new_one(writer, tables):
    past = commit(
        writer,
        """CREATE SEQUENCE ids; CREATE TABLE invoices (id int DEFAULT nextval('ids'));
        CREATE TABLE notes (LIKE invoices INCLUDING ALL); INSERT INTO notes DEFAULT VALUES""",
    )
    writer.execute(
        """DROP SEQUENCE ids CASCADE; CREATE SEQUENCE ids START 500;
        ALTER TABLE invoices ALTER id SET DEFAULT nextval('ids')"""
    )
    used_id = fetch_value(writer, INSERT.format("invoices"))
    for table in tables:
        writer.execute(f"RESTORE TABLE {table} {past}")
    first_id, second_id = (fetch_value(writer, INSERT.format(table)) for table in tables)
    assert used_id < first_id == second_id - 1


def test_dropped_sequence_of_the_same_name_is_no_copy(writer):
    past = commit(writer, f"CREATE TABLE invoices (id serial); {INSERT.format('invoices')}")
    for statement in (
        "ALTER SEQUENCE invoices_id_seq RENAME TO former",
        "CREATE SEQUENCE invoices_id_seq START 5000000000",
        "DROP SEQUENCE invoices_id_seq; ALTER SEQUENCE former RENAME TO invoices_id_seq",
        f"RESTORE TABLE invoices {past}",
    ):
        writer.execute(statement)
    assert fetch_value(writer, INSERT.format("invoices")) == 2


@pytest.mark.parametrize("rewind", ["SELECT setval('ids', 1, false)", "ALTER SEQUENCE ids RESTART"])
def test_restore_without_usage_is_refused_if_ids_would_repeat(writer, rewind):
    past = commit(
        writer,
        f"""CREATE SEQUENCE ids; CREATE TABLE notes (id int DEFAULT nextval('ids'));
        INSERT INTO notes DEFAULT VALUES; ALTER TABLE notes OWNER TO {writer.user}""",
    )
    restore = f"SET ROLE {writer.user}; RESTORE TABLE notes {past}; RESET ROLE"
    writer.execute(restore)
    writer.execute(rewind)
    with expect_error("42501"):
        writer.execute(restore)
    writer.execute(f"GRANT USAGE ON SEQUENCE ids TO {writer.user}; {restore}")
    assert fetch_value(writer, INSERT.format("notes")) > 1


@pytest.mark.parametrize("sign", [1, -1])
@pytest.mark.parametrize("job", ["DROP TABLE notes", "TRUNCATE notes RESTART IDENTITY"])
def test_exhausted_sequence_is_restored_at_its_limit(writer, job, sign):
    limit = "MAXVALUE {}" if sign > 0 else "MINVALUE -{}"
    past = commit(
        writer,
        f"""CREATE TABLE notes (id int GENERATED ALWAYS AS IDENTITY
        (INCREMENT {sign} {limit.format(2)}));
        INSERT INTO notes VALUES (DEFAULT), (DEFAULT)""",
    )
    writer.execute(job)
    writer.execute(f"RESTORE TABLE notes {past}")
    position = writer.execute("SELECT last_value, is_called FROM notes_id_seq").fetchone()
    assert position == (2 * sign, True)
    with expect_error("2200H"):
        writer.execute(INSERT.format("notes"))
    writer.execute(f"ALTER TABLE notes ALTER id SET {limit.format(9)}")
    assert fetch_value(writer, INSERT.format("notes")) == 3 * sign


def test_restore_ignores_a_setval_to_the_limit_before_a_restart(writer):
    past = commit(writer, f"CREATE TABLE notes (id serial); {INSERT.format('notes')}")
    writer.execute("SELECT setval('notes_id_seq', 2147483647)")
    writer.execute("ALTER SEQUENCE notes_id_seq RESTART")
    writer.execute(f"RESTORE TABLE notes {past}")
    assert fetch_value(writer, INSERT.format("notes")) == 2


@pytest.mark.parametrize("creation", ["RESTORE TABLE notes {}", "CREATE TABLE notes (id serial)"])
def test_restore_skips_the_values_of_a_copy_that_its_transaction_has_dropped(writer, creation):
    past = commit(writer, f"CREATE TABLE notes (id serial); {INSERT.format('notes')}")
    writer.execute(f"DROP TABLE notes; {creation.format(past)}")
    last_id = max(fetch_value(writer, INSERT.format("notes")) for _ in range(100))
    writer.execute(f"DROP TABLE notes; RESTORE TABLE notes {past}")
    assert fetch_value(writer, INSERT.format("notes")) > last_id


@pytest.mark.parametrize(
    "repair",
    [
        """CREATE SEQUENCE ids OWNED BY notes.id;
        ALTER TABLE notes ALTER id SET DEFAULT nextval('ids')""",
        "ALTER TABLE notes ALTER id ADD GENERATED ALWAYS AS IDENTITY",
        """CREATE TABLE other (id smallserial);
        ALTER TABLE notes ALTER id SET DEFAULT nextval('other_id_seq')""",
    ],
    ids=["owned", "identity", "other_table"],
)
def test_sequence_of_another_column_does_not_replace_a_shared_one(writer, repair):
    past = commit(
        writer,
        """CREATE TABLE invoices (id serial); CREATE TABLE notes (LIKE invoices INCLUDING ALL);
        INSERT INTO notes DEFAULT VALUES""",
    )
    writer.execute(f"DROP TABLE invoices CASCADE; {repair}")
    for table in ("notes", "invoices"):
        writer.execute(f"RESTORE TABLE {table} {past}")
    writer.execute("DROP TABLE IF EXISTS other")
    first_id = fetch_value(writer, INSERT.format("invoices"))
    assert fetch_value(writer, INSERT.format("notes")) == first_id + 1


CORRECTIONS = pytest.mark.parametrize(
    "correction",
    ["SELECT setval('notes_id_seq', 1)", "TRUNCATE notes RESTART IDENTITY"],
    ids=["setval", "restart"],
)


@CORRECTIONS
@pytest.mark.parametrize(
    ("load", "next_id"),
    [
        ("INSERT INTO notes VALUES (1)", 2),
        ("INSERT INTO notes VALUES (700)", 701),
        ("INSERT INTO notes VALUES (DEFAULT), (DEFAULT); DELETE FROM notes", 3),
    ],
    ids=["first_id", "explicit_id", "deleted_ids"],
)
def test_restore_ignores_an_earlier_setval_to_the_limit(writer, load, next_id, correction):
    writer.execute("CREATE TABLE notes (id serial)")
    writer.execute(load)
    for _ in range(2):
        writer.execute("SELECT setval('notes_id_seq', 2147483647)")
    past = commit(writer, "COMMENT ON TABLE notes IS 'restored'")
    writer.execute(correction)
    writer.execute(f"RESTORE TABLE notes {past}")
    assert fetch_value(writer, INSERT.format("notes")) == next_id


@CORRECTIONS
@pytest.mark.parametrize("is_set_later", [False, True])
def test_restore_keeps_a_setval_to_the_limit_that_the_rows_have_reached(
    writer, is_set_later, correction
):
    writer.execute("CREATE TABLE notes (id int GENERATED BY DEFAULT AS IDENTITY (MAXVALUE 3))")
    past = commit(writer, "INSERT INTO notes VALUES (1), (2), (3)")
    writer.execute("SELECT setval('notes_id_seq', 3)")
    if not is_set_later:
        past = commit(writer, "COMMENT ON TABLE notes IS 'restored'")
    writer.execute(correction)
    writer.execute(f"RESTORE TABLE notes {past}")
    with expect_error("2200H"):
        writer.execute(INSERT.format("notes"))


@pytest.mark.parametrize("is_set_later", [False, True])
@pytest.mark.parametrize(
    ("definition", "limit", "next_id"),
    [
        ("id serial); INSERT INTO notes VALUES ({0}", 2**31 - 1, 3),
        ("id bigserial); INSERT INTO notes VALUES ({0}", 2**63 - 1, 3),
        (
            """id bigint GENERATED BY DEFAULT AS IDENTITY (INCREMENT -1));
            INSERT INTO notes VALUES ('{0}'""",
            -(2**63),
            -3,
        ),
        (
            """id int); CREATE SEQUENCE notes_id_seq MAXVALUE {0};
            ALTER TABLE notes ALTER id SET DEFAULT (27000 + nextval('notes_id_seq')""",
            999,
            27003,
        ),
    ],
    ids=["serial", "bigserial", "descending", "offset"],
)
def test_restore_ignores_special_rows_at_or_beyond_the_limit(
    writer, definition, limit, next_id, is_set_later
):
    writer.execute(f"CREATE TABLE notes ({definition.format(limit)})")
    past = commit(writer, "INSERT INTO notes VALUES (DEFAULT), (DEFAULT)")
    writer.execute(f"SELECT setval('notes_id_seq', '{limit}')")
    if not is_set_later:
        past = commit(writer, "COMMENT ON TABLE notes IS 'restored'")
    writer.execute(f"SELECT setval('notes_id_seq', {2 if limit > 0 else -2})")
    writer.execute(f"RESTORE TABLE notes {past} INTO clone; RESTORE TABLE notes {past}")
    assert fetch_value(writer, INSERT.format("notes")) == next_id


@pytest.mark.parametrize("is_set_later", [False, True])
@pytest.mark.parametrize("is_dropped", [False, True])
@pytest.mark.parametrize(("type_name", "limit"), [("serial", 2**31 - 1), ("bigserial", 2**63 - 1)])
def test_copy_ignores_an_uncorrected_setval_to_the_limit(
    writer, type_name, limit, is_dropped, is_set_later
):
    writer.execute(f"CREATE TABLE notes (id {type_name})")
    past = commit(writer, "INSERT INTO notes VALUES (DEFAULT), (700)")
    writer.execute(f"SELECT setval('notes_id_seq', {limit})")
    if not is_set_later:
        past = commit(writer, "COMMENT ON TABLE notes IS 'restored'")
    if is_dropped:
        writer.execute("DROP TABLE notes")
    writer.execute(f"RESTORE TABLE notes {past} {'' if is_dropped else 'INTO clone'}")
    assert fetch_value(writer, INSERT.format("notes" if is_dropped else "clone")) == 701


@pytest.mark.parametrize(
    ("script", "table"),
    [
        ("ALTER SEQUENCE notes_id_seq RESTART; RESTORE TABLE notes {}", "notes"),
        ("TRUNCATE notes RESTART IDENTITY; RESTORE TABLE notes {}", "notes"),
        ("SELECT setval('notes_id_seq', 1); RESTORE TABLE notes {}", "notes"),
        ("DROP TABLE notes; RESTORE TABLE notes {}", "notes"),
        ("RESTORE TABLE notes {} INTO clone", "clone"),
    ],
    ids=["restart", "truncate", "setval", "drop", "clone"],
)
def test_restore_skips_the_values_after_an_uncommitted_restart(writer, script, table):
    past = commit(writer, f"CREATE TABLE notes (id serial); {INSERT.format('notes')}")
    with writer.transaction():
        writer.execute("ALTER SEQUENCE notes_id_seq RESTART 1000")
        assert fetch_value(writer, INSERT.format("notes")) == 1000
        writer.execute(script.format(past))
    assert fetch_value(writer, INSERT.format(table)) > 1000


@pytest.mark.parametrize(
    ("type_name", "increment", "ids", "next_id"),
    [
        ("int", 1, [2**31 - 2, 2**31 - 1], 3),
        ("bigint", 1, [2**63 - 2, 2**63 - 1], 3),
        ("bigint", 1, [70, 2**63 - 1000, 2**63 - 10, 2**63 - 1], 71),
        ("bigint", -1, [-(2**63) + 1, -(2**63)], -3),
        ("int", 1, [2 * 10**9, 2**31 - 2, 2**31 - 1], 2 * 10**9 + 1),
        ("smallint", 1, [*range(32700, 32760), 32767], 32760),
        ("smallint", 1, [*range(32700, 32760), 32766, 32767], None),
    ],
    ids=["int", "bigint", "scattered", "descending", "high_id", "almost_full", "full_with_gap"],
)
def test_restore_ignores_isolated_rows_near_the_limit(writer, type_name, increment, ids, next_id):
    writer.execute(
        f"""CREATE TABLE notes (
            id {type_name} GENERATED BY DEFAULT AS IDENTITY (INCREMENT {increment}));
        INSERT INTO notes VALUES (DEFAULT), (DEFAULT)"""
    )
    past = commit(writer, "INSERT INTO notes VALUES " + ", ".join(f"('{id}')" for id in ids))
    writer.execute(f"SELECT setval('notes_id_seq', '{ids[-1]}')")
    writer.execute(f"SELECT setval('notes_id_seq', {2 * increment})")
    writer.execute(f"RESTORE TABLE notes {past} INTO clone; RESTORE TABLE notes {past}")
    for table in ("notes", "clone"):
        if next_id is None:
            with expect_error("2200H"):
                writer.execute(INSERT.format(table))
        else:
            assert fetch_value(writer, INSERT.format(table)) == next_id


@pytest.mark.parametrize(
    "replacement",
    [
        "ALTER SEQUENCE notes_id_seq RESTART",
        "SELECT setval('notes_id_seq', 5); ALTER SEQUENCE notes_id_seq RESTART",
        "TRUNCATE notes RESTART IDENTITY",
        "DROP TABLE notes",
    ],
)
def test_restore_skips_the_values_between_two_restarts_of_an_earlier_transaction(
    writer, replacement
):
    past = commit(writer, f"CREATE TABLE notes (id serial); {INSERT.format('notes')}")
    writer.execute(
        f"ALTER SEQUENCE notes_id_seq RESTART 1000; {INSERT.format('notes')}; {replacement}"
    )
    writer.execute(f"RESTORE TABLE notes {past} INTO clone; RESTORE TABLE notes {past}")
    for table in ("notes", "clone"):
        assert fetch_value(writer, INSERT.format(table)) > 1000
