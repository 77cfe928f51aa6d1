"""Totals that owners compute equal those of the general engine."""

import itertools

from support.planned_table import get_metric

FALLBACKS = "fenceline_lookup_fallbacks_total"
SETUP = """
CREATE TABLE lines (account integer, day date, line integer, product text, amount numeric(12, 2),
  large bigint, wide numeric(30, 4), PRIMARY KEY (account, day, line));
INSERT INTO lines SELECT a, date '1994-11-20' + l / 3, l, nullif(l % 23, 0)::text,
  nullif(l % 5, 0) * 1.25 - 3, 4000000000000000000 + l, l * 1e20
  FROM generate_series(1, 4) a, generate_series(1, 1200) l WHERE l <= 6 ^ a;
INSERT INTO lines (account, day, line) VALUES (3, 'infinity', 1), (3, '-infinity', 1);
ALTER TABLE lines ADD added integer DEFAULT 7
"""
KEYS = ["date_trunc('month', day)", "product", "line % 2", "()"]
AGGREGATES = [
    "count(*), sum(amount), count(amount), avg(amount)",
    "sum(large), sum(wide), sum(line)",
    "count(product), count(*)",
    "sum(added), count(*)",
    "count(*), min(amount), sum(amount + 1), count(DISTINCT amount)",
]
CONDITIONS = [
    "account = 3",
    "account <= 4",
    "account = 4 AND day > '1995-01-10'",
    "account IN (2, 4)",
    "account = 4 AND amount > 0",
    "account = 9",
]


def test_totals_match_general_engine(start_cluster):
    cluster = start_cluster("--slice-reads=always", replicas=2)
    writer = cluster.connect()
    writer.execute(SETUP)
    lookups, general = (cluster.connect_after(writer) for _ in range(2))
    general.execute("SET fenceline.enable_lookups = off")

    def check_totals(key, aggregates, condition):
        sql = f"SELECT {aggregates} FROM lines WHERE {condition} GROUP BY {key}"
        actual, expected = (
            sorted(map(str, session.execute(sql.removesuffix("GROUP BY ()"))))
            for session in (lookups, general)
        )
        assert actual == expected, sql

    for case in itertools.product(KEYS, AGGREGATES, CONDITIONS):
        check_totals(*case)
    case_count = len(KEYS) * len(AGGREGATES) * len(CONDITIONS)
    assert get_metric(cluster, "replica-1", "fenceline_lookups_total") == case_count
    # This zone has skipped 1994-12-31.
    for session in (lookups, general):
        session.execute("SET TimeZone = 'Pacific/Kiritimati'")
    check_totals(KEYS[0], AGGREGATES[0], CONDITIONS[0])


def test_totals_of_many_rows_stay_a_lookup(start_cluster):
    cluster = start_cluster("--slice-reads=always", replicas=1)
    writer = cluster.connect()
    writer.execute(
        "CREATE TABLE lines (account integer, line integer, PRIMARY KEY (account, line))"
        " PARTITION BY RANGE (line)"
    )
    for start in range(0, 40_000, 4000):
        bounds = f"FROM ({start}) TO ({start + 4000})"
        writer.execute(f"ALTER TABLE lines ADD PARTITION p{start} FOR VALUES {bounds}")
    writer.execute("INSERT INTO lines SELECT 1, generate_series(0, 39999)")
    sql = "SELECT count(*), sum(line) FROM lines WHERE account = 1"
    assert cluster.connect_after(writer).execute(sql).fetchall() == [(40_000, sum(range(40_000)))]
    assert get_metric(cluster, "replica-1", FALLBACKS) == 0
