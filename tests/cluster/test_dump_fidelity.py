"""A dump has every row and definition, and the commands of docs/migration.md restore it."""

import os
import re
import subprocess

import psycopg
import pytest
from support.programs import REFERENCE_BIN_DIRECTORY, run_reference_program
from support.runbooks import read_blocks
from support.statements import copy_in, copy_out, expect_error

RESET_SCHEMA = "DROP SCHEMA IF EXISTS billing CASCADE"


@pytest.fixture
def database(cluster):
    with cluster.connect() as connection:
        connection.execute(f"{RESET_SCHEMA}; CREATE SCHEMA billing; SET search_path = billing")
        yield connection


@pytest.fixture
def reference(postgres):
    with postgres.connect() as connection:
        connection.execute(f"{RESET_SCHEMA}; CREATE SCHEMA billing; SET search_path = billing")
        yield connection


@pytest.fixture
def dump_database(cluster, postgres, reference):
    """Replaces the schema `billing` of PostgreSQL with that of Fenceline."""

    def copy_schema(*options):
        reference.execute(RESET_SCHEMA)
        dump = run_reference_program("pg_dump", "-Ox", "-n", "billing", *options, cluster.get_dsn())
        run_reference_program("psql", "-X", "-v", "ON_ERROR_STOP=1", postgres.dsn, script=dump)

    return copy_schema


@pytest.fixture
def run_script(cluster, postgres, tmp_path):
    def run(script):
        environment = os.environ | {
            "FENCELINE": cluster.get_dsn(),
            "POSTGRES": postgres.dsn,
            "PATH": f"{REFERENCE_BIN_DIRECTORY}:{os.environ['PATH']}",
        }
        subprocess.run(["bash", "-ec", script], env=environment, cwd=tmp_path, check=True)

    return run


@pytest.fixture
def migrate_database(database, run_script):
    """Replaces the schema `billing` of Fenceline with that of PostgreSQL."""

    def copy_schema(restore_commands='pg_restore -e --dbname="$FENCELINE" billing.dump'):
        database.execute(RESET_SCHEMA)
        run_script(
            f"""pg_dump -Ox -n billing --format=custom --file=billing.dump "$POSTGRES"
            pg_restore --list billing.dump >objects.txt
            {restore_commands.replace("pg_restore", "pg_restore --no-owner")}"""
        )

    return copy_schema


@pytest.mark.parametrize(
    "options", [[], ["--inserts"], ["--column-inserts"], ["--inserts", "--enable-row-security"]]
)
def test_dump_has_the_rows_of_every_kind_of_partition(database, reference, dump_database, options):
    database.execute(
        """CREATE TABLE lines (id int PRIMARY KEY) PARTITION BY LIST (id);
        CREATE TABLE lines_1 PARTITION OF lines FOR VALUES IN (1); INSERT INTO lines VALUES (1);
        CREATE TABLE added (id int) PARTITION BY LIST (id);
        ALTER TABLE added ADD PARTITION p1 DEFAULT; INSERT INTO added VALUES (7)"""
    )
    query = "SELECT array_agg(id ORDER BY id) FROM (TABLE lines UNION ALL TABLE added) ids"
    for change, expected in [
        ("SELECT 1", [1, 7]),
        (
            "ALTER TABLE lines ADD PARTITION p2 FOR VALUES IN (2); INSERT INTO lines SELECT 2",
            [1, 2, 7],
        ),
        ("ALTER TABLE lines DROP PARTITION p2", [1, 7]),
        ("ALTER TABLE lines ADD PARTITION p2 DEFAULT; INSERT INTO lines VALUES (2)", [1, 2, 7]),
    ]:
        database.execute(change)
        dump_database(*options)
        assert reference.execute(query).fetchone() == (expected,)


def test_only_follows_the_kind_in_the_catalogs(database):
    database.execute(
        """CREATE TABLE lines (id int) PARTITION BY LIST (id);
        CREATE TABLE lines_1 PARTITION OF lines FOR VALUES IN (1); INSERT INTO lines VALUES (1)"""
    )
    query = """SELECT relkind::text, (SELECT count(*) FROM ONLY lines) FROM pg_class
        WHERE oid = 'lines'::regclass"""
    assert database.execute(query, prepare=True).fetchone() == ("p", 0)
    database.execute("ALTER TABLE lines ADD PARTITION p2 DEFAULT")
    assert database.execute(query, prepare=True).fetchone() == ("r", 0)
    assert database.execute("DELETE FROM ONLY lines").rowcount == 0
    database.execute("SET row_security = off")
    assert database.execute(query, prepare=True).fetchone() == ("r", 1)
    for statement in ("DELETE FROM ONLY lines", "UPDATE ONLY lines SET id = 3"):
        with expect_error("0A000"):
            database.execute(statement)
    assert database.execute("TABLE lines").fetchall() == [(1,)]


def test_dump_keeps_the_key_of_a_table_without_partitions(database, reference, dump_database):
    database.execute(
        """CREATE TABLE lines (id int PRIMARY KEY, code int) PARTITION BY RANGE (id);
        CREATE INDEX ON lines (code)"""
    )
    dump_database()
    reference.execute("CREATE TABLE lines_1 PARTITION OF lines DEFAULT")
    query = "SELECT count(*) FROM pg_index WHERE indrelid = 'lines_1'::regclass AND indisvalid"
    assert reference.execute(query).fetchone() == (2,)


def test_dump_restores_defaults_with_keyword_operators(database, reference, dump_database):
    defaults = [
        ("timestamp", "'2026-01-01 10:00+02'::timestamptz AT TIME ZONE 'utc'"),
        *(
            ("boolean", expression)
            for expression in (
                *("NOT false", "true AND 1 < 2", "false OR true", "1 IN (1, 2)", "'a' LIKE 'a%'"),
                *("'a' ILIKE 'A'", "2 BETWEEN 1 AND 3", "1 IS NULL", "1 = ANY (ARRAY[1])"),
                "CASE WHEN 1 IS NULL THEN true END IS NOT NULL",
                *("'a' NOT ILIKE 'A'", "1 NOTNULL", "CASE WHEN 1 IS NULL THEN true END OR true"),
            )
        ),
        ("text", "'a' COLLATE \"C\""),
    ]
    database.execute("CREATE TABLE invoices (id int)")
    for index, (type_name, expression) in enumerate(defaults):
        database.execute(f"ALTER TABLE invoices ADD c{index} {type_name}")
        database.execute(f"ALTER TABLE invoices ALTER c{index} SET DEFAULT {expression}")
    dump_database()
    insertion = "INSERT INTO invoices VALUES (1) RETURNING *"
    assert reference.execute(insertion).fetchall() == database.execute(insertion).fetchall()


def test_dump_orders_a_domain_after_what_its_expressions_name(database, reference, dump_database):
    database.execute(
        """CREATE TYPE status AS ENUM ('draft', 'paid'); CREATE DOMAIN word AS text;
        CREATE DOMAIN checked AS text CHECK (VALUE::status <> 'draft');
        CREATE DOMAIN defaulted AS text DEFAULT 'new'::word;
        CREATE TABLE invoices (a checked, b defaulted)"""
    )
    dump_database()
    insertion = "INSERT INTO invoices VALUES ('paid') RETURNING *"
    assert reference.execute(insertion).fetchall() == [("paid", "new")]


def test_documented_role_dump_copies_memberships(database, reference, run_script):
    database.execute('CREATE ROLE "the readers"; CREATE USER clerk IN ROLE "the readers"')
    (block,) = read_blocks("migration.md", "Out of Fenceline", "sh")
    run_script(block.partition("PGOPTIONS")[0])
    query = "SELECT pg_has_role('clerk', 'the readers', 'MEMBER')"
    assert reference.execute(query).fetchone() == (True,)


def test_documented_restore_of_large_tables_keeps_foreign_keys(
    database, reference, migrate_database
):
    reference.execute(
        """CREATE TABLE invoices (id int PRIMARY KEY);
        CREATE TABLE invoice_lines (id int CONSTRAINT invoice REFERENCES invoices);
        COMMENT ON CONSTRAINT invoice ON invoice_lines IS 'The parent';
        INSERT INTO invoices VALUES (1); INSERT INTO invoice_lines VALUES (1)"""
    )
    migrate_database(read_blocks("migration.md", "Into Fenceline", "sh")[-1])
    assert database.execute("TABLE invoice_lines").fetchall() == [(1,)]
    with pytest.raises(psycopg.errors.ForeignKeyViolation):
        database.execute("DELETE FROM invoices")


def test_documented_restore_of_large_tables_keeps_rows_that_precede_a_check(
    database, reference, migrate_database
):
    reference.execute(
        """CREATE TABLE lines (id int PRIMARY KEY, amount int); INSERT INTO lines VALUES (1, -5);
        ALTER TABLE lines ADD CHECK (amount > 0) NOT VALID"""
    )
    migrate_database(read_blocks("migration.md", "Into Fenceline", "sh")[-1])
    assert database.execute("TABLE lines").fetchall() == [(1, -5)]
    with expect_error("23514"):
        database.execute("INSERT INTO lines VALUES (2, -5)")


def test_restore_accepts_a_partition_whose_default_replaces_that_of_a_domain(
    database, reference, migrate_database
):
    reference.execute(
        """CREATE DOMAIN invoice_number AS bigint DEFAULT 0; CREATE SEQUENCE numbers START 7;
        CREATE TABLE invoices (month int, id invoice_number DEFAULT nextval('numbers'))
        PARTITION BY LIST (month); ALTER SEQUENCE numbers OWNED BY invoices.id;
        CREATE TABLE invoices_1 PARTITION OF invoices FOR VALUES IN (1)"""
    )
    migrate_database()
    assert database.execute("INSERT INTO invoices_1 VALUES (1) RETURNING id").fetchall() == [(7,)]


def list_restore_dependencies(dsn, path):
    """Returns, for each entry of a dump, the entries that `pg_restore --jobs` awaits."""
    run_reference_program("pg_dump", "-Oxs", "-n", "billing", "-Fc", "-f", path, dsn)
    listing = run_reference_program("pg_restore", "--list", "--verbose", path)
    entries = re.findall(r"\n(\d+); \d+ \d+ (.* billing .*) \S*(?:\n;\tdepends on:(.*))?", listing)
    names = {number: name for number, name, _ in entries}
    return {
        name: {names[number] for number in numbers.split() if number in names}
        for _, name, numbers in entries
    }


def test_dump_has_the_dependencies_of_postgresql(cluster, postgres, database, reference, tmp_path):
    for connection in (database, reference):
        connection.execute(
            """CREATE TABLE accounts (id int PRIMARY KEY, code int UNIQUE);
            CREATE TABLE lines (month int, id int, code int REFERENCES accounts (code),
                                PRIMARY KEY (month, id), UNIQUE (month, code))
            PARTITION BY LIST (month); CREATE INDEX ON lines (code);
            CREATE TABLE lines_1 PARTITION OF lines FOR VALUES IN (1)"""
        )
    expected = list_restore_dependencies(postgres.dsn, tmp_path / "postgres.dump")
    assert "CONSTRAINT billing lines lines_pkey" in expected["INDEX ATTACH billing lines_1_pkey"]
    assert list_restore_dependencies(cluster.get_dsn(), tmp_path / "fenceline.dump") == expected


def test_restore_keeps_a_leading_byte_order_mark(database, reference, migrate_database):
    reference.execute("CREATE TABLE accounts AS SELECT '\ufeffacme'::text AS code")
    migrate_database()
    copy_in(database, "COPY accounts FROM STDIN", "\ufeffzeta\n")
    assert sorted(database.execute("TABLE accounts")) == [("zeta",), ("\ufeffacme",)]


def test_dump_qualifies_a_sequence_in_a_cast(database, reference, dump_database):
    database.execute(
        """CREATE SEQUENCE ids START 7;
        CREATE TABLE invoices (id bigint DEFAULT nextval(CAST('ids' AS regclass)))"""
    )
    dump_database()
    assert reference.execute("INSERT INTO invoices DEFAULT VALUES RETURNING id").fetchone() == (7,)


def test_restore_accepts_a_name_that_not_null_would_generate(database, reference, migrate_database):
    reference.execute(
        """CREATE TABLE invoices (total int NOT NULL, tax int);
        ALTER TABLE invoices RENAME total TO cents; ALTER TABLE invoices ADD total int NOT NULL;
        ALTER TABLE invoices ADD CONSTRAINT invoices_tax_not_null CHECK (tax > 0);
        ALTER TABLE invoices ALTER tax SET NOT NULL"""
    )
    migrate_database()
    query = "SELECT conname, conkey FROM pg_constraint WHERE conrelid = 'invoices'::regclass"
    assert sorted(database.execute(query)) == sorted(reference.execute(query))


def test_restore_accepts_intervals_with_a_field(database, reference, migrate_database):
    fields = ("year", "month", "day", "hour", "minute", "second")
    columns = ", ".join(f"{field}s interval DEFAULT interval '-90' {field}" for field in fields)
    reference.execute(
        f"""CREATE TABLE terms ({columns}, CHECK (days < interval '0' day));
        CREATE VIEW due AS SELECT terms.*, date '2026-01-31' + interval '1' month AS due
        FROM terms"""
    )
    migrate_database()
    for connection in (database, reference):
        connection.execute("INSERT INTO terms DEFAULT VALUES")
    assert copy_out(database, "COPY (TABLE due) TO STDOUT") == copy_out(
        reference, "COPY (TABLE due) TO STDOUT"
    )
    for literal in (
        "'1'::interval month",
        "'1 mon 2 days'::interval month",
        "'1 mon'::interval year",
    ):
        with expect_error("0A000"):
            database.execute(f"SELECT {literal}")


def test_catalogs_show_the_foreign_keys_of_a_partition(database, reference):
    schema = """CREATE TABLE accounts (id int PRIMARY KEY);
        CREATE TABLE lines (id int, account int REFERENCES accounts) PARTITION BY LIST (id);
        CREATE TABLE lines_1 PARTITION OF lines FOR VALUES IN (1)"""
    queries = [
        """SELECT table_name::text, constraint_name::text, column_name::text,
        position_in_unique_constraint FROM information_schema.key_column_usage
        WHERE table_name LIKE 'lines%' ORDER BY 1""",
        """SELECT conrelid::regclass::text, pg_get_constraintdef(oid), conislocal, coninhcount,
        (SELECT conrelid::regclass::text FROM pg_constraint WHERE oid = c.conparentid)
        FROM pg_constraint c WHERE confrelid = 'accounts'::regclass ORDER BY 1""",
    ]
    database.execute(schema)
    reference.execute(schema)
    for query in queries:
        rows = database.execute(query).fetchall()
        assert len(rows) == 2
        assert rows == reference.execute(query).fetchall()
