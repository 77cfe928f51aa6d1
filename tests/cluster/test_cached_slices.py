"""A full disk cache keeps the rows of single keys in place of their row groups."""

from hashlib import md5

from support.planned_table import get_metric
from support.waiting import wait_until

OPTIONS = ("--warm-cache=false", "--slice-reads=always", "--disk-cache=1MiB")
STORE_READS = 'fenceline_cache_reads_total{tier="store"}'
# One account in each of 200 row groups, which take about 4 MB.
ACCOUNTS = range(1, 51_200, 256)


def test_disk_cache_holds_keys_whose_row_groups_exceed_it(start_cluster):
    cluster = start_cluster(*OPTIONS, replicas=1)
    writer = cluster.connect()
    writer.execute(
        "CREATE TABLE lines (account integer, line integer, note text,"
        " PRIMARY KEY (account, line));"
        "INSERT INTO lines SELECT a, l, md5(a || ' ' || l)"
        " FROM generate_series(0, 51199) a, generate_series(0, 3) l"
    )

    def count_reads_after_restart():
        cluster.send_signal("replica-1")
        cluster.start_node("replica-1")
        reader = cluster.connect_after(writer)
        for account in ACCOUNTS:
            notes = [(md5(f"{account} {line}".encode()).hexdigest(),) for line in range(4)]
            for clauses, expected in [
                ("ORDER BY line", notes),
                ("ORDER BY line LIMIT 1", notes[:1]),
                ("ORDER BY line DESC LIMIT 1", notes[3:]),
            ]:
                query = f"SELECT note FROM lines WHERE account = %s {clauses}"
                assert reader.execute(query, [account]).fetchall() == expected
        return get_metric(cluster, "replica-1", STORE_READS)

    assert count_reads_after_restart() >= len(ACCOUNTS)
    wait_until(lambda: count_reads_after_restart() < 10)
