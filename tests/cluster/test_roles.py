"""SET ROLE and the parameters of roles, for users that log in."""

import pytest
from support.compared_sessions import PASSWORD, SYSTEMS, fetch_value, start_system
from support.statements import expect_error


@pytest.fixture(scope="module", params=SYSTEMS)
def system(request, tmp_path_factory):
    with start_system(request.param, tmp_path_factory.mktemp("system")) as running:
        yield running


def test_cached_plan_keeps_no_privileges_of_a_role(system):
    def read_salary():
        sql = "SELECT amount FROM salaries WHERE id = %s"
        return alice.execute(sql, [1], prepare=True).fetchone()

    with system.connect() as admin, system.connect(user="alice", password=PASSWORD) as alice:
        admin.execute(
            """CREATE TABLE salaries (id int PRIMARY KEY, amount int); CREATE ROLE payroll;
            INSERT INTO salaries VALUES (1, 9); GRANT SELECT ON salaries TO payroll"""
        )
        for sql in ("SET ROLE payroll", "SELECT set_config('role', 'payroll', false)"):
            with expect_error("42501"):
                alice.execute(sql)
        admin.execute("GRANT payroll TO alice WITH INHERIT FALSE")
        alice.execute("SET ROLE payroll")
        assert read_salary() == (9,)
        alice.execute("RESET ROLE")
        with expect_error("42501"):
            read_salary()
        admin.execute("GRANT payroll TO alice WITH INHERIT TRUE")
        assert read_salary() == (9,)
        alice.execute("SET ROLE payroll")
        alice.execute("DISCARD ALL")
        assert fetch_value(alice, "SELECT current_user") == "alice"


def test_role_parameters_apply_at_login_below_those_of_the_client(system):
    with system.connect() as admin:
        admin.execute(
            """ALTER ROLE bob SET lock_timeout = '70s'; ALTER ROLE bob SET app.tenant = 7;
            ALTER ROLE bob SET log_min_duration_statement = '1h'"""
        )
    with system.connect(user="bob", password=PASSWORD, options="-c app.tenant=8") as bob:
        bob.execute("SET lock_timeout = 1; RESET ALL")
        assert fetch_value(bob, "SHOW lock_timeout") == "70s"
        assert fetch_value(bob, "SHOW app.tenant") == "8"
        assert fetch_value(bob, "SHOW log_min_duration_statement") == "1h"
        bob.execute("ALTER ROLE bob RESET ALL")
        remaining = fetch_value(bob, "SELECT rolconfig FROM pg_roles WHERE rolname = 'bob'")
        assert "log_min_duration_statement=1h" in remaining and "lock_timeout=70s" not in remaining


def test_revoked_membership_ends_a_set_role(cluster):
    with cluster.connect() as admin:
        admin.execute(f"CREATE ROLE team; CREATE USER carol PASSWORD '{PASSWORD}' IN ROLE team")
        with cluster.connect(user="carol", password=PASSWORD) as carol:
            with expect_error("25001"), carol.transaction():
                carol.execute("ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO team")
            carol.execute("SET ROLE team")
            admin.execute("REVOKE team FROM carol")
            with expect_error("42501"):
                carol.execute("SELECT 1")
            carol.execute("RESET ROLE")
            assert fetch_value(carol, "SELECT current_user") == "carol"
