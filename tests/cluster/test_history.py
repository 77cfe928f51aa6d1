"""AS OF, fenceline.history, RESTORE TABLE and PURGE HISTORY."""

import itertools
import uuid

import pytest
from psycopg import errors
from support.waiting import wait_until

CREATE_LINES = """
CREATE TABLE lines (month integer, id integer, note text, PRIMARY KEY (id, month))
  PARTITION BY RANGE (month);
ALTER TABLE lines ADD PARTITION p1 FOR VALUES FROM (1) TO (2),
  ADD PARTITION p2 FOR VALUES FROM (2) TO (3);
CREATE INDEX ON lines (note);
INSERT INTO lines SELECT 1 + n % 2, n, md5(n::text) FROM generate_series(1, 6000) n"""


def commit(connection, script):
    """Returns the position of the commit."""
    connection.execute(script)
    return fetch_value(connection, "SELECT fenceline_commit_lsn()")


def fetch_value(connection, query, *parameters):
    return connection.execute(query, parameters or None).fetchone()[0]


def fetch_rows(connection, source):
    return connection.execute(f"SELECT * FROM {source} ORDER BY id").fetchall()


@pytest.fixture
def connect(cluster):
    """Connects with a schema of the test's own as the search path."""
    schema = f"test_{uuid.uuid4().hex}"
    connections = []

    def connect_to_schema(name=None, **options):
        connections.append(cluster.connect(name, options=f"-c search_path={schema}", **options))
        connections[-1].execute("SET fenceline.replay_timeout = '60s'")
        return connections[-1]

    connect_to_schema().execute(f"CREATE SCHEMA {schema}; GRANT ALL ON SCHEMA {schema} TO PUBLIC")
    yield connect_to_schema
    for connection in connections:
        connection.close()


@pytest.mark.parametrize("server", ["candidate-1", "replica-1"])
@pytest.mark.parametrize("enables_lookups", ["on", "off"])
def test_as_of_reads_the_former_rows_and_columns(connect, server, enables_lookups):
    writer, reader = connect(), connect(server)
    lsn = commit(writer, CREATE_LINES)
    expected = writer.execute("SELECT * FROM lines WHERE id = 7").fetchall()
    time = fetch_value(writer, "SELECT max(committed_at) FROM fenceline.history")
    last_lsn = commit(writer, "UPDATE lines SET note = 'wrong'; ALTER TABLE lines ADD tax integer")
    reader.execute(f"SET fenceline.enable_lookups = {enables_lookups}")
    for clause, *parameters in [
        (f"SYSTEM_VERSION AS OF {lsn}",),
        (f"system_version as of {last_lsn} - 1",),
        ("SYSTEM_VERSION AS OF %s", lsn),
        ("SYSTEM_VERSION AS OF %s", str(lsn)),
        (f"SYSTEM_TIME AS OF '{time}'",),
        (f"SYSTEM_TIME AS OF timestamptz '{time}' + interval '1 microsecond'",),
        ("SYSTEM_TIME AS OF %s", time),
        (f"SYSTEM_VERSION AS OF (SELECT max(lsn) FROM fenceline.history WHERE lsn <= {lsn})",),
    ]:
        query = f"SELECT * FROM lines FOR {clause} l WHERE l.id = 7"
        assert reader.execute(query, parameters or None).fetchall() == expected, clause
    reader.execute(f"SET fenceline.min_lsn = {last_lsn}")
    comparison = f"""SELECT a.note, b.note FROM lines FOR SYSTEM_VERSION AS OF {lsn} a
        JOIN lines b ON b.id = a.id WHERE a.id = 7"""
    assert reader.execute(comparison).fetchall() == [(expected[0][2], "wrong")]
    is_general = fetch_value(reader, f"EXPLAIN {comparison}") == "General path"
    assert is_general == (enables_lookups == "off")
    for position, note in [(lsn, expected[0][2]), ("", "wrong"), (time, expected[0][2])]:
        reader.execute("SELECT set_config('fenceline.as_of', %s, false)", [str(position)])
        cursor = reader.execute("SELECT note FROM lines WHERE id = 7", prepare=True)
        assert cursor.fetchall() == [(note,)]
        with reader.cursor().copy("COPY lines (note) TO STDOUT") as copy:
            assert (note,) in list(copy.rows())


def test_a_write_can_read_the_past_but_not_with_the_setting(connect):
    writer = connect()
    lsn = commit(writer, CREATE_LINES)
    expected = fetch_rows(writer, "lines")
    writer.execute(
        f"""DELETE FROM lines WHERE id < 9;
        INSERT INTO lines SELECT * FROM lines FOR SYSTEM_VERSION AS OF {lsn} WHERE id < 9"""
    )
    assert fetch_rows(writer, "lines") == expected
    writer.execute(f"SET fenceline.as_of = {lsn}")
    for statement in ("DELETE FROM lines", "DROP TABLE lines"):
        with pytest.raises(errors.ReadOnlySqlTransaction, match="as_of is set"):
            writer.execute(statement)


def test_an_invalid_position_is_refused(connect):
    writer = connect()
    lsn = commit(writer, "CREATE TABLE t (id integer)")
    for clause in (
        "VERSION AS OF 999999999",
        "VERSION AS OF -1",
        "TIME AS OF '2001-01-01'",
        "TIME AS OF now() + interval '1 hour'",
        "TIME AS OF 'infinity'",
    ):
        with pytest.raises(errors.InvalidParameterValue, match="available history is lsn=1 to lsn"):
            writer.execute(f"SELECT * FROM t FOR SYSTEM_{clause}")
    for source, error in [
        (f"t FOR SYSTEM_VERSION AS OF {lsn - 1}", errors.UndefinedTable),
        ("t FOR SYSTEM_VERSION AS OF NULL", errors.NullValueNotAllowed),
        ("t FOR SYSTEM_VERSION AS OF (SELECT max(id) FROM t)", errors.FeatureNotSupported),
        (f"t FOR SYSTEM_VERSION AS OF {lsn} FOR UPDATE", errors.FeatureNotSupported),
        (f"pg_class FOR SYSTEM_VERSION AS OF {lsn}", errors.WrongObjectType),
        ("t FOR SYSTEM_VERSION AS OF", errors.SyntaxError),
    ]:
        with pytest.raises(error):
            writer.execute(f"SELECT * FROM {source}")
    with pytest.raises(errors.InvalidParameterValue):
        writer.execute("SET fenceline.as_of = 'last week'")


def test_the_past_has_the_privileges_of_today(connect):
    admin = connect()
    user = f"user_{uuid.uuid4().hex}"
    admin.execute(f"CREATE USER {user} PASSWORD 'secret'; CREATE TABLE t (id integer)")
    clerk = connect(user=user, password="secret")
    private_lsn = commit(admin, "INSERT INTO t VALUES (1)")
    granted_lsn = commit(admin, f"GRANT ALL ON t TO {user}")
    past = f"t FOR SYSTEM_VERSION AS OF {granted_lsn}"
    count_history = "SELECT count(*) FROM fenceline.history"

    def expect_refusal(*statements):
        for statement in statements:
            with pytest.raises(errors.InsufficientPrivilege):
                clerk.execute(statement)

    assert fetch_rows(clerk, f"t FOR SYSTEM_VERSION AS OF {private_lsn}") == [(1,)]
    assert clerk.execute(f"SELECT * FROM {past}").fetchall() == [(1,)]
    assert fetch_value(clerk, count_history) == 3
    expect_refusal(f"RESTORE TABLE {past}", f"RESTORE TABLE {past} INTO c")
    admin.execute(f"REVOKE ALL ON t FROM {user}")
    admin.execute(f"RESTORE TABLE {past}")
    expect_refusal(f"SELECT * FROM {past}", "SELECT * FROM t")
    expect_refusal(f"SET fenceline.as_of = {granted_lsn}; COPY t TO STDOUT")
    assert fetch_value(clerk, count_history) == 0
    admin.execute(f"ALTER TABLE t OWNER TO {user}")
    clerk.execute(f"RESTORE TABLE {past}")
    expect_refusal("ALTER TABLE t PURGE HISTORY")
    clerk.execute("DROP TABLE t; CREATE TABLE t (id integer)")
    expect_refusal(f"SELECT * FROM {past}", f"RESTORE TABLE {past}")
    admin.execute(f"DROP TABLE t; RESTORE TABLE {past}")
    expect_refusal("SELECT * FROM t")


def test_the_view_names_each_change_and_its_author(connect):
    writer = connect(application_name="hourly job")
    lsn = commit(writer, CREATE_LINES)
    for script in (
        "CREATE TABLE staging (LIKE lines INCLUDING ALL)",
        "INSERT INTO staging VALUES (1, 1, 'a')",
        "ALTER TABLE lines EXCHANGE PARTITION p1 WITH TABLE staging",
        "DROP TABLE staging",
        "BEGIN; UPDATE lines SET note = '' WHERE id = 3; SAVEPOINT s; DELETE FROM lines;"
        "ROLLBACK TO s; COMMIT",
        "ALTER TABLE lines DROP PARTITION p2",
        f"RESTORE TABLE lines PARTITION p1 FOR SYSTEM_VERSION AS OF {lsn}",
    ):
        writer.execute(script)
    assert writer.execute(
        """SELECT table_name, operation, partition_name, rows_before, rows_after
        FROM fenceline.history
        WHERE lsn > %s AND user_name = 'admin' AND application_name = 'hourly job'
        ORDER BY lsn, table_name""",
        [lsn],
    ).fetchall() == [
        ("staging", "CREATE TABLE", None, 0, 0),
        ("staging", "INSERT", None, 0, 1),
        ("lines", "EXCHANGE PARTITION", "p1", 3000, 1),
        ("staging", "EXCHANGE PARTITION", None, 1, 3000),
        ("staging", "DROP TABLE", None, 3000, 0),
        ("lines", "UPDATE", "p2", 3000, 3000),
        ("lines", "DROP PARTITION", "p2", 3000, 0),
        ("lines", "RESTORE TABLE", "p1", 1, 3000),
    ]


@pytest.mark.parametrize(
    ("script", "expected"),
    [
        ("RESTORE TABLE lines {past}", [("ADD PARTITION", "p2"), ("RESTORE TABLE", None)]),
        (
            "RESTORE TABLE lines PARTITION p2 {past}",
            [("ADD PARTITION", "p2"), ("RESTORE TABLE", None)],
        ),
        (
            "ALTER TABLE lines DROP note, DROP PARTITION p1",
            [("DROP PARTITION", "p1"), ("ALTER TABLE", None)],
        ),
        (
            "DELETE FROM lines; ALTER TABLE lines ADD PARTITION p3 FOR VALUES FROM (3) TO (4)",
            [("ALTER TABLE, DELETE", "p1"), ("ADD PARTITION", "p3")],
        ),
        ("CREATE TABLE rest PARTITION OF lines DEFAULT", [("ADD PARTITION", "rest")]),
        (
            "CREATE TABLE rest PARTITION OF lines DEFAULT; COMMIT;"
            "ALTER TABLE lines DROP note; DROP TABLE rest",
            [("DROP PARTITION", "rest"), ("ALTER TABLE", None)],
        ),
        (
            "CREATE TABLE rest PARTITION OF lines DEFAULT; INSERT INTO lines VALUES (9, 0);"
            "COMMIT; DROP TABLE rest; CREATE TABLE rest PARTITION OF lines DEFAULT",
            [("DROP PARTITION, CREATE TABLE, DROP TABLE", "rest")],
        ),
    ],
)
def test_partition_rows_hide_no_change_of_the_table(connect, script, expected):
    writer = connect()
    past = f"FOR SYSTEM_VERSION AS OF {commit(writer, CREATE_LINES)}"
    writer.execute("ALTER TABLE lines DROP PARTITION p2")
    lsn = commit(writer, script.format(past=past))
    query = "SELECT operation, partition_name FROM fenceline.history WHERE lsn = %s ORDER BY 2"
    assert writer.execute(query, [lsn]).fetchall() == expected


@pytest.mark.parametrize(
    "mistake",
    [
        "DELETE FROM lines WHERE id > 5",
        "ALTER TABLE lines DROP PARTITION p1",
        "ALTER TABLE lines DROP COLUMN note; ALTER TABLE lines ADD tax integer DEFAULT 1;"
        "UPDATE lines SET tax = 2",
        "DROP TABLE lines",
        "DROP TABLE lines; CREATE TABLE lines (other text PRIMARY KEY)",
        "ALTER TABLE lines RENAME TO renamed",
    ],
)
def test_restore_undoes_a_mistake(connect, mistake):
    writer, replica = connect(), connect("replica-1")
    lsn = commit(writer, CREATE_LINES)
    expected = fetch_rows(writer, "lines")
    writer.execute(mistake)
    restore = f"RESTORE TABLE lines FOR SYSTEM_VERSION AS OF {lsn}"
    writer.execute(f"BEGIN; {restore}; ROLLBACK")
    replica.execute(f"SET fenceline.min_lsn = {commit(writer, restore)}")
    assert fetch_rows(replica, "lines") == expected
    assert fetch_rows(replica, "lines WHERE note = md5('7')") == [expected[6]]
    with pytest.raises(errors.UniqueViolation):
        writer.execute("INSERT INTO lines VALUES (2, 7, '')")
    writer.execute("ALTER TABLE lines ADD discount integer")
    assert fetch_value(writer, "SELECT count(discount) FROM lines") == 0


def test_restore_of_a_partition_keeps_the_other_changes(connect):
    writer = connect()
    lsn = commit(writer, CREATE_LINES)
    past_rows = fetch_rows(writer, "lines WHERE month = 1")
    restore = f"RESTORE TABLE lines PARTITION p1 FOR SYSTEM_VERSION AS OF {lsn}"
    writer.execute(
        """DELETE FROM lines WHERE id > 1;
        ALTER TABLE lines DROP PARTITION p1, DROP COLUMN note, ADD tax integer DEFAULT 5;
        CREATE INDEX ON lines (tax);
        ALTER TABLE lines ADD PARTITION p1 FOR VALUES FROM (7) TO (8)"""
    )
    with pytest.raises(errors.CheckViolation):
        writer.execute(restore)
    writer.execute(f"ALTER TABLE lines DROP PARTITION p1; {restore}; {restore} INTO january")
    expected = [(2, 1, 5)] + [(*row[:2], 5) for row in past_rows]
    assert fetch_rows(writer, "lines WHERE tax = 5") == expected
    assert fetch_rows(writer, "january") == past_rows
    with pytest.raises(errors.DuplicateTable):
        writer.execute(f"{restore} INTO january")
    with pytest.raises(errors.UndefinedTable, match="did not exist"):
        writer.execute(restore.replace("p1", "p3"))


def test_purge_ends_the_versions_under_each_name(connect):
    writer = connect()
    lsn = commit(writer, f"{CREATE_LINES}; CREATE TABLE other (id integer)")
    writer.execute("CREATE TABLE staging (LIKE lines INCLUDING ALL); INSERT INTO other VALUES (1)")
    exchange_lsn = commit(writer, "ALTER TABLE lines EXCHANGE PARTITION p1 WITH TABLE staging")
    writer.execute(f"RESTORE TABLE lines FOR SYSTEM_VERSION AS OF {lsn} INTO clone")
    for table in ("staging", "clone"):
        with pytest.raises(errors.DependentObjectsStillExist, match=table):
            writer.execute("ALTER TABLE lines PURGE HISTORY")
        writer.execute(f"DROP TABLE {table}")
    with pytest.raises(errors.ActiveSqlTransaction):
        writer.execute("SELECT 1; ALTER TABLE lines PURGE HISTORY")
    writer.execute("ALTER TABLE lines PURGE HISTORY")
    for command, table in itertools.product(
        ["SELECT * FROM", "RESTORE TABLE"], ["lines", "staging"]
    ):
        with pytest.raises(errors.InvalidParameterValue, match="was purged"):
            writer.execute(f"{command} {table} FOR SYSTEM_VERSION AS OF {exchange_lsn}")
    assert fetch_rows(writer, f"other FOR SYSTEM_VERSION AS OF {lsn}") == []
    with pytest.raises(errors.UndefinedTable):
        writer.execute("ALTER TABLE missing PURGE HISTORY")


def restart_with_history_retention(cluster, retention):
    cluster.stop()
    cluster.up_arguments[-1] = f"--history-retention={retention}"
    cluster.start()


@pytest.mark.emulator
def test_expiry_deletes_only_what_no_clone_or_restored_table_references(start_cluster):
    cluster = start_cluster("--retention=0s", "--history-retention=1h", replicas=0)

    def list_blocks():
        return {key for key in cluster.store.list_keys() if key.endswith(".parquet")}

    with cluster.connect() as writer:
        lsn = commit(writer, CREATE_LINES)
        expected, shared_blocks = fetch_rows(writer, "lines"), list_blocks()
        writer.execute("CREATE TABLE staging (LIKE lines INCLUDING ALL)")
        writer.execute("ALTER TABLE lines EXCHANGE PARTITION p1 WITH TABLE staging")
        writer.execute("UPDATE lines SET note = 'wrong'")
        all_blocks = list_blocks()
        restore = f"RESTORE TABLE lines FOR SYSTEM_VERSION AS OF {lsn}"
        for statement in (restore, f"{restore} INTO clone", "DROP TABLE staging, lines"):
            writer.execute(statement)
    cluster.wait_for_collection()
    assert list_blocks() == all_blocks != shared_blocks
    restart_with_history_retention(cluster, "1s")
    wait_until(lambda: "history_objects" not in cluster.run_offline_command("verify").stdout)
    cluster.wait_for_collection()
    assert list_blocks() == shared_blocks
    with cluster.connect() as reader:
        assert fetch_rows(reader, "clone") == expected
        with pytest.raises(errors.InvalidParameterValue, match="before the retained history"):
            reader.execute(restore)


@pytest.mark.emulator
def test_a_restarted_server_reads_the_history_from_segments(start_cluster):
    cluster = start_cluster("--checkpoint-interval=4", replicas=0)
    # The descriptions of the last commit exceed the size at which a segment is due.
    partitions = ", ".join(f"ADD PARTITION p{n:062} FOR VALUES IN ({n})" for n in range(1, 3000))
    with cluster.connect() as writer:
        writer.execute("CREATE TABLE t (id integer) PARTITION BY LIST (id)")
        writer.execute("ALTER TABLE t ADD PARTITION p FOR VALUES IN (0)")
        positions = [commit(writer, "INSERT INTO t VALUES (0)") for _ in range(3)]
        writer.execute(f"ALTER TABLE t {partitions}")
    wait_until(lambda: any(key.endswith(".history") for key in cluster.store.list_keys()))
    cluster.wait_for_collection()
    cluster.stop()
    cluster.start()
    with cluster.connect() as reader:
        for row_count, lsn in enumerate(positions, 1):
            query = "SELECT committed_at FROM fenceline.history WHERE lsn = %s"
            time = fetch_value(reader, query, lsn)
            for clause in (f"VERSION AS OF {lsn}", f"TIME AS OF '{time}'"):
                assert len(fetch_rows(reader, f"t FOR SYSTEM_{clause}")) == row_count


def test_restore_rewinds_no_sequence(connect):
    writer = connect()
    writer.execute("CREATE TABLE t (id integer GENERATED ALWAYS AS IDENTITY, number serial)")

    def insert_row(table="t"):
        return writer.execute(f"INSERT INTO {table} DEFAULT VALUES RETURNING *").fetchone()

    lsn = commit(writer, "INSERT INTO t DEFAULT VALUES")
    restore = f"RESTORE TABLE t FOR SYSTEM_VERSION AS OF {lsn}"
    for script in (
        f"ALTER SEQUENCE t_number_seq RENAME TO renamed; {restore}",
        f"{restore} INTO clone; SELECT setval(pg_get_serial_sequence('clone', 'id'), 1)",
        f"DROP TABLE t; {restore}",
    ):
        previous_row = insert_row()
        writer.execute(script)
        assert min(insert_row()) > max(previous_row)
    assert insert_row("clone")[0] == 2


def test_vacuum_full_keeps_the_rows_and_ends_the_sharing_with_a_clone(connect):
    writer = connect()
    lsn = commit(writer, CREATE_LINES)
    writer.execute(f"RESTORE TABLE lines FOR SYSTEM_VERSION AS OF {lsn} INTO clone")
    for statement in (
        "VACUUM",
        "VACUUM (FULL false, PARALLEL 2) clone",
        "VACUUM ANALYZE clone (id)",
    ):
        writer.execute(statement)
    with pytest.raises(errors.DependentObjectsStillExist):
        writer.execute("ALTER TABLE lines PURGE HISTORY")
    writer.execute("VACUUM (VERBOSE, FULL) clone")
    writer.execute("ALTER TABLE lines PURGE HISTORY")
    assert fetch_rows(writer, "clone") == fetch_rows(writer, "lines")


@pytest.mark.parametrize(
    ("options", "rewrite_count"),
    [
        ('"full"', 1),
        ("FULL 'True', \"verbose\" off", 1),
        ('FULL 0, "full" "on"', 1),
        ("FULL, FULL 'off'", 0),
        ("BUFFER_USAGE_LIMIT '1MB', INDEX_CLEANUP auto, ANALYSE", 0),
    ],
)
def test_vacuum_reads_quoted_options(connect, options, rewrite_count):
    writer = connect()
    lsn = commit(writer, "CREATE TABLE notes AS SELECT 1 AS id")
    writer.execute(f"VACUUM ({options}) notes")
    query = f"SELECT count(*) FROM fenceline.history WHERE lsn > {lsn} AND operation = %s"
    assert writer.execute(query, ["VACUUM FULL"]).fetchone() == (rewrite_count,)


@pytest.mark.parametrize("options", ['"FULL"', "FUL", "FULL 2", "FULL yes"])
def test_vacuum_refuses_an_unknown_option(connect, options):
    with pytest.raises(errors.SyntaxError):
        connect().execute(f"VACUUM ({options})")
