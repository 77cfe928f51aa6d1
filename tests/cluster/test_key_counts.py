"""A lookup reads only the row groups that hold its key, and that its LIMIT needs."""

import pytest
from support.planned_table import get_metric

STORE_READS = 'fenceline_cache_reads_total{tier="store"}'
WEEK_COUNT = 24
ROWS_PER_WEEK = 7
KEY_EXPRESSIONS = {
    "bigint": "1000 * {}",
    "text": "'account-' || {}",
    "uuid": "md5(({})::text)::uuid",
}
LAYOUTS = {
    "range": ("account, week, line", "RANGE"),
    "list": ("account, week, line", "LIST"),
    "other key order": ("account, line, week", "RANGE"),
    "tenant": ("tenant, account, week, line", "RANGE"),
}


def create_lines(writer, key_type, layout):
    """Each even account N has rows in the weeks below N % 32."""
    key, method = LAYOUTS[layout]
    bounds = "FROM ({}) TO ({})" if method == "RANGE" else "IN ({})"
    partitions = "".join(
        f"ALTER TABLE lines ADD PARTITION p{week} FOR VALUES {bounds.format(week, week + 1)};"
        for week in range(WEEK_COUNT)
    )
    writer.execute(
        f"CREATE TABLE lines (account {key_type}, week integer, line integer, note text,"
        f" tenant integer DEFAULT 1, PRIMARY KEY ({key}))"
        f" PARTITION BY {method} (week); {partitions}"
        f"INSERT INTO lines SELECT {KEY_EXPRESSIONS[key_type].format('a')}, w, l,"
        " md5(concat(a, ' ', w, ' ', l)) FROM generate_series(100, 300, 2) a,"
        f" generate_series(0, {WEEK_COUNT - 1}) w, generate_series(1, {ROWS_PER_WEEK}) l"
        " WHERE w < a % 32"
    )


@pytest.mark.parametrize("slice_reads", ["always", "never"])
@pytest.mark.parametrize(
    ("key_type", "layout"),
    [(key_type, "range") for key_type in KEY_EXPRESSIONS]
    + [("bigint", "list"), ("text", "other key order"), ("uuid", "tenant")],
)
def test_lookup_reads_only_required_row_groups(start_cluster, key_type, layout, slice_reads):
    cluster = start_cluster("--warm-cache=false", f"--slice-reads={slice_reads}", replicas=1)
    writer = cluster.connect()
    create_lines(writer, key_type, layout)
    reader = cluster.connect_after(writer)

    def run_lookup(account, clauses=""):
        key = KEY_EXPRESSIONS[key_type].format(account)
        (value,) = writer.execute(f"SELECT ({key})::text").fetchone()
        initial_count = get_metric(cluster, "replica-1", STORE_READS)
        condition = f"account = '{value}'" + " AND tenant = 1" * (layout == "tenant")
        rows = reader.execute(f"SELECT week, line FROM lines WHERE {condition} {clauses}")
        return rows.fetchall(), get_metric(cluster, "replica-1", STORE_READS) - initial_count

    def list_rows(week_count):
        return [(week, line + 1) for week in range(week_count) for line in range(ROWS_PER_WEEK)]

    run_lookup(201)  # Loads the manifests.
    assert run_lookup(203) == ([], 0)
    # Without slices, rounds of 1, 2, 4, ... whole partitions reach the account's last week.
    reads_rounds = slice_reads == "never" and layout in ("list", "other key order")
    assert run_lookup(192 + 8, "ORDER BY week DESC, line DESC LIMIT 20") == (
        list_rows(8)[::-1][:20],
        8 if reads_rounds else 3,
    )
    assert run_lookup(192 + 10, "ORDER BY week, line LIMIT 7") == (
        list_rows(1),
        0 if reads_rounds else 1,
    )

    writer.execute(f"INSERT INTO lines VALUES ({KEY_EXPRESSIONS[key_type].format(203)}, 3, 1)")
    reader = cluster.connect_after(writer)
    assert run_lookup(203)[0] == [(3, 1)]
