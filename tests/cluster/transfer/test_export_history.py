"""An export under `fenceline.as_of` equals the one that was made at that position."""

import pytest
from psycopg.conninfo import make_conninfo
from support.transfer import run_transfer_command

OUTPUTS = [["rows.parquet"], ["rows.csv"], ["sheet.csv", "--spreadsheet"]]


@pytest.mark.parametrize(
    "change",
    [
        "ALTER TABLE source DROP doubled, DROP net, ADD discount bigint",
        "ALTER TABLE source ALTER tax TYPE double precision",
        "ALTER TABLE source ADD note text",
        "ALTER TABLE source RENAME tax TO vat; ALTER TYPE state ADD VALUE 'open' BEFORE '=due'",
        "DROP TABLE source; DROP TYPE state",
    ],
)
def test_export_of_a_former_version_has_its_columns(cluster, database, tmp_path, change):
    database.execute(
        """DROP TYPE IF EXISTS state; DROP DOMAIN IF EXISTS price;
        CREATE TYPE state AS ENUM ('=due'); CREATE DOMAIN price AS numeric(9,2);
        CREATE TABLE source (net bigint, doubled bigint GENERATED ALWAYS AS (2 * net) STORED,
            tax bigint, "A, b" price, state state, states state[],
            prices numeric(4,1)[], code char(3));
        INSERT INTO source
        VALUES (1250, DEFAULT, 250, -1.5, '=due', '{=due}', '{1.5}', 'a'), (NULL, DEFAULT, 1, NULL,
            NULL, NULL, NULL, NULL)"""
    )
    (lsn,) = database.execute("SELECT fenceline_commit_lsn()").fetchone()

    def export_table(dsn):
        for arguments in OUTPUTS:
            command = ["export", "--table=source", "--overwrite", *arguments]
            result = run_transfer_command(dsn, tmp_path, *command)
            assert result.returncode == 0, result.stderr
        return [(tmp_path / arguments[0]).read_bytes() for arguments in OUTPUTS]

    expected = export_table(cluster.primary_dsn)
    database.execute(change)
    assert (
        export_table(make_conninfo(cluster.primary_dsn, options=f"-c fenceline.as_of={lsn}"))
        == expected
    )


def test_transfers_a_partition_table_that_the_catalogs_omit(cluster, database, tmp_path):
    database.execute(
        """CREATE TABLE source (id int) PARTITION BY LIST (id);
        CREATE TABLE source_1 PARTITION OF source FOR VALUES IN (1);
        ALTER TABLE source ADD PARTITION p2 DEFAULT; INSERT INTO source VALUES (1), (2)"""
    )

    def run_command(name, table):
        arguments = [name, f"--table={table}", "rows.parquet"]
        return run_transfer_command(cluster.primary_dsn, tmp_path, *arguments).stderr

    assert run_command("export", "source_1") == ""
    assert "pass that table as --table" in run_command("import", "source_1")
    assert run_command("import", "source") == ""
    assert database.execute("TABLE source ORDER BY 1").fetchall() == [(1,), (1,), (2,)]
