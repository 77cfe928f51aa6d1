"""A LIMIT that stops at the bounds of a partition returns the rows of a full sort."""

import random

import pytest
from support.planned_table import get_metric

PARTITION_COUNT = 12
COLUMNS = ("account", "part", "serial", "day", "flag")


@pytest.mark.parametrize("slice_reads", ["always", "never"])
@pytest.mark.parametrize("key", ["account, serial, part", "account, part, serial"])
def test_limit_matches_full_sort(start_cluster, key, slice_reads):
    """Days overlap those of the next partitions, and serial numbers fall with the partitions."""
    generator = random.Random(1)
    rows = [
        (account, part, -1000 * part + line, 10 * part + generator.randrange(25), line % 7)
        for part in range(PARTITION_COUNT)
        for account in range(12)
        for line in range(generator.choice([0, 0, 1, 5, 20, 600 if account < 4 else 3]))
    ]
    cluster = start_cluster(f"--slice-reads={slice_reads}", replicas=1)
    writer = cluster.connect()
    writer.execute(
        f"CREATE TABLE lines ({' integer, '.join(COLUMNS)} integer, PRIMARY KEY ({key}))"
        " PARTITION BY RANGE (part); CREATE INDEX ON lines (day);"
        + "".join(
            f"ALTER TABLE lines ADD PARTITION p{part} FOR VALUES FROM ({part}) TO ({part + 1});"
            for part in range(PARTITION_COUNT)
        )
    )
    with writer.cursor().copy("COPY lines FROM STDIN") as copy:
        for row in rows:
            copy.write_row(row)
    reader = cluster.connect_after(writer)
    for _ in range(150):
        accounts = generator.sample(range(13), generator.choice([1, 1, 1, 2]))
        condition, is_match = generator.choice(
            [("", lambda _: True), ("AND flag = 3", (3).__eq__), ("AND flag + 1 < 3", (2).__gt__)]
        )
        column = generator.randrange(1, 4)
        direction = generator.choice(["ASC", "DESC"])
        limit, offset = generator.choice([1, 3, 20, 700]), generator.choice([0, 0, 9])
        query = (
            f"SELECT * FROM lines WHERE account IN ({', '.join(map(str, accounts))}) {condition}"
            f" ORDER BY {COLUMNS[column]} {direction}, serial {direction}, account {direction}"
            f" LIMIT {limit} OFFSET {offset}"
        )
        expected = sorted(
            ((row[column], row[2], row) for row in rows if row[0] in accounts and is_match(row[4])),
            reverse=direction == "DESC",
        )[offset : offset + limit]
        assert reader.execute(query).fetchall() == [row for *_, row in expected], query
    assert get_metric(cluster, "replica-1", "fenceline_lookups_total") >= 140

    writer.execute("INSERT INTO lines VALUES (1, 0, 999, NULL, 0)")
    query = "SELECT serial FROM lines WHERE account = 1 ORDER BY day DESC LIMIT 1"
    assert cluster.connect_after(writer).execute(query).fetchall() == [(999,)]
