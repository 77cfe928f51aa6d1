"""The schema dump of an ordinary billing database, which also has unsupported statements."""

import re
import subprocess
from decimal import Decimal
from pathlib import Path

from support.programs import REFERENCE_BIN_DIRECTORY

DUMP = Path(__file__).parents[1] / "fixtures/billing_dump.sql"


def test_dump_creates_every_table(cluster):
    with cluster.connect() as connection:
        connection.execute("CREATE ROLE postgres; CREATE ROLE billing_read")
        command = [REFERENCE_BIN_DIRECTORY / "psql", "-X", "--echo-errors", "-f", DUMP]
        errors = subprocess.run(
            [*command, cluster.get_dsn()], capture_output=True, text=True
        ).stderr
        assert "STATEMENT:  CREATE TRIGGER" in errors
        supported = r"(CREATE|ALTER) (TYPE|DOMAIN)|CREATE TABLE|ALTER TABLE.*(ATTACH|DEFAULT)"
        assert not re.search(rf"STATEMENT:  ({supported})|(PRIMARY|FOREIGN) KEY|UNIQUE \(", errors)
        tables = connection.execute("SELECT count(*) FROM pg_tables WHERE schemaname = 'billing'")
        assert tables.fetchone() == (15,)
        connection.execute(
            """INSERT INTO billing.tenants VALUES (1, 'first');
            INSERT INTO billing.currencies VALUES ('EUR', 2);
            INSERT INTO billing.customers (id, tenant_id, name) VALUES (1, 1, 'first');
            INSERT INTO billing.invoices
            VALUES (DEFAULT, 1, 1, 'A-1', '2030-01-01', DEFAULT, 'EUR', 100, 19.00005)"""
        )
        rows = connection.execute("SELECT status, gross FROM billing.invoices_default")
        assert rows.fetchall() == [("issued", Decimal("119.0001"))]
