"""What PostgreSQL cannot show of sequences. statement_scripts/sequences.sql compares the rest."""

import threading
from concurrent.futures import ThreadPoolExecutor

from support.statements import copy_in, expect_error
from support.waiting import wait_until


def fetch_values(connection, sequence, count):
    query = f"SELECT nextval('{sequence}') FROM generate_series(1, {count})"
    return [value for (value,) in connection.execute(query)]


def fetch_lsn(connection):
    return connection.execute("SELECT fenceline_replay_lsn()").fetchone()[0]


def test_concurrent_sessions_share_few_commits_and_no_value(cluster):
    def fetch_singly(_):
        with cluster.connect() as session:
            return [fetch_values(session, "shared", 1)[0] for _ in range(64)]

    with cluster.connect() as connection, ThreadPoolExecutor(4) as pool:
        connection.execute("CREATE SEQUENCE shared")
        first_lsn = fetch_lsn(connection)
        values = [value for part in pool.map(fetch_singly, range(4)) for value in part]
        assert sorted(values) == list(range(1, 257))
        # No range has fewer than 32 values, and one is reserved in advance.
        assert fetch_lsn(connection) - first_lsn <= 256 // 32 + 1


def test_copy_numbers_its_rows_in_order(cluster):
    with cluster.connect() as connection:
        connection.execute("CREATE TABLE copied (id smallint GENERATED ALWAYS AS IDENTITY, n int)")
        data = "".join(f"{n}\n" for n in range(1, 20_001))
        copy_in(connection, "COPY copied (n) FROM STDIN", data)
        copy_in(connection, "COPY copied FROM STDIN", "0\t0\n")
        with expect_error("2200H"):
            copy_in(connection, "COPY copied (n) FROM STDIN", data)
        query = "SELECT count(*), bool_and(id = n) FROM copied"
        assert connection.execute(query).fetchone() == (20_001, True)


def test_serial_needs_a_privilege_and_identity_does_not(cluster):
    with cluster.connect() as admin:
        admin.execute(
            """CREATE USER clerk PASSWORD 'secret'; CREATE TABLE serials (id serial, n int);
            CREATE TABLE identities (id int GENERATED ALWAYS AS IDENTITY, n int);
            GRANT ALL ON ALL TABLES IN SCHEMA public TO clerk"""
        )
        with cluster.connect(user="clerk", password="secret") as clerk:
            clerk.execute("INSERT INTO identities (n) VALUES (1)")
            copy_in(clerk, "COPY identities (n) FROM STDIN", "2\n")
            for sql in [
                "INSERT INTO serials (n) VALUES (1)",
                "INSERT INTO identities (n) VALUES (nextval('identities_id_seq'))",
                "SELECT setval(pg_get_serial_sequence('serials', 'id'), 5)",
                "SELECT * FROM serials_id_seq",
            ]:
                with expect_error("42501"):
                    clerk.execute(sql)
            with expect_error("42501"):
                copy_in(clerk, "COPY serials (n) FROM STDIN", "2\n")
            admin.execute("GRANT USAGE ON ALL SEQUENCES IN SCHEMA public TO clerk")
            clerk.execute("INSERT INTO serials (n) VALUES (1)")
            with expect_error("42501"):
                clerk.execute("SELECT setval('serials_id_seq', 5)")
            admin.execute("ALTER TABLE serials OWNER TO clerk")
            clerk.execute("SELECT setval('serials_id_seq', 5)")


def test_replica_shows_the_reserved_position_and_returns_no_value(cluster):
    with cluster.connect() as connection:
        connection.execute("CREATE SEQUENCE replicated; SELECT nextval('replicated')")
        connection.execute("COMMENT ON SEQUENCE replicated IS 'follows the reservation'")
        with cluster.connect_after(connection) as replica:
            assert replica.execute("SELECT last_value FROM replicated").fetchone() == (32,)
            with expect_error("25006"):
                fetch_values(replica, "replicated", 1)


def test_no_value_repeats_after_takeovers(start_cluster):
    cluster = start_cluster(replicas=0, standbys=1)
    with cluster.connect() as connection:
        connection.execute("CREATE SEQUENCE numbers")
    values = []
    for count in (1, 5000, 1):
        if values:
            primary = cluster.wait_for_primary()
            cluster.send_signal(primary)
            wait_until(lambda old=primary: cluster.wait_for_primary() != old)
            cluster.start_node(primary)
        with cluster.connect() as connection, connection.transaction(force_rollback=True):
            values += fetch_values(connection, "numbers", count)
    assert values == sorted(set(values))


def test_restore_does_not_rewind_a_sequence(cluster):
    insertion = "INSERT INTO restored DEFAULT VALUES RETURNING id"
    with cluster.connect() as connection:
        connection.execute("CREATE TABLE restored (id int GENERATED ALWAYS AS IDENTITY)")
        restore = f"RESTORE TABLE restored FOR SYSTEM_VERSION AS OF {fetch_lsn(connection)}"
        assert connection.execute(insertion).fetchone() == (1,)
        connection.execute(restore)
        assert connection.execute(insertion).fetchone() == (2,)
        connection.execute("DROP TABLE restored")
        connection.execute(restore)
        assert connection.execute(insertion).fetchone()[0] > 2


def test_currval_does_not_return_the_value_of_another_row(cluster):
    with cluster.connect() as connection:
        connection.execute("CREATE SEQUENCE paired")
        for call in ("currval('paired')", "lastval()"):
            with expect_error("0A000"):
                connection.execute(f"SELECT nextval('paired'), {call} FROM generate_series(1, 3)")


def test_rolled_back_options_repeat_no_value(cluster):
    with cluster.connect() as connection:
        connection.execute("CREATE SEQUENCE altered")
        assert fetch_values(connection, "altered", 3) == [1, 2, 3]
        for options in ("INCREMENT -1", "MAXVALUE 3 CYCLE"):
            for name in ("'altered'", "lower('altered')"):
                connection.execute(f"BEGIN; ALTER SEQUENCE altered {options}")
                with expect_error("0A000"):
                    connection.execute(f"SELECT nextval({name})")
                connection.execute("ROLLBACK")
        assert fetch_values(connection, "altered", 1)[0] > 3


def test_no_call_runs_for_a_row_beyond_the_limit(cluster):
    with cluster.connect() as connection:
        connection.execute("CREATE SEQUENCE limited; CREATE TABLE picks (id int PRIMARY KEY)")
        connection.execute("INSERT INTO picks VALUES (5), (6), (7)")
        for query in (
            "SELECT setval('limited', id) FROM picks ORDER BY id LIMIT 1 FOR UPDATE",
            "SELECT setval('limited', id) FROM picks ORDER BY id FETCH FIRST 1 ROW WITH TIES",
            "SELECT DISTINCT nextval('limited') FROM picks LIMIT 1",
            "SELECT nextval('limited'), generate_series(1, 3) LIMIT 1",
            "SELECT id FROM picks WHERE nextval('limited') > 0 LIMIT 1",
        ):
            with expect_error("0A000"):
                connection.execute(query)
        assert connection.execute("SELECT nextval('limited')").fetchone() == (1,)


def test_sessions_with_different_options_share_the_reserved_range(cluster):
    with cluster.connect() as migration, cluster.connect() as other:
        migration.execute("CREATE SEQUENCE bounded")
        first_lsn = fetch_lsn(migration)
        migration.execute("BEGIN; ALTER SEQUENCE bounded MAXVALUE 999999999999")
        values = [fetch_values(session, "bounded", 1)[0] for session in (migration, other) * 100]
        migration.execute("COMMIT")
        assert values == list(range(1, 201))
        # One commit for each 16 values is the most that the smallest range needs.
        assert fetch_lsn(migration) - first_lsn <= 40


def test_widened_sequence_ignores_the_errors_of_other_sessions(cluster):
    is_finished = threading.Event()

    def repeat_failing_call():
        with cluster.connect() as session:
            while not is_finished.is_set():
                with expect_error("2200H"):
                    fetch_values(session, "exhausted", 1)

    with cluster.connect() as migration, ThreadPoolExecutor(4) as pool:
        migration.execute(
            "CREATE SEQUENCE exhausted AS int; SELECT setval('exhausted', 2147483647)"
        )
        clients = [pool.submit(repeat_failing_call) for _ in range(4)]
        try:
            for index in range(50):
                with migration.transaction(force_rollback=True):
                    migration.execute("ALTER SEQUENCE exhausted AS bigint")
                    assert fetch_values(migration, "exhausted", 1) == [2147483648 + index]
        finally:
            is_finished.set()
        for client in clients:
            client.result()


def test_reservation_does_not_cycle_in_advance(start_cluster):
    cluster = start_cluster(replicas=0)
    with cluster.connect() as connection:
        connection.execute("CREATE SEQUENCE tickets MAXVALUE 9999 START 9968 CYCLE")
        assert fetch_values(connection, "tickets", 27)[-1] == 9994
        # Its commit follows a reservation that is in progress.
        connection.execute("CREATE SEQUENCE barrier; SELECT nextval('barrier')")
        connection.execute("ALTER SEQUENCE tickets MAXVALUE 999999999 NO CYCLE")
        assert fetch_values(connection, "tickets", 3) == [9995, 9996, 9997]
    cluster.stop()
    cluster.start()
    with cluster.connect() as connection:
        assert fetch_values(connection, "tickets", 1)[0] > 9997
