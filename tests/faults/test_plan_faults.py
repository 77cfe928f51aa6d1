"""The residency plan survives its primary, and a lost, stale or corrupt one costs time only."""

import os
import signal

import pytest
from support.planned_table import (
    MONTH_COUNT,
    POOL_OPTIONS,
    check_lookups,
    create_lines,
    get_metric,
    list_replicated_months,
    make_popular,
    wait_until_resident,
)
from support.store_emulator import BUCKET, create_s3_client
from support.waiting import wait_until

pytestmark = pytest.mark.emulator

PLAN_KEY = "database/residency-plan"
MEASURED_TABLES = "fenceline_plan_measured_tables"
# Without read counts, the planner prefers the newest months.
OLD_MONTH = 2


@pytest.fixture
def planned_cluster(start_cluster):
    cluster = start_cluster(*POOL_OPTIONS, replicas=2, standbys=1)
    create_lines(cluster)
    make_popular(cluster, OLD_MONTH)
    return cluster


def read_plan(cluster):
    s3 = create_s3_client(cluster.store_status["endpoint"])
    return s3.get_object(Bucket=BUCKET, Key=PLAN_KEY)["Body"].read()


def restart_with_plan(cluster, edit_plan):
    """Restarts every server with `edit_plan(saved_plan)` in the bucket. None deletes it."""
    cluster.stop()
    cluster.start_node("store")
    s3 = create_s3_client(cluster.store_status["endpoint"])
    if (plan := edit_plan(read_plan(cluster))) is None:
        s3.delete_object(Bucket=BUCKET, Key=PLAN_KEY)
    else:
        s3.put_object(Bucket=BUCKET, Key=PLAN_KEY, Body=plan)
    cluster.stop()
    cluster.start()


def wait_for_own_plan(cluster, name):
    """Returns the months with two copies, once the primary `name` has run the planner."""
    wait_until(lambda: get_metric(cluster, name, "fenceline_plan_duration_seconds"))
    return wait_until(lambda: list_replicated_months(cluster))


def read_primary_log(cluster):
    return (cluster.directory / "candidate-1" / "output.log").read_text()


def test_popularity_survives_a_takeover_without_the_saved_plan(planned_cluster):
    cluster = planned_cluster
    cluster.store.add_fault("error", key="*residency-plan", status=500)
    cluster.send_signal("candidate-1")
    assert cluster.wait_for_primary() == "candidate-2"
    assert wait_for_own_plan(cluster, "candidate-2") == {OLD_MONTH}
    check_lookups(cluster, range(MONTH_COUNT))


def create_planned_lines(cluster):
    """Returns the keys of the table's versions."""

    def list_version_keys():
        s3 = create_s3_client(cluster.store_status["endpoint"])
        objects = s3.list_objects_v2(Bucket=BUCKET)["Contents"]
        return {entry["Key"] for entry in objects if entry["Key"].endswith(".table")}

    cluster.store.set_listing_delay(0)
    other_keys = list_version_keys()
    create_lines(cluster)
    make_popular(cluster, OLD_MONTH)
    return list_version_keys() - other_keys


def test_new_primary_keeps_the_plan_of_a_table_that_it_cannot_read(start_cluster):
    cluster = start_cluster(*POOL_OPTIONS, replicas=2)
    version_keys = create_planned_lines(cluster)
    faults = [
        cluster.store.add_fault("corrupt_body", method="GET", key=key, access_key="candidate-1")
        for key in version_keys
    ]
    # A primary that stops saves its latest plan.
    cluster.send_signal("candidate-1", signal.SIGTERM)
    os.waitid(os.P_PID, cluster.get_process_id("candidate-1"), os.WEXITED | os.WNOWAIT)
    cluster.start_node("candidate-1")
    cluster.wait_for_primary()
    wait_until(lambda: get_metric(cluster, "candidate-1", "fenceline_plan_duration_seconds"))
    measured_count = get_metric(cluster, "candidate-1", MEASURED_TABLES)
    for fault in faults:
        cluster.store.remove_fault(fault)
    wait_until(lambda: get_metric(cluster, "candidate-1", MEASURED_TABLES) == measured_count + 1)
    assert wait_for_own_plan(cluster, "candidate-1") == {OLD_MONTH}
    make_popular(cluster, OLD_MONTH + 1)


def test_standby_plans_after_a_takeover_without_reading_a_table_version(start_cluster):
    cluster = start_cluster(*POOL_OPTIONS, replicas=2, standbys=1)
    version_keys = create_planned_lines(cluster)
    # The restart removes the versions that the log stream has put into the standby's memory.
    cluster.stop()
    cluster.start()
    primary = cluster.wait_for_primary()
    (standby,) = {"candidate-1", "candidate-2"} - {primary}
    wait_for_own_plan(cluster, primary)
    table_count = get_metric(cluster, primary, MEASURED_TABLES)
    wait_until(lambda: get_metric(cluster, standby, MEASURED_TABLES) == table_count)
    for key in version_keys:
        cluster.store.add_fault("corrupt_body", method="GET", key=key, access_key=standby)
    cluster.send_signal(primary)
    assert cluster.wait_for_primary() == standby
    assert wait_for_own_plan(cluster, standby) == {OLD_MONTH}
    assert get_metric(cluster, standby, MEASURED_TABLES) == table_count


def test_popularity_survives_a_restart_of_everything(planned_cluster):
    planned_cluster.stop()
    planned_cluster.start()
    assert wait_for_own_plan(planned_cluster, "candidate-1") == {OLD_MONTH}
    check_lookups(planned_cluster, range(MONTH_COUNT))


def test_key_ranges_keep_their_owners_in_a_restart_of_everything(start_cluster):
    cluster = start_cluster("--disk-cache=16MiB", "--hedge-share=0", replicas=3)
    create_lines(cluster, month_count=2, account_count=100_000)

    def list_held_sizes():
        return [get_metric(cluster, f"replica-{n}", "fenceline_fill_held_bytes") for n in (1, 2, 3)]

    # A table of one range would have only two owners.
    wait_until(lambda: all(list_held_sizes()))
    wait_until_resident(cluster)
    held_sizes = list_held_sizes()
    cluster.stop()
    cluster.start()
    wait_for_own_plan(cluster, "candidate-1")
    wait_until_resident(cluster)
    assert list_held_sizes() == held_sizes
    # A restarted primary sends the list of members later than the plan.
    wait_until(lambda: get_metric(cluster, "replica-1", "fenceline_cache_members") == 3)

    def count_block_reads():
        return cluster.store.get_statistics()["requests_by_class"]["replica"]["parquet"]["GET"]

    # Each replica has read the block of the users. Without clients, only the fill reads others.
    store_fills = 'fenceline_fill_requests_total{source="store"}'
    assert [get_metric(cluster, f"replica-{n}", store_fills) for n in (1, 2, 3)] == [0, 0, 0]
    assert count_block_reads() <= 3
    read_count = count_block_reads()
    check_lookups(cluster, range(2))
    assert count_block_reads() == read_count


def test_saves_the_plan_after_failed_writes(start_cluster):
    cluster = start_cluster(*POOL_OPTIONS, replicas=2)
    fault = cluster.store.add_fault("error", method="PUT", key="*residency-plan", status=403)
    create_lines(cluster)
    wait_until(lambda: "cannot save the residency plan" in read_primary_log(cluster))
    check_lookups(cluster, [0])
    cluster.store.remove_fault(fault)
    wait_until(lambda: get_metric(cluster, "candidate-1", "fenceline_plan_saves_total"))
    assert read_plan(cluster).startswith(b"FLRP")


@pytest.mark.parametrize(
    "edit_plan",
    [lambda plan: None, lambda plan: plan[:20] + bytes([plan[20] ^ 1]) + plan[21:]],
    ids=["lost", "corrupt"],
)
def test_replaces_an_unusable_plan(planned_cluster, edit_plan):
    cluster = planned_cluster
    restart_with_plan(cluster, edit_plan)
    assert OLD_MONTH not in wait_for_own_plan(cluster, "candidate-1")
    check_lookups(cluster, range(MONTH_COUNT))
    make_popular(cluster, OLD_MONTH)


def test_ignores_the_plan_of_another_incarnation(planned_cluster):
    cluster = planned_cluster
    cluster.stop()
    cluster.start_node("store")
    for command in ("reincarnate", "verify"):
        result = cluster.run_offline_command(command)
        assert result.returncode == 0, result.stdout + result.stderr
        assert "residency-plan" not in result.stdout
    cluster.stop()
    cluster.start()
    assert OLD_MONTH not in wait_for_own_plan(cluster, "candidate-1")
    assert "belongs to another database or incarnation" in read_primary_log(cluster)
    check_lookups(cluster, range(MONTH_COUNT))


def test_answers_correctly_with_a_plan_of_other_rows_and_replicas(start_cluster):
    cluster = start_cluster(*POOL_OPTIONS, replicas=3)
    create_lines(cluster)
    make_popular(cluster, OLD_MONTH)
    cluster.stop()
    cluster.up_arguments[cluster.up_arguments.index("--replicas") + 1] = "2"
    cluster.start()
    stale_plan = read_plan(cluster)
    with cluster.connect() as primary:
        primary.execute("DELETE FROM lines WHERE account % 79 <> 1")
        primary.execute(f"ALTER TABLE lines DROP PARTITION p{OLD_MONTH}")
    restart_with_plan(cluster, lambda plan: stale_plan)
    months = set(range(MONTH_COUNT)) - {OLD_MONTH}
    for name in ("replica-1", "replica-2"):
        wait_until(lambda name=name: get_metric(cluster, name, "fenceline_plan_updates_total"))
        check_lookups(cluster, months, name)
    assert read_primary_log(cluster).count("loaded the saved residency plan") == 2
    wait_until(lambda: list_replicated_months(cluster) == months)
