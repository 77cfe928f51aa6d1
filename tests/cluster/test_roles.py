"""SET ROLE and the parameters of roles, for users that log in."""

import psycopg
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


def test_superuser_accepts_the_options_of_a_dump(cluster):
    options = "INHERIT CREATEROLE CREATEDB LOGIN REPLICATION BYPASSRLS"
    with cluster.connect() as admin:
        admin.execute("CREATE ROLE restored")
        for prefix in ("", "NOSUPERUSER"):
            with expect_error("0A000"):
                admin.execute(f"ALTER ROLE restored WITH {prefix} {options}")
        admin.execute(f"ALTER ROLE restored WITH SUPERUSER {options}")
        query = "SELECT rolsuper AND rolcanlogin FROM pg_roles WHERE rolname = 'restored'"
        assert admin.execute(query).fetchone() == (True,)


def test_md5_verifier_does_not_become_the_password(cluster):
    with cluster.connect() as admin:
        with expect_error("0A000"):
            admin.execute(f"CREATE USER legacy PASSWORD 'md5{'0a' * 16}'")
        admin.execute(f"CREATE USER legacy PASSWORD 'md5{'0z' * 16}'")


def test_metadata_has_domain_constraints_and_referenced_tables(system):
    with system.connect() as admin:
        admin.execute(
            """CREATE DOMAIN positive AS int CHECK (VALUE > 0); CREATE TABLE keys (id int);
            CREATE ROLE referrer; GRANT REFERENCES ON keys TO referrer"""
        )
        for query in (
            "SELECT (-1)::positive",
            "SELECT (-n)::positive FROM generate_series(1, 2) n",
        ):
            with pytest.raises(psycopg.errors.CheckViolation) as raised:
                admin.execute(query)
            assert raised.value.diag.constraint_name == "positive_check"
        checks = """SELECT check_clause::text FROM information_schema.check_constraints
            WHERE constraint_name = 'positive_check'"""
        assert [row[0].upper() for row in admin.execute(checks)] == ["(VALUE > 0)"]
        admin.execute("SET ROLE referrer")
        assert admin.execute(checks).fetchall() == []
        tables = "SELECT count(*) FROM information_schema.tables WHERE table_name = 'keys'"
        assert admin.execute(tables).fetchone() == (1,)


def test_metadata_has_the_not_null_constraint_of_a_domain(system):
    with system.connect() as admin:
        admin.execute("CREATE DOMAIN required AS int NOT NULL; CREATE DOMAIN optional AS int")
        checks = """SELECT constraint_schema::text, constraint_name::text, check_clause::text
            FROM information_schema.check_constraints
            WHERE constraint_name ~ '^(required|optional)'"""
        rows = admin.execute(checks).fetchall()
        assert rows == [("public", "required_not_null", "VALUE IS NOT NULL")]


def test_domain_violation_names_the_data_type(cluster):
    with cluster.connect() as admin:
        admin.execute("CREATE SCHEMA types")
        admin.execute(
            "CREATE DOMAIN types.negative AS int NOT NULL CONSTRAINT is_negative CHECK (VALUE < 0)"
        )
        admin.execute("CREATE TABLE refunds (id int PRIMARY KEY, amount types.negative, fee int)")
        admin.execute("INSERT INTO refunds VALUES (1, -1, 1)")
        for statement, constraint_name in [
            ("SELECT 1::types.negative", "is_negative"),
            ("SELECT NULL::types.negative", None),
            ("INSERT INTO refunds VALUES (2, 1, 1)", "is_negative"),
            ("INSERT INTO refunds (id) VALUES (2)", None),
            ("INSERT INTO refunds VALUES (1, 1, 1) ON CONFLICT DO NOTHING", "is_negative"),
            ("UPDATE refunds SET amount = fee", "is_negative"),
            ("ALTER TABLE refunds ALTER fee TYPE types.negative", "is_negative"),
        ]:
            with pytest.raises(psycopg.errors.IntegrityError) as raised:
                admin.execute(statement)
            fields = raised.value.diag
            assert (fields.schema_name, fields.datatype_name) == ("types", "negative"), statement
            assert (fields.table_name, fields.constraint_name) == (None, constraint_name), statement
