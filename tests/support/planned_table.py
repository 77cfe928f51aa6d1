"""A table that is larger than the pool, whose residency plan therefore shows its popularity."""

import hashlib

from support.server import fetch_metrics
from support.waiting import wait_until

MONTH_COUNT = 16
ACCOUNT_COUNT = 8000
# Two replicas hold two copies of two months, and less than half of the table.
POOL_OPTIONS = ("--disk-cache=2MiB",)
LOOKUP = "SELECT note FROM lines WHERE account = %s AND month = %s"


def create_lines(cluster, month_count=MONTH_COUNT, account_count=ACCOUNT_COUNT):
    with cluster.connect() as primary:
        primary.execute(
            "CREATE TABLE lines (account integer, month integer, note text,"
            " PRIMARY KEY (account, month)) PARTITION BY RANGE (month)"
        )
        for month in range(month_count):
            bounds = f"FROM ({month}) TO ({month + 1})"
            primary.execute(f"ALTER TABLE lines ADD PARTITION p{month} FOR VALUES {bounds}")
        primary.execute(
            "INSERT INTO lines SELECT a, m, md5(a || '.' || m) || md5(m || ':' || a)"
            f" FROM generate_series(1, {account_count}) a, generate_series(0, {month_count - 1}) m"
        )


def compute_note(account, month):
    parts = (f"{account}.{month}", f"{month}:{account}")
    return "".join(hashlib.md5(part.encode()).hexdigest() for part in parts)


def check_lookups(cluster, months, name="replica-1"):
    """Reads accounts of every key range in each of `months`, and checks the answers."""
    with cluster.connect(name) as replica:
        replica.execute("SET fenceline.read_consistency = 'latest'")
        assert replica.execute("SELECT 1 FROM lines LIMIT 0").fetchall() == []
        replica.execute("RESET fenceline.read_consistency")
        for account in range(1, ACCOUNT_COUNT, 79):
            for month in months:
                note = compute_note(account, month)
                assert replica.execute(LOOKUP, (account, month)).fetchall() == [(note,)]


def list_replicated_months(cluster):
    """Returns the months of which the primary plans two copies."""
    with cluster.connect() as primary:
        rows = primary.execute("SELECT partition_name FROM fenceline.cache WHERE target_copies = 2")
        return {int(name[1:]) for (name,) in rows}


def make_popular(cluster, month):
    """Reads `month` until it is the only one with two copies."""

    def is_planned():
        check_lookups(cluster, [month])
        return list_replicated_months(cluster) == {month}

    wait_until(is_planned)


def list_cached_fractions(cluster):
    with cluster.connect() as primary:
        return [
            value for (value,) in primary.execute("SELECT cached_fraction FROM fenceline.cache")
        ]


def wait_until_resident(cluster):
    """Waits until the pool holds two copies of every month."""
    query = "SELECT bool_and(target_copies = 2 AND cached_fraction = 1) FROM fenceline.cache"
    with cluster.connect() as primary:
        wait_until(lambda: primary.execute(query).fetchone()[0])


def get_metric(cluster, name, metric):
    return fetch_metrics(cluster.http_urls[name]).get(metric, 0)
