"""The commands of `fenceline cluster`, and the tests' own check of exit statuses."""

import os
import shutil
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from support.cluster import ENVIRONMENT, Cluster
from support.programs import BIN_DIRECTORY, choose_loopback_host
from support.store_emulator import StoreEmulator
from support.waiting import wait_until

pytestmark = [pytest.mark.emulator, pytest.mark.uninstrumented("tests process management")]


@pytest.fixture
def external_store(tmp_path):
    with StoreEmulator(BIN_DIRECTORY, tmp_path / "external-store") as store:
        yield store


def restart_cluster(cluster, *options):
    cluster.stop()
    topology = cluster.up_arguments[: cluster.up_arguments.index("--")]
    cluster.run_command("up", *topology, *options)


def read_command_line(cluster, name="candidate-1"):
    return Path(f"/proc/{cluster.get_process_id(name)}/cmdline").read_text().split("\0")


def kill_node(cluster, index, signal_number=signal.SIGKILL):
    cluster.send_signal(cluster.get_status()["nodes"][index]["name"], signal_number)
    wait_until(lambda: cluster.get_status()["nodes"][index]["pid"] is None)


@pytest.mark.parametrize("is_restarted", [False, True])
def test_crashed_server_fails_the_test(tmp_path, is_restarted):
    with pytest.raises(AssertionError, match="replica-1 ended with exit_status=-11"):
        with Cluster(tmp_path / "cluster") as cluster:
            kill_node(cluster, 1, signal.SIGSEGV)
            if is_restarted:
                cluster.start_node("replica-1")


def test_up_keeps_store_and_server_options(tmp_path, external_store):
    cluster = Cluster(tmp_path / "cluster", "--retention=7h", replicas=0)
    cluster.store_arguments = ["--store-endpoint", external_store.endpoint]
    with cluster:
        cluster.connect().execute("CREATE TABLE t (id integer); INSERT INTO t VALUES (1)")
        with pytest.raises(AssertionError, match="data is at --store-endpoint"):
            restart_cluster(cluster, "--store-profile=fast")
        with pytest.raises(AssertionError, match="--unknown-option"):
            restart_cluster(cluster, "--", "--unknown-option")
        del cluster.process_names[cluster.get_process_id("candidate-1")]

        restart_cluster(cluster)
        assert "--retention=7h" in read_command_line(cluster)
        assert cluster.connect().execute("SELECT id FROM t").fetchall() == [(1,)]

        restart_cluster(cluster, "--", "--retention=8h")
        assert {"--retention=7h", "--retention=8h"} & set(read_command_line(cluster)) == {
            "--retention=8h"
        }


def test_copied_directory_has_no_processes(tmp_path, start_cluster):
    original = start_cluster(replicas=0)
    copy = Cluster(tmp_path / "copy")
    shutil.copytree(
        original.directory, copy.directory, ignore=shutil.ignore_patterns("cache", "data")
    )
    assert copy.get_status()["nodes"][0]["pid"] is None
    command = [BIN_DIRECTORY / "fenceline", "cluster", "start-node", "--dir", copy.directory]
    result = subprocess.run([*command, "store"], env=ENVIRONMENT, capture_output=True, check=False)
    assert b"another process listens" in result.stderr
    copy.stop()
    assert original.connect().execute("SELECT 1").fetchone() == (1,)


def test_crashed_cluster_starts_at_another_address(start_cluster):
    cluster = start_cluster(replicas=0)
    kill_node(cluster, 0)
    cluster.stop()
    host = choose_loopback_host()
    cluster.up_arguments[cluster.up_arguments.index("--host") + 1] = host
    cluster.start()
    assert host in cluster.store_status["endpoint"]
    cluster.connect().execute("CREATE TABLE events (id integer)")


def test_write_dsn_passes_frozen_candidate(start_cluster):
    cluster = start_cluster(replicas=0, standbys=1)
    cluster.send_signal("candidate-1", signal.SIGSTOP)
    with ThreadPoolExecutor() as executor:
        try:
            wait_until(lambda: cluster.get_status()["nodes"][1]["role"] == "primary")
            assert executor.submit(cluster.run_psql, "SELECT 1").result(60).stdout == "1\n"
        finally:
            cluster.send_signal("candidate-1")


@pytest.mark.parametrize("signal_number", [signal.SIGHUP, signal.SIGTERM])
def test_signal_ends_up_while_store_is_unreachable(tmp_path, signal_number):
    cluster, host = Cluster(tmp_path / "cluster"), choose_loopback_host()
    command = ["env", "--default-signal=HUP", BIN_DIRECTORY / "fenceline"]
    command += ["cluster", "up", "--dir", cluster.directory]
    process = subprocess.Popen(
        [*command, "--host", host, f"--store-endpoint=http://{host}:9"], env=ENVIRONMENT
    )
    try:
        wait_until(cluster.read_process_names)
        process.send_signal(signal_number)
        assert process.wait(60) == 1
        assert not any(node["pid"] for node in cluster.get_status()["nodes"])
    finally:
        process.kill()
        cluster.stop()


def test_signal_to_up_stops_added_replicas(tmp_path):
    cluster = Cluster(tmp_path / "cluster", replicas=0)
    with cluster:
        cluster.stop()
        command = [BIN_DIRECTORY / "fenceline", "cluster", "up", "--dir", cluster.directory]
        command += [argument for argument in cluster.up_arguments if argument != "--detach"]
        with subprocess.Popen(command, env=ENVIRONMENT, stdout=subprocess.PIPE) as process:
            try:
                assert process.stdout.readline()
                cluster.run_command("add-replica")
                cluster.process_names.update(cluster.read_process_names())
            finally:
                process.send_signal(signal.SIGINT)
                process.communicate()
        assert [node["pid"] for node in cluster.get_status()["nodes"]] == [None, None]


@pytest.mark.parametrize("receives_signal", [False, True])
def test_down_ends_up_which_spares_the_next_cluster(tmp_path, receives_signal):
    with Cluster(tmp_path / "cluster", replicas=0) as cluster:
        cluster.stop()
        command = [BIN_DIRECTORY / "fenceline", "cluster", "up", "--dir", cluster.directory]
        command += [argument for argument in cluster.up_arguments if argument != "--detach"]
        with subprocess.Popen(command, env=ENVIRONMENT, stdout=subprocess.PIPE) as process:
            try:
                assert process.stdout.readline()
                restart_cluster(cluster)
                if receives_signal:
                    process.send_signal(signal.SIGINT)
                assert process.wait(60) == 0
            finally:
                process.kill()
        assert cluster.get_status()["nodes"][0]["pid"]


def test_down_and_up_keep_other_files(start_cluster):
    cluster = start_cluster(replicas=0)
    path = cluster.directory / "foreground" / "notes.txt"
    path.parent.mkdir()
    path.write_text("text")
    restart_cluster(cluster)
    assert path.exists()


def test_up_ignores_sighup_under_nohup(tmp_path, external_store):
    cluster = Cluster(tmp_path / "cluster", replicas=0)
    cluster.store_arguments = ["--store-endpoint", external_store.endpoint]
    with cluster:
        cluster.stop()
        rule = external_store.admin.add_fault("hold_before", method="GET", key="*/identity")
        command = [
            "nohup",
            BIN_DIRECTORY / "fenceline",
            "cluster",
            "up",
            "--dir",
            cluster.directory,
        ]
        process = subprocess.Popen([*command, *cluster.up_arguments], env=ENVIRONMENT, cwd=tmp_path)
        try:
            wait_until(lambda: cluster.get_status()["nodes"][0]["pid"])
            process.send_signal(signal.SIGHUP)
            external_store.admin.remove_fault(rule)
            assert process.wait(120) == 0
            cluster.process_names.update(cluster.read_process_names())
        finally:
            process.kill()


def is_waiting_for_lock(directory):
    inode = f":{os.stat(directory).st_ino} "
    return any("->" in line and inode in line for line in open("/proc/locks"))


def test_start_node_waits_for_up(tmp_path, external_store):
    cluster = Cluster(tmp_path / "cluster")
    cluster.store_arguments = ["--store-endpoint", external_store.endpoint]
    with cluster, ThreadPoolExecutor() as executor:
        cluster.stop()
        rule = external_store.admin.add_fault("hold_before", method="GET", key="*/identity")
        up = executor.submit(restart_cluster, cluster)
        wait_until(lambda: cluster.get_status()["nodes"][0]["pid"])
        start_node = executor.submit(cluster.start_node, "replica-1")
        wait_until(
            lambda: (
                is_waiting_for_lock(cluster.directory) or cluster.get_status()["nodes"][1]["pid"]
            )
        )
        external_store.admin.remove_fault(rule)
        up.result()
        with pytest.raises(AssertionError, match="replica-1 already runs"):
            start_node.result()


@pytest.mark.parametrize("uses_file", [False, True], ids=["argument", "file"])
@pytest.mark.slow
def test_up_waits_for_long_lease_after_crash(start_cluster, tmp_path, uses_file):
    config_path = tmp_path / "server.toml"
    config_path.write_text('lease_period = "125s"\nretention = "10m"\n')
    option = f"--config={config_path}" if uses_file else "--lease-period=125s"
    cluster = start_cluster(option, "--max-staleness=0", replicas=0)
    kill_node(cluster, 0)
    restart_cluster(cluster)
    assert cluster.connect().execute("CREATE TABLE t (id integer)").statusmessage == "CREATE TABLE"


@pytest.mark.parametrize("options", [["--config=server.toml"], ["--config", "server.toml"]])
def test_relative_path_works_in_another_directory(start_cluster, tmp_path, monkeypatch, options):
    (tmp_path / "server.toml").write_text('retention = "10m"\n')
    with monkeypatch.context() as context:
        context.chdir(tmp_path)
        cluster = start_cluster(*options, replicas=1)
    kill_node(cluster, -1)
    cluster.run_command("start-node", "replica-1")
    assert cluster.connect("replica-1").execute("SELECT 1").fetchone() == (1,)
