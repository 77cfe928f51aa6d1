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


@pytest.mark.parametrize(("schema", "number"), [(PREFIXED_NUMBER, "INV-1"), (ATTACHED_SERIAL, 1)])
def test_dump_restores_the_default_of_a_partition(cluster, postgres, schema, number):
    reset = "DROP SCHEMA IF EXISTS billing CASCADE"
    with postgres.connect() as source, cluster.connect() as target:
        source.execute(
            f"""{reset}; CREATE SCHEMA billing; SET search_path = billing; {schema};
            CREATE TABLE invoices_2 PARTITION OF invoices FOR VALUES IN (2)"""
        )
        target.execute(reset)
        dump = run_reference_program("pg_dump", "-O", "--schema=billing", postgres.dsn)
        run_reference_program("psql", "-X", "-v", "ON_ERROR_STOP=1", cluster.get_dsn(), script=dump)
        rows = target.execute("INSERT INTO billing.invoices_2 (month) VALUES (2) RETURNING number")
        assert rows.fetchall() == [(number,)]
