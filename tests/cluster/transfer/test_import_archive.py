"""The deletion of one table's entries lets no other table load their rows twice."""

import pytest
from support.object_source import MONTH_FILES, MONTH_ROWS

DELETE_ENTRIES = "DELETE FROM fenceline_imported_files WHERE "
OWN_ENTRIES = "table_oid = '{}'::regclass::oid::bigint"
EXCHANGE = "ALTER TABLE target EXCHANGE PARTITION p2 WITH TABLE source"
DECLARATION = """INSERT INTO fenceline_imported_files
    VALUES ('target'::regclass::oid::bigint, '', '', now())"""


def confirm_refused_files(source):
    """Requires a refusal that changes no row, and runs the statement in its message."""
    rows = source.read_rows()
    output = source.run_import(exit_status=1)
    assert source.read_rows() == rows
    source.database.execute(output.partition(", run ")[2])


@pytest.fixture(autouse=True)
def staging_table(database, source):
    source.write_objects(MONTH_FILES)
    database.execute("CREATE TABLE source (LIKE target)")


@pytest.mark.parametrize(
    "condition",
    [OWN_ENTRIES.format("source"), "table_name = 'source'", "url LIKE 's3://%/month=2/%'"],
    ids=["oid", "name", "url"],
)
def test_refuses_files_of_a_staging_table_without_entries(database, source, condition):
    source.run_import(key="month=1")
    source.run_import(key="month=2", table="source")
    database.execute(f"{EXCHANGE}; {DELETE_ENTRIES} {condition}")
    confirm_refused_files(source)
    source.run_import()
    assert source.read_rows() == MONTH_ROWS


def test_one_statement_confirms_each_load_of_a_staging_table(database, source):
    for month in (1, 2):
        source.run_import(key=f"month={month}", table="source")
        database.execute("INSERT INTO target TABLE source; TRUNCATE source")
        database.execute(DELETE_ENTRIES + OWN_ENTRIES.format("source"))
    confirm_refused_files(source)
    source.run_import()
    assert source.read_rows() == MONTH_ROWS


def test_declaration_does_not_cover_a_later_load_of_the_same_file(database, source):
    source.run_import(key="month=2", table="source")
    database.execute(f"TRUNCATE source; {DELETE_ENTRIES} {OWN_ENTRIES.format('source')}")
    database.execute(DECLARATION)
    source.run_import(key="month=2", table="source")
    database.execute(f"{EXCHANGE}; {DELETE_ENTRIES} {OWN_ENTRIES.format('source')}")
    confirm_refused_files(source)


def test_table_loads_its_own_files_again(database, source):
    source.run_import(table="source")
    database.execute(
        f"""DELETE FROM source; INSERT INTO source VALUES (0, 0);
        {DELETE_ENTRIES} {OWN_ENTRIES.format("source")}; ALTER TABLE source RENAME TO renamed"""
    )
    output = source.run_import(table="renamed")
    database.execute("ALTER TABLE renamed RENAME TO source")
    assert "imported 6 rows" in output


def test_entries_of_release_3_are_archived(database, source):
    source.run_import(key="month=2", table="source")
    database.execute(
        f"""{EXCHANGE}; {DELETE_ENTRIES} table_oid < 0;
        ALTER TABLE fenceline_imported_files DROP table_name, DROP table_identity"""
    )
    source.run_import(key="month=2", table="source", exit_status=1)
    database.execute(DELETE_ENTRIES + OWN_ENTRIES.format("source"))
    confirm_refused_files(source)
    source.run_import()
    assert source.read_rows() == MONTH_ROWS
