"""Observes statements that wait for another transaction."""

from support.server import fetch_metrics
from support.waiting import wait_until


def count_transaction_waits(http_url, reason):
    """`reason` is "lock" or "commit"."""
    return fetch_metrics(http_url).get(f'fenceline_transaction_waits_total{{reason="{reason}"}}', 0)


def start_blocked_statement(cluster, executor, connection, sql):
    """Returns the future of `sql` once the primary has queued it for a lock."""
    http_url = cluster.http_urls["candidate-1"]
    wait_count = count_transaction_waits(http_url, "lock")
    future = executor.submit(connection.execute, sql)
    wait_until(lambda: count_transaction_waits(http_url, "lock") > wait_count)
    return future
