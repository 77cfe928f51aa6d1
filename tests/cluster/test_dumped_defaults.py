"""pg_dump sets a default with an owned sequence on the parent only after ATTACH PARTITION."""

import psycopg
import pytest
from support.programs import run_reference_program
from support.statements import copy_in

PREFIXED_NUMBER = """
    CREATE TABLE invoices (number text, month int) PARTITION BY LIST (month);
    CREATE SEQUENCE numbers OWNED BY invoices.number;
    ALTER TABLE invoices ALTER number SET DEFAULT 'INV-' || nextval('numbers')"""
ATTACHED_SERIAL = """
    CREATE TABLE old_invoices (number serial, month int);
    CREATE TABLE invoices (LIKE old_invoices INCLUDING DEFAULTS) PARTITION BY LIST (month);
    ALTER TABLE invoices ATTACH PARTITION old_invoices FOR VALUES IN (1)"""


PARTITION = "CREATE TABLE invoices_2 PARTITION OF invoices {} FOR VALUES IN (2)"


def restore_schema(cluster, postgres, schema):
    """Copies `schema` from PostgreSQL. Returns the completed process of psql."""
    reset = "DROP SCHEMA IF EXISTS billing CASCADE"
    with postgres.connect() as source, cluster.connect() as target:
        source.execute(f"{reset}; CREATE SCHEMA billing; SET search_path = billing; {schema}")
        target.execute(reset)
    dump = run_reference_program("pg_dump", "-O", "--schema=billing", postgres.dsn)
    return cluster.run_psql(dump, "-v", "ON_ERROR_STOP=1")


def insert_invoice(cluster):
    with cluster.connect() as target:
        statement = "INSERT INTO billing.invoices_2 (month) VALUES (2) RETURNING number"
        return target.execute(statement).fetchone()[0]


@pytest.mark.parametrize(("schema", "number"), [(PREFIXED_NUMBER, "INV-1"), (ATTACHED_SERIAL, 1)])
def test_dump_restores_the_default_of_a_partition(cluster, postgres, schema, number):
    result = restore_schema(cluster, postgres, f"{schema}; {PARTITION.format('')}")
    assert result.returncode == 0, result.stderr
    assert insert_invoice(cluster) == number


def test_restore_refuses_a_default_from_the_sequence_of_another_table(cluster, postgres):
    schema = f"""CREATE TABLE documents (id int); CREATE SEQUENCE numbers OWNED BY documents.id;
        CREATE TABLE invoices (number int, month int) PARTITION BY LIST (month);
        {PARTITION.format("(number DEFAULT nextval('numbers'))")}"""
    assert "ERROR:  0A000" in restore_schema(cluster, postgres, schema).stderr


OTHER_PREFIX = PARTITION.format("(number DEFAULT 'B-' || nextval('numbers'))")


OTHER_COLUMN = f"""CREATE TABLE invoices (number int, month int) PARTITION BY LIST (month);
    CREATE SEQUENCE numbers OWNED BY invoices.month;
    {PARTITION.format("(number DEFAULT nextval('numbers'))")}"""


SAME_COLUMN = OTHER_COLUMN.replace("invoices.month", "invoices.number")
TWO_DEFAULTS = f"""{SAME_COLUMN}; CREATE TABLE invoices_3 PARTITION OF invoices
    (number DEFAULT -nextval('numbers')) FOR VALUES IN (3)"""


@pytest.mark.parametrize("schema", [f"{PREFIXED_NUMBER}; {OTHER_PREFIX}", TWO_DEFAULTS])
def test_restore_refuses_another_default_from_the_same_sequence(cluster, postgres, schema):
    assert "ERROR:  0A000" in restore_schema(cluster, postgres, schema).stderr


OTHER_PARTITION = "CREATE TABLE invoices_1 PARTITION OF invoices FOR VALUES IN (1)"
DEFAULT_COLUMNS = """SELECT table_name::text, column_name::text FROM information_schema.columns
    WHERE table_schema = 'billing' AND column_default IS NOT NULL ORDER BY 1, 2"""


def run_in_both(cluster, postgres, statements):
    """Checks that each statement has the same rows or SQLSTATE in both systems."""
    outcomes = []
    for system in (cluster, postgres):
        outcomes.append([])
        with system.connect() as connection:
            connection.execute("SET search_path = billing")
            for statement in statements:
                try:
                    cursor = connection.execute(statement)
                    outcome = cursor.fetchall() if cursor.description else None
                except psycopg.Error as error:
                    outcome = error.sqlstate
                outcomes[-1].append((statement, outcome))
    assert outcomes[0] == outcomes[1]


@pytest.mark.parametrize("schema", [SAME_COLUMN, OTHER_COLUMN])
@pytest.mark.parametrize(
    "change",
    [
        "SELECT 1",
        "ALTER SEQUENCE numbers RENAME TO renamed",
        "DROP SEQUENCE numbers",
        "DROP SEQUENCE numbers CASCADE",
        "ALTER TABLE invoices ALTER number TYPE bigint",
        "ALTER TABLE invoices ALTER number SET DEFAULT 7",
        "ALTER TABLE invoices ALTER number DROP DEFAULT",
        "ALTER TABLE ONLY invoices ALTER number DROP DEFAULT",
        "ALTER TABLE invoices DETACH PARTITION invoices_1",
        "ALTER TABLE invoices DETACH PARTITION invoices_2",
        f"DROP TABLE invoices_2; {PARTITION.format('')}",
        "CREATE TABLE like_table (LIKE invoices INCLUDING DEFAULTS)",
        "CREATE TABLE like_partition (LIKE invoices_2 INCLUDING DEFAULTS)",
    ],
)
def test_restore_keeps_the_default_of_one_partition(cluster, postgres, schema, change):
    result = restore_schema(cluster, postgres, f"{schema}; {OTHER_PARTITION}")
    assert (result.returncode, result.stderr) == (0, "")
    insertions = [
        f"INSERT INTO {table} (month) VALUES ({month}) RETURNING number"
        for table, month in [("invoices_2", 2), ("invoices", 2), ("invoices_1", 1)]
    ]
    run_in_both(cluster, postgres, [change, *insertions, DEFAULT_COLUMNS])


def test_default_of_one_partition_serves_copy_and_survives_a_dump(cluster, postgres):
    restore_schema(cluster, postgres, f"{SAME_COLUMN}; {OTHER_PARTITION}")
    dump = run_reference_program("pg_dump", "-O", "--schema=billing", cluster.primary_dsn)
    with cluster.connect() as target:
        target.execute("DROP SCHEMA billing CASCADE")
        assert cluster.run_psql(dump, "-v", "ON_ERROR_STOP=1").returncode == 0
        for table in ("invoices_2", "invoices"):
            copy_in(target, f"COPY billing.{table} (month) FROM STDIN", "2\n")
        rows = target.execute("SELECT number FROM billing.invoices ORDER BY 1").fetchall()
        assert rows == [(1,), (None,)]
        with cluster.connect_after(target) as replica:
            assert replica.execute(DEFAULT_COLUMNS).fetchall() == [("invoices_2", "number")]


INVOICES = "CREATE TABLE invoices (number int, month int) PARTITION BY LIST (month)"
NEW_DEFAULT_PARTITION = pytest.mark.xfail(
    reason="J210: the bounds of a default partition change", raises=AssertionError, strict=True
)
CHECKED_INSERTIONS = [
    f"INSERT INTO invoices VALUES ({number}, {month})"
    for number in (-1, 1, "NULL")
    for month in (1, 2, 3, 4)
]


@pytest.mark.parametrize(
    "first_bounds", ["FOR VALUES IN (4)", pytest.param("DEFAULT", marks=NEW_DEFAULT_PARTITION)]
)
def test_restore_accepts_a_partition_that_is_newer_than_an_unvalidated_check(
    cluster, postgres, first_bounds
):
    schema = f"""{INVOICES}; {OTHER_PARTITION}; INSERT INTO invoices VALUES (-5, 1);
        ALTER TABLE invoices ADD CHECK (number > 0) NOT VALID,
            ADD CHECK (number::text <> '7' OR month > 1) NOT VALID;
        {PARTITION.format("")}; CREATE TABLE invoices_0 PARTITION OF invoices {first_bounds};
        INSERT INTO invoices VALUES (5, 2), (6, 4)"""
    result = restore_schema(cluster, postgres, schema)
    assert result.returncode == 0, result.stderr
    constraints = """SELECT conname::text, convalidated, pg_get_constraintdef(oid) LIKE '%CASE%'
        FROM pg_constraint WHERE conrelid = 'invoices'::regclass ORDER BY 1"""
    rows = "TABLE invoices ORDER BY 1, 2"
    run_in_both(cluster, postgres, [constraints, *CHECKED_INSERTIONS, rows])


def test_restore_keeps_the_check_of_single_partitions(cluster, postgres):
    check = "(CONSTRAINT positive CHECK (number > 0))"
    schema = f"""{INVOICES}; {OTHER_PARTITION}; {PARTITION.format(check)};
        CREATE TABLE invoices_0 PARTITION OF invoices {check} FOR VALUES IN (4);
        CREATE TABLE invoices_3 PARTITION OF invoices FOR VALUES IN (3)"""
    result = restore_schema(cluster, postgres, schema)
    assert result.returncode == 0, result.stderr
    assert "within the bounds" in result.stderr
    detachment = [
        "ALTER TABLE invoices DETACH PARTITION invoices_2",
        "INSERT INTO invoices_2 VALUES (-1, 3)",
        "ALTER TABLE invoices ATTACH PARTITION invoices_2 FOR VALUES IN (2, 5)",
        "INSERT INTO invoices VALUES (-1, 5)",
        "ALTER TABLE invoices DETACH PARTITION invoices_3",
        "INSERT INTO invoices_3 VALUES (-1, 2)",
    ]
    run_in_both(cluster, postgres, [*CHECKED_INSERTIONS, *detachment, *CHECKED_INSERTIONS])


def test_restore_refuses_the_check_of_a_default_partition(cluster, postgres):
    schema = f"{INVOICES}; CREATE TABLE others PARTITION OF invoices (CHECK (number > 0)) DEFAULT"
    assert "ERROR:  0A000" in restore_schema(cluster, postgres, schema).stderr


def test_restore_refuses_two_checks_with_one_name(cluster, postgres):
    schema = f"""{INVOICES}; {PARTITION.format("(CONSTRAINT valid CHECK (number > 0))")};
        {OTHER_PARTITION}; ALTER TABLE invoices_1 ADD CONSTRAINT valid CHECK (number < 0)"""
    assert "ERROR:  0A000" in restore_schema(cluster, postgres, schema).stderr
