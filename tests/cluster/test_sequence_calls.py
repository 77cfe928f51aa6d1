"""A sequence value belongs to the row for which it was generated, on every path."""

import pytest
from support.statements import copy_in


@pytest.fixture
def connections(cluster, postgres):
    """Both have an empty schema of their own."""
    with cluster.connect() as connection, postgres.connect() as reference:
        for session in (connection, reference):
            session.execute("DROP SCHEMA IF EXISTS s CASCADE")
            session.execute("CREATE SCHEMA s; SET search_path = s")
        yield connection, reference


@pytest.mark.parametrize(
    "default",
    [
        "currval('invoices_id_seq')",
        "lastval()",
        "currval(pg_get_serial_sequence('invoices', 'id'))",
        "nextval('numbers') || '-' || currval('numbers')",
        "currval('numbers')",
    ],
)
@pytest.mark.parametrize("id_type", ["serial", "int GENERATED ALWAYS AS IDENTITY"])
def test_copy_evaluates_the_defaults_row_by_row(connections, id_type, default):
    results = []
    for connection in connections:
        connection.execute(
            f"""CREATE TABLE invoices (previous text, id {id_type}, number text, total int);
            CREATE SEQUENCE numbers; SELECT nextval('numbers'), nextval('invoices_id_seq');
            ALTER TABLE invoices ALTER number SET DEFAULT 'INV-' || {default},
              ALTER previous SET DEFAULT 'INV-' || {default}"""
        )
        copy_in(connection, "COPY invoices (total) FROM STDIN", "10\n20\n30\n")
        results.append(connection.execute("SELECT * FROM invoices ORDER BY id").fetchall())
    assert results[0] == results[1]
