"""Replicas load what the residency plan assigns to them, and answer from it."""

import filecmp
import hashlib
import itertools
import math
import os
import shutil

import pytest
from support.server import fetch_metrics
from support.waiting import wait_until

REPLICAS = ("replica-1", "replica-2")
ROW_COUNT = 40_000
ALLOCATION_UNIT = 4096
STORE_READS = 'fenceline_cache_reads_total{tier="store"}'
STORE_FILLS = 'fenceline_fill_requests_total{source="store"}'
PEER_FILLS = 'fenceline_fill_requests_total{source="peer"}'
DISK_FILLS = 'fenceline_fill_requests_total{source="disk"}'
LOST_PIECES = "fenceline_cache_lost_pieces_total"


class Pool:
    """Two replicas, which have space for two copies of a table of one partition."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.writer = cluster.connect()
        self.months = []
        # Each read uses new keys, so that no cached result answers it.
        self.key_offsets = itertools.count(1)
        self.writer.execute(
            """CREATE TABLE bills (account int, month int, note text, PRIMARY KEY (account, month))
            PARTITION BY RANGE (month)"""
        )
        self.add_month(1)

        def is_planned_and_filled():
            self.read_accounts([1])
            return self.is_filled()

        wait_until(is_planned_and_filled)

    def add_month(self, month):
        self.writer.execute(
            f"""ALTER TABLE bills ADD PARTITION p{month} FOR VALUES FROM ({month}) TO ({month + 1});
            INSERT INTO bills SELECT g, {month}, md5((g + {month})::text)
            FROM generate_series(1, {ROW_COUNT}) g"""
        )
        self.months.append(month)

    def get_metric(self, name, replicas=REPLICAS):
        urls = (self.cluster.http_urls[replica] for replica in replicas)
        return sum(fetch_metrics(url).get(name, 0) for url in urls)

    def is_filled(self):
        # An MD5 value does not compress below 16 bytes.
        minimum_size = len(self.months) * ROW_COUNT * 16
        return all(
            self.get_metric("fenceline_fill_held_bytes", [replica])
            == self.get_metric("fenceline_fill_expected_bytes", [replica])
            > minimum_size
            for replica in REPLICAS
        )

    def read_accounts(self, accounts):
        query = "SELECT month, note FROM bills WHERE account = %s ORDER BY month"
        for replica in REPLICAS:
            with self.cluster.connect_after(self.writer, replica) as reader:
                for account in accounts:
                    expected = [(month, compute_note(account, month)) for month in self.months]
                    assert reader.execute(query, [account]).fetchall() == expected

    def count_store_reads_of_lookups(self):
        """Reads an account of each row group on each replica."""
        earlier_count = self.get_metric(STORE_READS)
        self.read_accounts(range(next(self.key_offsets), ROW_COUNT, 200))
        return self.get_metric(STORE_READS) - earlier_count

    def get_piece_directory(self, replica):
        return self.cluster.directory / replica / "cache" / "resident"

    def restart_with_only_pieces(self, replica):
        """Empties the memory and the demand-filled disk cache, which answer instead of a piece."""
        self.cluster.send_signal(replica)
        os.waitid(os.P_PID, self.cluster.get_process_id(replica), os.WEXITED | os.WNOWAIT)
        for segment_path in self.get_piece_directory(replica).parent.glob("[0-9]*"):
            segment_path.unlink()
        self.cluster.start_node(replica)
        self.read_accounts([])
        wait_until(self.is_filled)
        wait_until(lambda: self.get_metric("fenceline_cache_members", [replica]) == len(REPLICAS))
        wait_until(lambda: self.get_metric("fenceline_cache_bypassed_members") == 0)

    def has_equal_pieces(self):
        """Whether the files that are equal on both replicas have the size of the planned pieces."""
        first, second = map(self.get_piece_directory, REPLICAS)
        names, _, _ = filecmp.cmpfiles(first, second, os.listdir(second), shallow=False)
        sizes = ((first / name).stat().st_size for name in names)
        equal_size = sum(math.ceil(size / ALLOCATION_UNIT) for size in sizes) * ALLOCATION_UNIT
        return equal_size >= self.get_metric("fenceline_fill_expected_bytes", REPLICAS[:1])


def compute_note(account, month):
    return hashlib.md5(str(account + month).encode()).hexdigest()


@pytest.fixture(params=["always"])
def pool(start_cluster, request):
    options = (f"--slice-reads={request.param}", "--memory-cache=1MiB", "--disk-cache=64MiB")
    return Pool(start_cluster(*options, replicas=len(REPLICAS), zones=len(REPLICAS)))


@pytest.mark.parametrize("pool", ["always", "never"], indirect=True)
def test_answers_planned_and_added_partitions_without_the_store(pool):
    assert pool.count_store_reads_of_lookups() == 0
    pool.add_month(2)
    wait_until(pool.is_filled)
    assert pool.count_store_reads_of_lookups() == 0
    # Both replicas stage each object, so a fill can copy from its own disk.
    assert pool.get_metric(PEER_FILLS) + pool.get_metric(DISK_FILLS) > 0


def overwrite_files(directory):
    for path in directory.iterdir():
        path.write_bytes(bytes(path.stat().st_size))


@pytest.mark.parametrize("damage_directory", [overwrite_files, shutil.rmtree])
def test_copies_damaged_pieces_from_the_other_owner(pool, damage_directory):
    pool.restart_with_only_pieces("replica-1")
    store_fill_count = pool.get_metric(STORE_FILLS)
    peer_fill_count = pool.get_metric(PEER_FILLS)
    damage_directory(pool.get_piece_directory("replica-1"))

    def is_repaired():
        # The replica detects a damaged piece only by reading it.
        pool.count_store_reads_of_lookups()
        return pool.has_equal_pieces() and pool.is_filled()

    wait_until(is_repaired)
    lost_piece_count = pool.get_metric(LOST_PIECES)
    assert pool.count_store_reads_of_lookups() == 0
    assert pool.get_metric(LOST_PIECES) == lost_piece_count > 0
    assert pool.get_metric(PEER_FILLS) > peer_fill_count
    assert pool.get_metric(STORE_FILLS) == store_fill_count


def test_restart_of_all_servers_loads_nothing_again(pool):
    pool.cluster.stop()
    pool.cluster.start()
    pool.writer = pool.cluster.connect()
    pool.read_accounts([])
    wait_until(pool.is_filled)
    assert pool.count_store_reads_of_lookups() == 0
    assert pool.get_metric(STORE_FILLS) + pool.get_metric(PEER_FILLS) == 0
