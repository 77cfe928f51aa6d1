"""Partition DDL, and refused changes that must leave no trace."""

import pytest
from support.statements import copy_in, expect_error

SELECT_ALL = "SELECT *, 'lines' FROM lines UNION ALL SELECT *, 'staging' FROM staging ORDER BY 4, 1"


@pytest.fixture
def connection(cluster):
    with cluster.connect() as connection:
        connection.execute(
            """DROP TABLE IF EXISTS lines, staging, other;
            CREATE TABLE lines (id bigint, billed_on date, amount numeric(18,4) NOT NULL,
                                PRIMARY KEY (id, billed_on)) PARTITION BY RANGE (billed_on);
            CREATE INDEX ON lines (amount);
            CREATE TABLE staging (LIKE lines INCLUDING ALL);
            CREATE TABLE other (id bigint);
            ALTER TABLE lines
              ADD PARTITION january FOR VALUES FROM ('2026-01-01') TO ('2026-02-01'),
              ADD PARTITION february FOR VALUES FROM (date '2026-01-31' + 1) TO ('2026-03-01');
            INSERT INTO lines VALUES (1, '2026-01-31', 1), (2, '2026-02-01', 2);
            INSERT INTO staging VALUES (3, '2026-01-01', 3)"""
        )
        yield connection


def get_ids(connection, table):
    return [row[0] for row in connection.execute(f"SELECT id FROM {table} ORDER BY id")]


@pytest.mark.parametrize(
    ("sqlstate", "sql", "copy_data"),
    [
        ("42601", "ALTER TABLE lines DROP PARTITION january february", None),
        ("42P01", "ALTER TABLE lines DROP PARTITION january, DROP PARTITION march", None),
        (
            "42P07",
            "ALTER TABLE lines ADD PARTITION january FOR VALUES FROM (MINVALUE) TO ('2000-01-01')",
            None,
        ),
        (
            "42P17",
            "ALTER TABLE lines ADD PARTITION p FOR VALUES FROM ('2026-02-28') TO (MAXVALUE)",
            None,
        ),
        (
            "42P17",
            "ALTER TABLE lines ADD PARTITION p FOR VALUES FROM ('2027-01-01') TO ('2027-01-01')",
            None,
        ),
        ("42P16", "ALTER TABLE lines ADD PARTITION p FOR VALUES IN ('2027-01-01')", None),
        (
            "22008",
            "ALTER TABLE lines ADD PARTITION p FOR VALUES FROM ('2027-02-30') TO (MAXVALUE)",
            None,
        ),
        ("42P17", "ALTER TABLE staging ADD PARTITION p FOR VALUES IN (1)", None),
        ("23514", "ALTER TABLE lines EXCHANGE PARTITION february WITH TABLE staging", None),
        ("42804", "ALTER TABLE lines EXCHANGE PARTITION january WITH TABLE other", None),
        ("42809", "ALTER TABLE lines EXCHANGE PARTITION january WITH TABLE lines", None),
        ("23505", "INSERT INTO lines VALUES (9, '2026-02-02', 0), (1, '2026-01-31', 0)", None),
        ("23514", "INSERT INTO lines VALUES (9, '2026-02-02', 0), (9, '2026-03-01', 0)", None),
        ("22P02", "COPY lines FROM STDIN CSV", "9,2026-01-02,1\n10,2026-01-02,x\n"),
        ("22P04", "COPY lines FROM STDIN CSV", "9,2026-01-02,1\n10,2026-01-02\n"),
        ("23502", "COPY lines FROM STDIN CSV", "9,2026-01-02,1\n10,2026-01-02,\n"),
        ("23505", "COPY lines FROM STDIN CSV", "9,2026-01-02,1\n9,2026-01-02,2\n"),
        ("0A000", "ALTER TABLE lines ADD UNIQUE (amount)", None),
        ("42809", "TRUNCATE ONLY staging, ONLY lines", None),
        ("0A000", "REVOKE ALL ON SCHEMA public FROM PUBLIC", None),
        ("42P16", "ALTER TABLE ONLY lines DROP amount", None),
        ("42P16", "ALTER TABLE ONLY lines ADD memo text", None),
        ("42P16", "ALTER TABLE ONLY lines RENAME amount TO total", None),
        ("0A000", "ALTER TABLE ONLY lines ALTER amount DROP NOT NULL", None),
    ],
)
def test_refused_change_has_its_sqlstate_and_changes_nothing(connection, sqlstate, sql, copy_data):
    def observe_state():
        return [
            connection.execute(query).fetchall()
            for query in (
                SELECT_ALL,
                "SELECT * FROM fenceline.partitions",
                "SELECT fenceline_commit_lsn()",
            )
        ]

    expected = observe_state()
    with expect_error(sqlstate):
        copy_in(connection, sql, copy_data) if copy_data else connection.execute(sql)
    assert observe_state() == expected


def test_replica_follows_exchange_truncate_and_drop(cluster, connection):
    for clause, expected_ids in [
        ("EXCHANGE PARTITION january WITH TABLE staging", [2, 3]),
        ("TRUNCATE PARTITION february", [3]),
        ("DROP PARTITION january, DROP PARTITION IF EXISTS january", []),
    ]:
        connection.execute(f"ALTER TABLE lines {clause}")
        with cluster.connect_after(connection) as replica:
            assert get_ids(replica, "lines") == expected_ids
            assert get_ids(replica, "staging") == [1]


def test_list_partitions_with_interleaved_values_hold_their_own_rows(connection):
    connection.execute(
        """CREATE TABLE regions (id int, code text) PARTITION BY LIST (code);
        ALTER TABLE regions ADD PARTITION outer_codes FOR VALUES IN ('z', 'a', 'a'),
                            ADD PARTITION inner_codes FOR VALUES IN ('m');
        INSERT INTO regions VALUES (1, 'a'), (2, 'm'), (3, 'z')"""
    )
    with expect_error("42P17"):
        connection.execute("ALTER TABLE regions ADD PARTITION p FOR VALUES IN ('b', 'z')")
    with expect_error("23514"):
        connection.execute("INSERT INTO regions VALUES (4, 'b')")
    connection.execute("ALTER TABLE regions DROP PARTITION outer_codes")
    assert get_ids(connection, "regions") == [2]


def test_only_is_accepted_where_no_partition_would_differ(connection):
    connection.execute(
        """ALTER TABLE ONLY lines ALTER amount SET DEFAULT 7, OWNER TO CURRENT_USER,
          DROP IF EXISTS missing, ADD IF NOT EXISTS amount int;
        ALTER TABLE ONLY staging DROP amount; CREATE INDEX ON ONLY staging (id)"""
    )
    insert = "INSERT INTO lines VALUES (9, '2026-01-02') RETURNING amount"
    assert connection.execute(insert).fetchone() == (7,)
    connection.execute("ALTER TABLE lines DROP PARTITION january, DROP PARTITION february")
    connection.execute("ALTER TABLE ONLY lines DROP amount")
    assert len(connection.execute("TABLE lines").description) == 2
