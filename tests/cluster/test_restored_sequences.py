"""The sequences of a restored table."""

from support.statements import expect_error


def fetch_value(connection, query):
    return connection.execute(query).fetchone()[0]


def test_clone_of_a_fully_reserved_sequence_has_its_own_counter(cluster):
    with cluster.connect() as connection:
        connection.execute(
            "CREATE TABLE bounded (id int GENERATED ALWAYS AS IDENTITY (MAXVALUE 20))"
        )
        connection.execute("INSERT INTO bounded DEFAULT VALUES")
        lsn = fetch_value(connection, "SELECT fenceline_commit_lsn()")
        connection.execute(f"RESTORE TABLE bounded FOR SYSTEM_VERSION AS OF {lsn} INTO clone")
        connection.execute("SELECT setval('clone_id_seq', 1, false)")
        assert fetch_value(connection, "INSERT INTO bounded DEFAULT VALUES RETURNING id") == 2
        connection.execute(f"RESTORE TABLE bounded FOR SYSTEM_VERSION AS OF {lsn} INTO exhausted")
        with expect_error("2200H"):
            connection.execute("INSERT INTO exhausted DEFAULT VALUES")


def test_restored_sequence_continues_after_a_later_restart(cluster):
    with cluster.connect() as connection:
        connection.execute("CREATE TABLE restarted (id serial)")
        connection.execute("INSERT INTO restarted DEFAULT VALUES")
        lsn = fetch_value(connection, "SELECT fenceline_commit_lsn()")
        connection.execute("ALTER SEQUENCE restarted_id_seq RESTART 1000")
        connection.execute("INSERT INTO restarted DEFAULT VALUES")
        connection.execute(f"RESTORE TABLE restarted FOR SYSTEM_VERSION AS OF {lsn} INTO copied")
        assert fetch_value(connection, "INSERT INTO copied DEFAULT VALUES RETURNING id") > 1000
        connection.execute("DROP TABLE restarted")
        connection.execute(f"RESTORE TABLE restarted FOR SYSTEM_VERSION AS OF {lsn}")
        assert fetch_value(connection, "INSERT INTO restarted DEFAULT VALUES RETURNING id") > 1000


def undo_statement(connection, table, sql):
    lsn = fetch_value(connection, "SELECT fenceline_commit_lsn()")
    connection.execute(sql)
    connection.execute(f"RESTORE TABLE {table} FOR SYSTEM_VERSION AS OF {lsn}")


def test_restore_undoes_restart_identity(cluster):
    with cluster.connect() as connection:
        connection.execute("CREATE TABLE emptied (id serial); INSERT INTO emptied DEFAULT VALUES")
        undo_statement(connection, "emptied", "TRUNCATE emptied RESTART IDENTITY")
        assert fetch_value(connection, "INSERT INTO emptied DEFAULT VALUES RETURNING id") > 1


def test_restored_default_follows_a_renamed_sequence(cluster):
    with cluster.connect() as connection:
        connection.execute(
            "CREATE SEQUENCE ids START 100; CREATE TABLE renamed (id int DEFAULT nextval('ids'))"
        )
        undo_statement(
            connection, "renamed", "ALTER SEQUENCE ids RENAME TO old_ids; CREATE SEQUENCE ids"
        )
        assert fetch_value(connection, "INSERT INTO renamed DEFAULT VALUES RETURNING id") >= 100


def test_restore_does_not_copy_a_disowned_sequence(cluster):
    with cluster.connect() as connection:
        connection.execute("CREATE TABLE disowned (id serial)")
        undo_statement(connection, "disowned", "ALTER SEQUENCE disowned_id_seq OWNED BY NONE")
        value = fetch_value(connection, "SELECT nextval('disowned_id_seq')")
        assert fetch_value(connection, "INSERT INTO disowned DEFAULT VALUES RETURNING id") > value


def test_restore_replaces_the_sequence_of_a_recreated_table(cluster):
    with cluster.connect() as connection:
        creation = "CREATE TABLE recreated (id serial)"
        connection.execute(creation)
        undo_statement(connection, "recreated", f"DROP TABLE recreated; {creation}")
        connection.execute("SELECT setval(pg_get_serial_sequence('recreated', 'id'), 500)")
        assert fetch_value(connection, "INSERT INTO recreated DEFAULT VALUES RETURNING id") > 500
