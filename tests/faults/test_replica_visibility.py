"""Scenarios 1 to 5: which version a replica shows, and when."""

import signal
import time

import psycopg
import pytest
from faults.clients import fetch_value
from faults.fault_steps import (
    EAGER_COLLECTION,
    LOG_KEYS,
    LONG_LEASE,
    OBJECT_KEYS,
    SHORT_LEASE,
    add_request_counter,
    list_slot_keys,
    restart_without_cache,
    wait_for_fault,
    wait_for_truncation,
)
from faults.history import Outcome
from faults.table_group import QUERIES, Plan, format_add_partition
from faults.workload import count_replica_writes, run_in_background
from support.waiting import wait_until

REPLICAS = ("replica-1", "replica-2")
PARTITION_COUNT = 2000


def count_pending_changes(cluster, server):
    with cluster.connect(server) as connection:
        return fetch_value(connection, "SELECT count(*) FROM fenceline.pending_changes")


def read_with_psql(cluster, group, min_lsn):
    """Returns the lines that psql prints for the rows of `group` on replica-1."""
    script = f"SET fenceline.min_lsn = {min_lsn}; {QUERIES['rows'].format(group=group.name)};"
    result = cluster.run_psql(script, "-q", name="replica-1")
    assert result.stderr == ""
    return sorted(result.stdout.splitlines())


def format_as_psql(state):
    return sorted("|".join(map(str, row)) for row in state.compute_answers()["rows"][1])


def wait_for_change(reader, writer):
    """Waits until the server of `reader` has replayed the last change of `writer`."""
    wait_until(
        lambda: fetch_value(reader.connect(), "SELECT fenceline_replay_lsn()") >= writer.last_lsn
    )


def assert_current_state(reader, writer):
    wait_for_change(reader, writer)
    reads = {query: reader.try_read(writer.group, query) for query in QUERIES}
    assert all(reads.values()), reader.history.failures
    answers = {query: read.answer for query, read in reads.items()}
    assert answers == writer.group.state.compute_answers()


@pytest.mark.parametrize("options", [[], ["--withhold-objects"]], ids=["streamed", "withheld"])
def test_no_query_waits_or_fails_during_a_slow_map_upload(start_cluster, start_workload, options):
    cluster = start_cluster("--log-delay=50ms", LONG_LEASE, *options, replicas=2)
    workload = start_workload(cluster=cluster)
    writer = workload.create_writer()
    group = writer.group
    months = frozenset(range(100, 100 + PARTITION_COUNT - len(group.state.months)))
    statement = f"ALTER TABLE {group.lines_table} {', '.join(map(format_add_partition, months))}"
    writer.apply_change(group.make_plan([statement], months=group.state.months | months))
    writer.apply_change(group.plan_load_staging(1))
    assert len(group.state.months) == PARTITION_COUNT
    for replica in REPLICAS:
        wait_for_change(workload.create_reader(replica), writer)
    cluster.store.set_profile("slow-map")
    workload.start_readers(uses_consistency_settings=False)

    for plan_change in (
        lambda: group.plan_exchange_partition(1),
        lambda: group.plan_drop_partition(2),
        lambda: group.plan_add_partition(3),
    ):
        old_state, old_lsn = group.state, writer.last_lsn
        # The 3 s start after this hold, so a query that waited for the upload would never end.
        hold = cluster.store.add_fault("hold_before", method="PUT", key="*.map")
        change = run_in_background(writer.try_change, plan_change())
        for replica in REPLICAS:
            wait_until(lambda replica=replica: count_pending_changes(cluster, replica))
            workload.wait_for_reads(replica, 5)
        assert read_with_psql(cluster, group, old_lsn) == format_as_psql(old_state)
        assert not change.done()
        cluster.store.remove_fault(hold)
        assert change.result().outcome is Outcome.ACKNOWLEDGED
        assert change.result().end_time - change.result().start_time >= 3
        for replica in REPLICAS:
            assert_current_state(workload.create_reader(replica), writer)
        assert read_with_psql(cluster, group, writer.last_lsn) == format_as_psql(group.state)

    workload.check_history()
    assert workload.history.failures == []


@pytest.mark.parametrize(
    "fault",
    [
        {"action": "error", "status": 500},
        {"action": "error", "status": 404},
        {"action": "corrupt_body"},
        {"action": "truncate_body"},
    ],
    ids=["status_500", "status_404", "corrupt", "truncated"],
)
def test_unreadable_version_fails_only_its_table(start_cluster, start_workload, fault):
    cluster = start_cluster("--withhold-objects", LONG_LEASE)
    workload = start_workload(cluster=cluster)
    writer, other_writer = workload.create_writer(), workload.create_writer()
    reader = workload.create_reader("replica-1")
    for current_writer in (writer, other_writer):
        assert_current_state(reader, current_writer)

    cluster.store.add_fault(**fault, method="GET", key="*.table", access_key="replica*")
    writer.apply_change(writer.group.plan_recreate_partition(1))
    wait_for_change(reader, writer)
    statement = QUERIES["rows"].format(group=writer.group.name)
    psql = run_in_background(lambda: cluster.run_psql(statement, name="replica-1"))
    assert reader.try_read(writer.group, "lookup") is None
    assert reader.last_error.sqlstate == "40001"
    assert "40001" in psql.result().stderr
    assert psql.result().stdout == ""
    for query in QUERIES:
        assert reader.try_read(other_writer.group, query) is not None

    cluster.store.remove_all_faults()
    assert reader.read_state(writer.group) == writer.group.state.compute_answers()
    workload.check_history()


@pytest.mark.parametrize("object_kind", ["table", "map"])
def test_cold_servers_serve_other_tables_while_a_version_is_unreadable(start_workload, object_kind):
    workload = start_workload(candidates=1, replicas=1)
    deployment, writer = workload.cluster, workload.create_writer()
    group = writer.group
    months = frozenset(range(100, 100 + PARTITION_COUNT))
    statement = f"ALTER TABLE {group.lines_table} {', '.join(map(format_add_partition, months))}"
    earlier_keys = deployment.list_keys("objects/")
    writer.apply_change(group.make_plan([statement], months=group.state.months | months))
    keys = [
        key for key in deployment.list_keys("objects/") - earlier_keys if key.endswith(object_kind)
    ]
    fault = deployment.store.add_fault("corrupt_body", method="GET", key=f"*/@({'|'.join(keys)})")
    workload.start_writers()
    creation_entry = workload.groups.pop(0)
    workload.start_readers()

    # The candidate takes over again, and has never read that version.
    for server in deployment.servers.values():
        restart_without_cache(server)
    workload.wait_for_changes()
    for server in deployment.servers:
        reader = workload.create_reader(server)
        assert reader.try_read(group, "lookup") is None
        assert reader.last_error.sqlstate == "40001"
        workload.wait_for_reads(server)
    writer.close()
    assert writer.try_change(group.plan_drop_partition(1)).outcome is Outcome.FAILED
    assert writer.last_error.sqlstate == "40001"

    deployment.store.remove_fault(fault)
    writer.apply_change(group.plan_drop_partition(1))
    workload.groups.append(creation_entry)
    workload.check_history()


@pytest.mark.parametrize("restarts", [False, True], ids=["running", "restarted"])
def test_recreated_partition_or_table_shows_no_old_row(start_cluster, start_workload, restarts):
    cluster = start_cluster(LONG_LEASE)
    workload = start_workload(cluster=cluster)
    writer = workload.create_writer()
    group = writer.group
    workload.start_writers(1)
    workload.start_readers()
    for plan_change in (lambda: group.plan_recreate_partition(1), group.plan_create_tables):
        reader = workload.create_reader("replica-1")
        assert_current_state(reader, writer)
        lookup = QUERIES["lookup"].format(group=group.name)
        reader.connection.execute(f"PREPARE lookup AS {lookup}")
        reader.connection.execute("EXECUTE lookup")
        if restarts:
            segments = (cluster.directory / "replica-1/cache").glob
            wait_until(lambda segments=segments: any(path.stat().st_size for path in segments("*")))
            cluster.send_signal("replica-1")
        old_rows = group.state.select_month(1)
        writer.apply_change(plan_change())
        assert len(group.state.select_month(1) - old_rows) == len(old_rows)
        if restarts:
            cluster.start_node("replica-1")
            reader.close()
        else:
            wait_for_change(reader, writer)
            rows = tuple(sorted(reader.connection.execute("EXECUTE lookup")))
            assert rows == group.state.compute_answers()["lookup"][1]
        assert_current_state(reader, writer)
        assert read_with_psql(cluster, group, 0) == format_as_psql(group.state)
    workload.check_history()


@pytest.mark.parametrize("truncates", [False, True], ids=["whole_log", "truncated_log"])
def test_stopped_replica_serves_only_after_catching_up(start_workload, truncates):
    options = (SHORT_LEASE, *EAGER_COLLECTION) if truncates else ("--checkpoint-interval=9999",)
    workload = start_workload(*options, candidates=1, replicas=1)
    cluster, (replica,) = workload.cluster, workload.cluster.replicas
    writer = workload.create_writer()
    assert_current_state(workload.create_reader(replica.name), writer)
    workload.start_writers(1)
    workload.start_readers()
    replica.kill()

    truncation = run_in_background(wait_for_truncation, cluster.store) if truncates else None
    missed_writer = workload.create_writer()

    def recreate_tables():
        for current_writer in (writer, missed_writer):
            current_writer.apply_change(current_writer.group.plan_create_tables())
        return truncation is None or (truncation.done() and not truncation.result())

    wait_until(recreate_tables)
    hold = cluster.store.add_fault("hold_before", key=LOG_KEYS, access_key=replica.name)
    replica.start()
    wait_for_fault(cluster.store, hold)
    assert replica.get_role() is None
    with pytest.raises(psycopg.OperationalError, match="start"):
        cluster.connect(replica.name)
    cluster.store.remove_fault(hold)

    # Without any wait for a position, the first answer is already current.
    reader = workload.create_reader(replica.name)
    for group in (writer.group, missed_writer.group):
        assert reader.read_state(group) == group.state.compute_answers()
    workload.check_history()


def test_replica_paused_after_each_record_shows_all_of_a_change_or_none(start_workload):
    workload = start_workload(LONG_LEASE, candidates=1, replicas=1)
    cluster, store = workload.cluster, workload.cluster.store
    writer, reader = workload.create_writer(), workload.create_reader("replica-1")
    group = writer.group
    writer.apply_change(group.plan_load_staging(1))
    assert_current_state(reader, writer)

    # Without the stream, the replica reads the log from the store, one released slot at a time.
    cluster.candidates[0].proxy.block_traffic()
    selection = {"method": "GET", "access_key": "replica*"}
    outage = store.add_fault("error", key=LOG_KEYS, **selection)
    wait_for_fault(store, outage, "injected")
    old_keys, answers = list_slot_keys(store), [group.state.compute_answers()]
    for plan_changes in (
        [lambda: group.plan_exchange_partition(1)],
        [group.plan_update_tables, group.plan_replace_column, lambda: group.plan_drop_partition(2)],
    ):
        statements = []
        for plan_change in plan_changes:
            plan = plan_change()
            statements, group.state = statements + plan.statements, plan.state
        writer.apply_change(Plan(statements, group.state))
        answers.append(group.state.compute_answers())
    new_keys = list_slot_keys(store)[len(old_keys) :]
    assert len(new_keys) == 4, "expected an INTENT and a COMMIT slot for each change"
    pauses = [store.add_fault("error", key=key, **selection) for key in new_keys]
    store.remove_fault(outage)

    for record_count, pause in enumerate(pauses):
        # A request for the paused slot can be a probe that precedes the replay of its predecessor.
        pending_count = 2 * (record_count % 2)
        wait_until(lambda count=pending_count: count_pending_changes(cluster, "replica-1") == count)
        wait_for_fault(store, pause, "injected", store.get_fault(pause)["injected"] + 1)
        assert count_pending_changes(cluster, "replica-1") == pending_count
        assert reader.read_state(group) == answers[record_count // 2]
        store.remove_fault(pause)
    assert_current_state(reader, writer)
    workload.check_history()


def test_paused_replica_replays_a_stream_of_changes_atomically(start_cluster, start_workload):
    cluster = start_cluster("--log-delay=50ms")
    workload = start_workload(cluster=cluster)
    workload.start_all()
    for _ in range(10):
        cluster.send_signal("replica-1", signal.SIGSTOP)
        workload.wait_for_changes(2)
        cluster.send_signal("replica-1", signal.SIGCONT)
        workload.wait_for_reads("replica-1", 2)
    workload.check_history()


def test_replica_never_writes_and_cached_query_sends_no_request(start_cluster, start_workload):
    cluster = start_cluster(LONG_LEASE, replicas=2)
    workload = start_workload(cluster=cluster)
    writer = workload.create_writer()
    readers = [workload.create_reader(replica) for replica in REPLICAS]
    for _ in range(20):
        writer.apply_change(writer.group.plan_random_change(workload.generator))
    for reader in readers:
        assert_current_state(reader, writer)
    result = cluster.run_psql(f"TRUNCATE {writer.group.lines_table}", name="replica-1")
    assert "25006" in result.stderr

    counter = add_request_counter(cluster.store, key=OBJECT_KEYS, access_key="replica*")

    def is_warming_idle():
        """Warming reads the partitions of past changes in the background."""
        request_count = cluster.store.get_fault(counter)["matched"]
        time.sleep(3)
        return cluster.store.get_fault(counter)["matched"] == request_count

    wait_until(is_warming_idle)
    warming_request_count = cluster.store.get_fault(counter)["matched"]
    for reader in readers * 25:
        assert_current_state(reader, writer)
    assert read_with_psql(cluster, writer.group, 0) == format_as_psql(writer.group.state)
    assert cluster.store.get_fault(counter)["matched"] == warming_request_count
    assert count_replica_writes(cluster.store) == 0


def test_replica_reads_no_definition_from_the_store_after_a_change(start_workload):
    workload = start_workload(LONG_LEASE, candidates=1, replicas=1)
    store, writer = workload.cluster.store, workload.create_writer()
    reader = workload.create_reader("replica-1")
    assert_current_state(reader, writer)
    # The stream is now the only source of the log and of definitions.
    for key in (LOG_KEYS, "*.@(table|map)"):
        store.add_fault("error", key=key, access_key="replica*")
    for _ in range(20):
        writer.apply_change(writer.group.plan_random_change(workload.generator))
        assert_current_state(reader, writer)
