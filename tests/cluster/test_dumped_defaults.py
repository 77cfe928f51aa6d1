"""pg_dump sets a default with an owned sequence on the parent only after ATTACH PARTITION."""

import pytest
from support.programs import run_reference_program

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


def test_restore_reports_a_replaced_default(cluster, postgres):
    result = restore_schema(cluster, postgres, f"{PREFIXED_NUMBER}; {OTHER_PREFIX}")
    assert "no longer has the default" in result.stderr


@pytest.mark.xfail(reason="J209: ATTACH precedes the default", raises=AssertionError, strict=True)
def test_restore_keeps_or_refuses_another_default_from_the_same_sequence(cluster, postgres):
    result = restore_schema(cluster, postgres, f"{PREFIXED_NUMBER}; {OTHER_PREFIX}")
    assert "ERROR:  0A000" in result.stderr or insert_invoice(cluster) == "B-1"


@pytest.mark.xfail(reason="J210: ATTACH precedes the check", raises=AssertionError, strict=True)
def test_restore_accepts_a_partition_that_is_newer_than_an_unvalidated_check(cluster, postgres):
    schema = f"""CREATE TABLE invoices (number int, month int) PARTITION BY LIST (month);
        ALTER TABLE invoices ADD CHECK (number > 0) NOT VALID; {PARTITION.format("")}"""
    assert restore_schema(cluster, postgres, schema).returncode == 0
