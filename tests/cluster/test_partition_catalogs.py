"""The catalogs derive the rows of partition tables while a statement reads them."""

import re
from pathlib import Path

import pytest

SCHEMA = """
    CREATE SCHEMA billing; SET search_path = billing; CREATE SEQUENCE ids;
    CREATE TABLE lines (month int NOT NULL, id bigint DEFAULT nextval('ids'),
        code text CHECK (code IS NOT NULL), PRIMARY KEY (month, id), UNIQUE (code, month))
        PARTITION BY LIST (month);
    CREATE INDEX ON lines (id); CREATE INDEX ON lines (id); CREATE TABLE lines_2_pkey (id int);
    CREATE TABLE lines_1 PARTITION OF lines FOR VALUES IN ('1');
    CREATE TABLE lines_2 PARTITION OF lines FOR VALUES IN ('2');
    CREATE TABLE others PARTITION OF lines DEFAULT"""
PARTITIONS = "('lines_1'::regclass, 'lines_2'::regclass, 'others'::regclass)"
QUERIES = [
    "SELECT count(*) FROM pg_inherits",
    """SELECT relname, relkind, relispartition, relhassubclass, pg_table_is_visible(oid)
    FROM pg_class WHERE relnamespace = 'billing'::regnamespace""",
    "SELECT relnatts FROM pg_class WHERE relname IN ('lines_1', 'others_pkey', 'missing')",
    "SELECT relname FROM pg_class WHERE relkind = 'i' AND relname LIKE 'lines_2%'",
    """SELECT attname, attnotnull FROM pg_attribute JOIN pg_class c ON c.oid = attrelid
    WHERE relname = 'lines_2' AND attnum > 0""",
    "SELECT attrelid::regclass::text FROM pg_attribute WHERE attname = 'month'",
    f"""SELECT conrelid::regclass::text, conname, contype, conislocal, pg_get_constraintdef(oid)
    FROM pg_constraint WHERE conrelid IN {PARTITIONS}""",
    "SELECT conname FROM pg_constraint WHERE contype = 'u' AND conname LIKE '%code%'",
    "SELECT count(DISTINCT oid) = count(*) FROM pg_constraint",
    "SELECT count(DISTINCT oid), count(*) FROM pg_attrdef",
    f"SELECT pg_get_indexdef(indexrelid) FROM pg_index WHERE indrelid IN {PARTITIONS}",
    "SELECT inhrelid::regclass::text FROM pg_inherits WHERE inhparent = 'lines_pkey'::regclass",
    "SELECT column_name, is_nullable FROM information_schema.columns WHERE table_name = 'others'",
]
TABLE_COUNT = 100
PARTITION_COUNT = 200
COLUMN_COUNT = 200


def test_rows_of_partitions_match_postgres(cluster, postgres):
    with cluster.connect() as database, postgres.connect() as reference:
        for connection in (database, reference):
            connection.execute(SCHEMA)
        for query in QUERIES:
            assert sorted(database.execute(query)) == sorted(reference.execute(query)), query
        with database.transaction():
            database.execute("CREATE TABLE lines_3 PARTITION OF lines FOR VALUES IN (3)")
            query = "SELECT count(*) FROM pg_locks WHERE relation = 'lines_3'::regclass"
            assert database.execute(query).fetchone() == (1,)


@pytest.mark.uninstrumented
def test_memory_does_not_grow_with_the_columns_of_partitions(start_cluster):
    cluster = start_cluster("--query-memory=128MiB", replicas=0)
    status_path = Path(f"/proc/{cluster.get_process_id('candidate-1')}/status")

    def read_peak_size():
        return int(re.search(r"VmHWM:\s+(\d+)", status_path.read_text())[1]) << 10

    columns = ", ".join(f"c{index} int NOT NULL" for index in range(COLUMN_COUNT))
    with cluster.connect() as database:
        with database.transaction():
            for table in range(TABLE_COUNT):
                name = f"t{table:03}"
                database.execute(
                    f"CREATE TABLE {name} ({columns}, PRIMARY KEY (c0)) PARTITION BY LIST (c0);"
                    + "".join(
                        f"CREATE TABLE {name}_{index} PARTITION OF {name} FOR VALUES IN ({index});"
                        for index in range(PARTITION_COUNT)
                    )
                )
        initial_size = read_peak_size()
        column_count = TABLE_COUNT * PARTITION_COUNT * COLUMN_COUNT
        for query, expected in [
            ("SELECT count(*) FROM pg_attribute WHERE attrelid = 't007_7'::regclass", COLUMN_COUNT),
            (
                "SELECT count(*) FROM pg_constraint WHERE contype = 'n' AND NOT conislocal",
                column_count,
            ),
            (
                "SELECT count(*) FROM pg_class WHERE relispartition",
                2 * TABLE_COUNT * PARTITION_COUNT,
            ),
        ]:
            assert database.execute(query).fetchone() == (expected,)
        assert read_peak_size() - initial_size < 256 << 20


@pytest.mark.uninstrumented("creates 40,000 partition tables")
def test_key_columns_do_not_pair_the_equal_names_of_all_tables(start_cluster):
    """Billions of such pairs would outlast the statement's timeout."""
    with start_cluster(replicas=0).connect() as connection:
        for table in range(20):
            connection.execute(
                f"CREATE TABLE t{table} (k int, id int, PRIMARY KEY (k, id)) PARTITION BY LIST (k);"
                + "".join(
                    f"CREATE TABLE t{table}_{key} PARTITION OF t{table} FOR VALUES IN ({key});"
                    for key in range(2000)
                )
            )
        connection.execute(
            """CREATE TABLE notes (line int, month int,
                FOREIGN KEY (line, month) REFERENCES t0 (id, k)); SET statement_timeout = '60s'"""
        )
        query = """SELECT column_name, position_in_unique_constraint
            FROM information_schema.key_column_usage WHERE table_name = 'notes' ORDER BY 1"""
        assert connection.execute(query).fetchall() == [("line", 2), ("month", 1)]
