"""Writes that exceed the memory budget are sorted in a spill file."""

import contextlib
import hashlib
import random
import resource
from pathlib import Path

import psycopg
import pytest
from support.cluster import ENVIRONMENT, Cluster
from support.statements import copy_in, copy_out, expect_error
from support.waiting import wait_until

pytestmark = pytest.mark.uninstrumented(reason="the statements write hundreds of megabytes")

MEMORY_BUDGET = 32 << 20
#: Leaves room for the row groups that a scan reads ahead.
SCAN_MEMORY_BUDGET = 256 << 20
ROW_SIZE = 500
SMALL_ROW_COUNT = MEMORY_BUDGET // ROW_SIZE
PARTITION_COUNT = 300
COLUMNS = "id int, part int, note text, amount numeric(30,2), ratio float8"


class SortingServer:
    def __init__(self, cluster, spill_directory):
        self.cluster = cluster
        self.spill_directory = spill_directory
        self.pid = cluster.get_status()["nodes"][0]["pid"]
        self.connection = cluster.connect()

    def list_spill_files(self):
        paths = []
        for path in Path(f"/proc/{self.pid}/fd").iterdir():
            with contextlib.suppress(FileNotFoundError):
                if path.readlink().is_relative_to(self.spill_directory):
                    paths.append(path)
        return paths

    def get_memory_size(self, field):
        status = Path(f"/proc/{self.pid}/status").read_text()
        return int(status.partition(f"{field}:")[2].split()[0]) << 10

    def create_table(self, is_partitioned=False, key=", PRIMARY KEY (id, part)"):
        if not is_partitioned:
            return self.connection.execute(f"CREATE TABLE t ({COLUMNS}{key})")
        clauses = [f"ADD PARTITION p{n} FOR VALUES IN ({n})" for n in range(PARTITION_COUNT)]
        return self.connection.execute(
            f"""CREATE TABLE t ({COLUMNS}{key}) PARTITION BY LIST (part);
            ALTER TABLE t {", ".join(clauses)}"""
        )

    def copy_rows(self, ids):
        return copy_in(self.connection, "COPY t FROM STDIN", format_rows(ids))

    def export_rows(self):
        return copy_out(self.connection, "COPY t TO STDOUT")


@pytest.fixture
def server(request, tmp_path, monkeypatch):
    budget = getattr(request, "param", MEMORY_BUDGET)
    # Makes the resident size follow the allocated size.
    monkeypatch.setitem(ENVIRONMENT, "MIMALLOC_PURGE_DELAY", "0")
    monkeypatch.setitem(ENVIRONMENT, "MIMALLOC_ALLOW_THP", "0")
    spill_directory = tmp_path / "spill"
    spill_directory.mkdir()
    options = [f"--query-memory={budget}", f"--spill-dir={spill_directory}"]
    with Cluster(tmp_path / "cluster", *options, "--memory-cache=8MiB", replicas=0) as cluster:
        running = SortingServer(cluster, spill_directory)
        with running.connection:
            yield running
        wait_until(lambda: not running.list_spill_files())
    assert not list(spill_directory.iterdir())


def get_partition(row_id):
    return row_id % PARTITION_COUNT


def make_note(row_id):
    """It does not compress, so a decoded block is small beside the budget."""
    return b"%09d" % row_id + hashlib.shake_128(b"%d" % row_id).hexdigest(ROW_SIZE // 2).encode()


def format_rows(ids):
    return b"".join(
        b"%d\t%d\t%s\t%d.50\t%s\n"
        % (n, get_partition(n), make_note(n), n, b"0.25" if n % 7 else b"\\N")
        for n in ids
    )


def shuffle_ids(count):
    return random.Random(count).sample(range(count), count)


@pytest.mark.parametrize("is_partitioned", [False, True])
def test_unsorted_copy_of_ten_times_the_budget(server, is_partitioned):
    ids = shuffle_ids(10 * SMALL_ROW_COUNT)
    server.create_table(is_partitioned)
    initial_size = server.get_memory_size("VmRSS")
    assert server.copy_rows(ids) == len(ids)
    # The cache and the encoding of blocks are outside the budget.
    assert server.get_memory_size("VmHWM") - initial_size < 4 * MEMORY_BUDGET
    expected_ids = sorted(sorted(ids), key=get_partition) if is_partitioned else sorted(ids)
    assert server.export_rows() == format_rows(expected_ids)


def test_rows_without_a_key_keep_their_order(server):
    ids = shuffle_ids(2 * SMALL_ROW_COUNT)
    server.create_table(is_partitioned=True, key="")
    server.copy_rows(ids)
    assert server.export_rows() == format_rows(sorted(ids, key=get_partition))


@pytest.mark.parametrize("server", [SCAN_MEMORY_BUDGET], indirect=True)
def test_insert_select_and_update_merge_with_stored_rows(server):
    count = 4 * SMALL_ROW_COUNT
    server.create_table()
    server.copy_rows(range(0, count, 2))
    server.connection.execute(
        f"""INSERT INTO t SELECT n, 0, rpad(lpad(n::text, 9, '0'), {ROW_SIZE}, 'x')
        FROM (SELECT g::bigint * 7919 % {count} AS n FROM generate_series(1, {count}) g) s
        WHERE n % 2 = 1"""
    )
    server.connection.execute("UPDATE t SET id = -id WHERE id % 3 > 0")
    rows = server.connection.execute("SELECT id, left(note, 9)::int FROM t ORDER BY id").fetchall()
    assert rows == sorted((-n if n % 3 else n, n) for n in range(count))


@pytest.mark.parametrize("server", [SCAN_MEMORY_BUDGET], indirect=True)
def test_update_of_many_partitions_decodes_few_blocks_at_a_time(server):
    count = 16 * 40_000
    server.create_table(is_partitioned=True)
    server.connection.execute(
        f"""INSERT INTO t SELECT g, g / 40000, repeat('x', {ROW_SIZE})
        FROM generate_series(1, {count}) g"""
    )
    initial_size = server.get_memory_size("VmRSS")
    Path(f"/proc/{server.pid}/clear_refs").write_text("5")  # Resets VmHWM.
    assert server.connection.execute("UPDATE t SET ratio = 1 WHERE id % 100 = 0").rowcount == 6400
    assert server.get_memory_size("VmHWM") - initial_size < SCAN_MEMORY_BUDGET


@pytest.mark.parametrize("server", [SCAN_MEMORY_BUDGET // 2], indirect=True)
def test_merge_of_rows_that_exceed_the_budget(server):
    row_count = 5 * SMALL_ROW_COUNT
    server.create_table()
    server.copy_rows(range(1, row_count, 1000))
    merged = server.connection.execute(
        f"""MERGE INTO t
        USING (SELECT g, lpad(g::text, {ROW_SIZE}) FROM generate_series(1, {row_count}) g) s(g, v)
        ON id = g WHEN MATCHED THEN UPDATE SET note = v
        WHEN NOT MATCHED THEN INSERT VALUES (g, 0, v)"""
    )
    assert merged.rowcount == row_count
    query = f"SELECT count(*), bool_and(note = lpad(id::text, {ROW_SIZE})) FROM t"
    assert server.connection.execute(query).fetchone() == (row_count, True)


@pytest.mark.parametrize("server", [SCAN_MEMORY_BUDGET // 2], indirect=True)
def test_merge_refuses_a_second_change_of_a_row_after_spilling(server):
    row_count = 2 * SMALL_ROW_COUNT
    server.create_table(is_partitioned=True)
    server.copy_rows([1, 2])
    with expect_error("21000"):
        server.connection.execute(
            f"""MERGE INTO t USING generate_series(1, {row_count + 1}) g
            ON id = g % {row_count} WHEN MATCHED THEN DELETE
            WHEN NOT MATCHED THEN INSERT VALUES (g, 0, lpad(g::text, {ROW_SIZE}))"""
        )
    assert server.export_rows() == format_rows([1, 2])


def test_duplicate_in_another_run_changes_nothing(server):
    ids = shuffle_ids(SMALL_ROW_COUNT)
    server.create_table()
    with expect_error("23505"):
        server.copy_rows([*ids, ids[0]])
    assert server.export_rows() == b""


def test_only_unsorted_input_needs_the_spill_directory(server):
    server.create_table()
    server.spill_directory.rmdir()
    with expect_error("58030") as raised:
        server.copy_rows(shuffle_ids(SMALL_ROW_COUNT))
    assert f'"{server.spill_directory}": No such file' in str(raised.value)
    assert server.copy_rows(range(SMALL_ROW_COUNT)) == SMALL_ROW_COUNT
    server.spill_directory.mkdir()


def test_full_disk_is_reported(server):
    server.create_table()
    resource.prlimit(server.pid, resource.RLIMIT_FSIZE, (MEMORY_BUDGET // 2,) * 2)
    with expect_error("53100") as raised:
        server.copy_rows(shuffle_ids(SMALL_ROW_COUNT))
    assert "--spill-dir" in str(raised.value)
    assert server.export_rows() == b""


def copy_with_fault(server, inject_fault):
    """Calls `inject_fault` with the spill file, once its first run is written."""
    server.create_table()
    with server.connection.cursor().copy("COPY t FROM STDIN") as copy:
        copy.write(format_rows(shuffle_ids(SMALL_ROW_COUNT)))
        wait_until(lambda: server.connection.pgconn.flush() == 0)
        (path,) = wait_until(server.list_spill_files)
        wait_until(lambda: path.stat().st_size > 1 << 20)
        inject_fault(path)


def test_damaged_spill_file_is_detected(server):
    def damage_file(path):
        with path.open("r+b") as file:
            file.seek(5000)
            file.write(b"damage")

    with expect_error("58030"):
        copy_with_fault(server, damage_file)
    assert server.export_rows() == b""


def test_crash_leaves_no_spill_file(server):
    with pytest.raises(psycopg.OperationalError):
        copy_with_fault(server, lambda path: server.cluster.send_signal("candidate-1"))
    assert not list(server.spill_directory.iterdir())
    server.cluster.start_node("candidate-1")
    server.pid = server.cluster.get_status()["nodes"][0]["pid"]
