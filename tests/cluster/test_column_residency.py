"""Replicas hold the columns that are read most for their size, and answer from packed pages."""

import itertools

import pytest
from support.server import fetch_metrics
from support.waiting import wait_until

STORE_READS = 'fenceline_cache_reads_total{tier="store"}'
DIRECT_LOOKUPS = "fenceline_cache_direct_lookups_total"


def get_metric(cluster, name):
    return fetch_metrics(cluster.http_urls["replica-1"]).get(name, 0)


def test_totals_need_no_store_read_although_the_table_exceeds_the_disk(start_cluster):
    options = ("--slice-reads=always", "--memory-cache=1MiB", "--disk-cache=2MiB")
    cluster = start_cluster(*options, replicas=1)
    writer = cluster.connect()
    writer.execute(
        """CREATE TABLE lines (account int, line int, amount int, note text,
                              PRIMARY KEY (account, line));
        INSERT INTO lines SELECT g / 4, g % 4, g, md5(g::text) || md5((-g)::text)
        FROM generate_series(0, 159999) g"""
    )
    reader = cluster.connect_after(writer, "replica-1")
    # Each round uses new keys, so that no cached result answers it.
    key_offsets = itertools.count()

    def count_store_reads(expression, compute_expected):
        earlier_count = get_metric(cluster, STORE_READS)
        for account in range(next(key_offsets), 40_000, 300):
            row = reader.execute(f"SELECT {expression} FROM lines WHERE account = %s", [account])
            assert row.fetchone() == (compute_expected(account),)
        return get_metric(cluster, STORE_READS) - earlier_count

    wait_until(lambda: count_store_reads("sum(amount)", lambda account: 16 * account + 6) == 0)
    assert count_store_reads("sum(length(note))", lambda account: 4 * 64) > 0


def test_correction_leaves_the_other_row_groups_and_key_counts_cached(start_cluster):
    cluster = start_cluster("--slice-reads=always", "--memory-cache=1MiB", replicas=1)
    writer = cluster.connect()
    writer.execute(
        """CREATE TABLE lines (account int, line int, note text, PRIMARY KEY (account, line));
        INSERT INTO lines SELECT g / 8 * 2, g % 8, md5(g::text) FROM generate_series(0, 40959) g"""
    )
    wait_until(lambda: get_metric(cluster, "fenceline_fill_held_bytes") > 600_000)
    earlier_count = get_metric(cluster, STORE_READS)
    writer.execute("INSERT INTO lines VALUES (5001, 0, 'credit')")
    reader = cluster.connect_after(writer)
    for account in range(1, 10_000, 125):
        rows = reader.execute("SELECT note FROM lines WHERE account = %s", [account]).fetchall()
        assert len(rows) == (8 if account % 2 == 0 else account == 5001)
    # Of 40 row groups: the corrected one, which may be split, and the new metadata.
    assert get_metric(cluster, STORE_READS) - earlier_count <= 6


@pytest.mark.parametrize("slice_reads", ["always", "never"])
def test_resident_pages_follow_corrections_and_column_changes(start_cluster, slice_reads):
    options = (f"--slice-reads={slice_reads}", "--memory-cache=1MiB", "--disk-cache=64MiB")
    cluster = start_cluster(*options, replicas=1)
    writer = cluster.connect()
    writer.execute(
        """CREATE TABLE lines (account text, line int, is_paid bool, units int2, total int8,
            rate float4, tax float8, price numeric(18,4), balance numeric(38,6), due date,
            rated timestamptz, token uuid, digest bytea, note text, PRIMARY KEY (account, line));
        INSERT INTO lines SELECT 'A' || lpad((g / 10)::text, 3, '0'), g, h % 2 = 0,
            nullif(h % 5, 0), CASE h % 9 WHEN 0 THEN -9223372036854775807 - 1
                WHEN 1 THEN 9223372036854775807 ELSE h END,
            h / 7.0, CASE WHEN h % 97 = 0 THEN 'Infinity'::float8 ELSE h / 100.0 END, h / 100.0,
            h::numeric(20,0) * -1000000000000, date '2026-01-01' + (h % 30)::int,
            to_timestamp(h), md5(g::text)::uuid, decode(md5(h::text), 'hex'),
            CASE h % 4 WHEN 0 THEN NULL WHEN 1 THEN '' ELSE 'Größe ' || h % 3 || ' ' || h END
        FROM (SELECT g, g::int8 * g * 48271 % 1000003 AS h FROM generate_series(0, 9999) g) s"""
    )
    queries = [
        f"SELECT * FROM lines WHERE {condition}"
        for account in ("A000", "A025", "A102", "A500", "A999", "B")
        for condition in (
            f"account = '{account}' ORDER BY line",
            f"account = '{account}' AND units = 2 ORDER BY line",
            f"account = '{account}' ORDER BY line DESC LIMIT 8",
            f"account >= '{account}' AND account < 'A130' ORDER BY account, line LIMIT 300",
        )
    ] + ["SELECT * FROM lines WHERE line % 50 = 0 ORDER BY line"]

    def is_filled():
        expected_size = get_metric(cluster, "fenceline_fill_expected_bytes")
        return get_metric(cluster, "fenceline_fill_held_bytes") == expected_size > 300_000

    wait_until(is_filled)
    for change in (
        "SELECT 1",
        "UPDATE lines SET note = 'corrected' WHERE account = 'A500' AND line = 5003",
        "DELETE FROM lines WHERE account = 'A000' AND line = 0",
        "ALTER TABLE lines ADD COLUMN region text DEFAULT 'EU'",
        "ALTER TABLE lines DROP COLUMN total",
        "ALTER TABLE lines ADD COLUMN total int8",
    ):
        writer.execute(change)
        reader = cluster.connect_after(writer, "replica-1")
        wait_until(is_filled)
        for query in queries:
            assert reader.execute(query).fetchall() == writer.execute(query).fetchall(), query
    assert (get_metric(cluster, DIRECT_LOOKUPS) > 0) == (slice_reads == "always")
