"""A replica loads the row groups that a restore brings back."""

import pytest
from support.server import fetch_metrics
from support.waiting import wait_until

UPDATED_IDS = range(2500, 97500, 3100)
FILL_BYTES = 'fenceline_fill_bytes_total{source="store"}'
STORE_READS = 'fenceline_cache_reads_total{tier="store"}'


@pytest.mark.uninstrumented("loads a table of 100,000 rows twice")
def test_piece_with_gaps_is_loaded_again_after_a_restore(start_cluster):
    cluster = start_cluster(
        "--history-retention=168h", "--migration-interval=1h", "--disk-cache=64MiB"
    )

    def fetch_metric(name):
        return fetch_metrics(cluster.http_urls["replica-1"]).get(name, 0)

    def is_loaded():
        query = "SELECT min(cached_fraction) FROM fenceline.cache"
        return writer.execute(query).fetchone() == (1,)

    cluster.send_signal("replica-1")
    with cluster.connect() as writer:
        writer.execute("CREATE TABLE lines (id integer PRIMARY KEY, note text)")
        writer.execute("INSERT INTO lines SELECT n, md5(n::text) FROM generate_series(1, 100000) n")
        (lsn,) = writer.execute("SELECT fenceline_commit_lsn()").fetchone()
        writer.execute("UPDATE lines SET note = 'wrong' WHERE id = ANY (%s)", [list(UPDATED_IDS)])
        cluster.start_node("replica-1")
        wait_until(is_loaded)
        loaded_size = fetch_metric(FILL_BYTES)
        writer.execute(f"RESTORE TABLE lines FOR SYSTEM_VERSION AS OF {lsn}")
        wait_until(lambda: fetch_metric(FILL_BYTES) > 1.5 * loaded_size)
        wait_until(
            lambda: (
                fetch_metric("fenceline_fill_held_bytes")
                == fetch_metric("fenceline_fill_expected_bytes")
            )
        )
        with cluster.connect_after(writer) as reader:
            read_count = fetch_metric(STORE_READS)
            for key in UPDATED_IDS:
                note = reader.execute("SELECT length(note) FROM lines WHERE id = %s", [key])
                assert note.fetchone() == (32,)
            assert fetch_metric(STORE_READS) - read_count < len(UPDATED_IDS) / 2
