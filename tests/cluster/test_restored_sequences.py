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
