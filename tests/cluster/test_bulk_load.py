"""Statements that fill an empty partition with several chunks of blocks."""

import contextlib
import hashlib
import random
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.server import fetch_metrics
from support.statements import copy_in, copy_out, expect_error
from support.waiting import wait_until

pytestmark = pytest.mark.emulator
#: About 120 MB, or three chunks.
ROW_COUNT = 60_000
NOTE_SIZE = 2000
COLUMNS = "id integer, part integer, code integer, note text"


def get_code(row_id):
    return row_id * 7919 % 10007


def format_rows(ids, get_part=lambda row_id: 0):
    def format_row(row_id):
        note = hashlib.md5(b"%d" % row_id).hexdigest().encode() * (NOTE_SIZE // 32)
        return b"%d\t%d\t%d\t%s\n" % (row_id, get_part(row_id), get_code(row_id), note)

    return b"".join(map(format_row, ids))


@pytest.fixture
def load_cluster(start_cluster):
    cluster = start_cluster("--retention=0s", "--query-memory=4GiB", replicas=0)
    cluster.store.set_listing_delay(0)
    return cluster


def create_table(connection, key=", PRIMARY KEY (id, part)"):
    connection.execute(
        f"""CREATE TABLE t ({COLUMNS}{key}) PARTITION BY LIST (part);
        ALTER TABLE t ADD PARTITION p0 FOR VALUES IN (0), ADD PARTITION p1 FOR VALUES IN (1);
        CREATE INDEX ON t (code)"""
    )


def check_lookups(connection):
    for code in (0, get_code(1), get_code(ROW_COUNT - 1), 5000):
        rows = connection.execute("SELECT id FROM t WHERE code = %s ORDER BY id", [code])
        assert [row[0] for row in rows] == [n for n in range(ROW_COUNT) if get_code(n) == code]


def count_uploads(cluster, object_class):
    return cluster.store.get_statistics()["requests_by_class"]["candidate"][object_class]["PUT"]


@pytest.mark.parametrize("order", ["sorted", "shuffled", "keyless"])
def test_load_writes_each_object_once(load_cluster, order):
    connection = load_cluster.connect()
    create_table(connection, *([""] if order == "keyless" else []))
    ids = list(range(ROW_COUNT))
    if order != "sorted":
        random.Random(1).shuffle(ids)
    assert copy_in(connection, "COPY t FROM STDIN", format_rows(ids)) == ROW_COUNT
    stored_ids = ids if order == "keyless" else sorted(ids)
    assert copy_out(connection, "COPY t TO STDOUT") == format_rows(stored_ids)
    check_lookups(connection)
    load_cluster.wait_for_collection()
    block_count = sum(key.endswith(".parquet") for key in load_cluster.store.list_keys())
    assert count_uploads(load_cluster, "parquet") == block_count > 3
    assert count_uploads(load_cluster, "index") == 1


@pytest.mark.parametrize("interruption", ["lower_key", "other_partition"])
def test_load_continues_after_a_row_that_cannot_be_appended(load_cluster, interruption):
    connection = load_cluster.connect()
    create_table(connection)
    ids = list(range(ROW_COUNT))
    special_id = ROW_COUNT - 100
    if interruption == "lower_key":
        ids.insert(special_id, ids.pop(1))

    def get_part(row_id):
        return int(interruption == "other_partition" and row_id == special_id)

    assert copy_in(connection, "COPY t FROM STDIN", format_rows(ids, get_part)) == ROW_COUNT
    expected = format_rows(sorted(ids, key=lambda row_id: (get_part(row_id), row_id)), get_part)
    assert copy_out(connection, "COPY t TO STDOUT") == expected
    check_lookups(connection)
    load_cluster.wait_for_collection()


def test_failed_load_changes_nothing(load_cluster):
    connection = load_cluster.connect()
    create_table(connection)
    ids = list(range(ROW_COUNT))
    for loaded_ids, duplicate_id in (
        ([*ids, ids[-1]], ids[-1]),
        ([*reversed(ids), 20_000], 20_000),
    ):
        with expect_error("23505") as raised:
            copy_in(connection, "COPY t FROM STDIN", format_rows(loaded_ids))
        assert f"=({duplicate_id}, 0) already exists" in raised.value.diag.message_detail
    with expect_error("22P02"):
        copy_in(connection, "COPY t FROM STDIN", format_rows(ids) + b"x\t0\t0\t\n")
    assert connection.execute("SELECT count(*) FROM t").fetchone() == (0,)
    wait_until(lambda: count_uploads(load_cluster, "parquet") > 1)


def test_load_refuses_a_key_that_two_chunks_share(load_cluster):
    connection = load_cluster.connect()
    create_table(connection)
    # The first two rows form one sorted run, and each is a chunk by itself.
    note = b"x" * (50 << 20)
    rows = b"3\t0\t0\t\n1\t0\t0\t\n2\t0\t0\t%s\n2\t0\t0\t%s\n" % (note, note)
    with expect_error("23505"):
        copy_in(connection, "COPY t FROM STDIN", rows)


def test_pending_uploads_take_little_memory_once_optional_memory_is_exhausted(start_cluster):
    cluster = start_cluster("--query-memory=512MiB", replicas=0)
    generator = random.Random(1)
    rows = b"".join(
        b"%d\t%s\n" % (n, generator.randbytes(2000).hex().encode()) for n in range(12_000)
    )
    for index in range(11):
        cluster.connect().execute(f"CREATE TABLE t{index} (id integer PRIMARY KEY, note text)")
    with contextlib.ExitStack() as stack, ThreadPoolExecutor(1) as pool:
        # Each COPY holds a grant of 32 MiB, and optional memory ends at 11/16 of the budget.
        for index in range(1, 11):
            cursor = stack.enter_context(cluster.connect()).cursor()
            copy = stack.enter_context(cursor.copy(f"COPY t{index} FROM STDIN"))
            copy.write(b"0\t%s\n" % (b"x" * (512 << 10)))
        http_url = cluster.http_urls["candidate-1"]
        wait_until(lambda: fetch_metrics(http_url)["fenceline_query_memory_bytes"] >= 320 << 20)

        hold = cluster.store.add_fault("hold_before", method="PUT", key="*.parquet", delay_ms=700)
        load = pool.submit(copy_in, cluster.connect(), "COPY t0 FROM STDIN", rows)
        held_counts = []
        wait_until(lambda: held_counts.append(cluster.store.get_fault(hold)["held"]) or load.done())
        assert load.result() == 12_000
        # A block has at least 2 MB, except the last one, and 6 MiB are always allowed.
        assert 1 <= max(held_counts) <= 4
