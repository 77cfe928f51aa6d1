"""Whose privileges a referential action, a restart of a sequence and a password change have."""

import psycopg
import pytest
from support.compared_sessions import PASSWORD, Sessions, fetch_value, start_system
from support.statements import expect_error


@pytest.fixture(params=["postgres", "fenceline"])
def sessions(request, tmp_path):
    with start_system(request.param, tmp_path) as system, Sessions(system) as running:
        running.monitor.execute(
            """CREATE SCHEMA AUTHORIZATION alice; CREATE SEQUENCE private_ids;
            CREATE TABLE accounts (id int PRIMARY KEY, name text);
            INSERT INTO accounts VALUES (1), (2), (3), (4);
            GRANT REFERENCES ON accounts TO alice; GRANT ALL ON accounts TO bob"""
        )
        yield running


def test_default_of_an_action_lacks_the_privileges_of_the_caller(sessions):
    sessions.connect("alice").execute(
        """CREATE TABLE child (id int DEFAULT setval('public.private_ids', 3)
            REFERENCES accounts ON DELETE SET DEFAULT);
        INSERT INTO child VALUES (2)"""
    )
    with expect_error("42501"):
        sessions.monitor.execute("DELETE FROM accounts WHERE id = 2")
    assert fetch_value(sessions.monitor, "SELECT nextval('private_ids')") == 1


def test_check_of_an_action_lacks_the_privileges_of_the_caller(sessions):
    sessions.connect("alice").execute(
        f"""CREATE TABLE child (id int REFERENCES accounts ON UPDATE CASCADE CHECK (CASE WHEN id = 2
            THEN true ELSE pg_cancel_backend({sessions.connect().pid}) END));
        INSERT INTO child VALUES (2)"""
    )
    with expect_error("42501"):
        sessions.monitor.execute("UPDATE accounts SET id = 20 WHERE id = 2")


def test_action_runs_as_the_owner_also_after_a_wait(sessions):
    alice, bob = sessions.connect("alice"), sessions.connect("bob")
    alice.execute(
        """CREATE SEQUENCE own_ids;
        CREATE TABLE child (id int DEFAULT nextval('own_ids') REFERENCES accounts
            ON DELETE SET DEFAULT, note text, CHECK (current_user = 'alice'));
        INSERT INTO child VALUES (4, 'old')"""
    )
    alice.execute("BEGIN; UPDATE child SET note = 'new'")
    deletion = sessions.start_blocked_statement(bob, "DELETE FROM accounts WHERE id = 4")
    sessions.monitor.execute("CREATE USER carol")
    alice.execute("COMMIT")
    deletion.result()
    assert alice.execute("SELECT id < 4, note FROM child").fetchall() == [(True, "new")]
    assert fetch_value(bob, "SELECT current_user") == "bob"


def test_only_the_owner_restarts_an_identity(sessions):
    alice, bob = sessions.connect("alice"), sessions.connect("bob")
    alice.execute("CREATE TABLE drafts (id serial); GRANT TRUNCATE ON drafts TO bob")
    alice.execute("GRANT USAGE ON SCHEMA alice TO bob; INSERT INTO drafts DEFAULT VALUES")
    with expect_error("42501"):
        bob.execute("TRUNCATE alice.drafts RESTART IDENTITY")
    bob.execute("TRUNCATE alice.drafts")
    assert fetch_value(alice, "SELECT nextval('drafts_id_seq')") == 2
    alice.execute("TRUNCATE drafts RESTART IDENTITY")
    assert fetch_value(alice, "SELECT nextval('drafts_id_seq')") == 1


def test_password_changes_take_effect_in_order(cluster):
    def list_valid_passwords(user, *passwords):
        def is_valid(password):
            try:
                cluster.connect(user=user, password=password).close()
            except psycopg.OperationalError:
                return False
            return True

        return list(filter(is_valid, passwords))

    with cluster.connect() as admin:
        admin.execute(f"CREATE USER clerk PASSWORD '{PASSWORD}'; CREATE USER portal ROLE clerk")
        with cluster.connect(user="clerk", password=PASSWORD) as clerk:
            clerk.execute(
                """BEGIN; ALTER USER clerk PASSWORD 'own'; SET ROLE portal;
                ALTER USER portal PASSWORD 'kept'; SAVEPOINT last;
                ALTER USER portal PASSWORD 'undone'; ROLLBACK TO last; COMMIT"""
            )
        assert list_valid_passwords("clerk", PASSWORD, "own") == ["own"]
        assert list_valid_passwords("portal", "kept", "undone") == ["kept"]
        earlier_change = "SET ROLE portal; ALTER USER portal PASSWORD 'earlier'; RESET ROLE"
        admin.execute(f"{earlier_change}; ALTER USER portal PASSWORD 'later'")
        assert list_valid_passwords("portal", "earlier", "later") == ["later"]
        admin.execute(f"{earlier_change}; DROP USER portal")
        assert list_valid_passwords("portal", "earlier", "later") == []
