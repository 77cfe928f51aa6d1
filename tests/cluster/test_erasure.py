"""The runbooks of docs/history.md. An erased value must leave the bucket, backup and caches."""

import contextlib
import re

import pytest
from psycopg import errors
from support.backup import Backup, parse_report
from support.erasure import (
    DROPPED_SECRET,
    INDEXED_SECRET,
    KEY_SECRET,
    SECRETS,
    count_erased_purges,
    find_cached_secrets,
    find_secrets,
    find_stored_secrets,
)
from support.runbooks import read_blocks, run_shell_block
from support.store_emulator import BUCKET
from support.waiting import wait_until

KEPT_LOGIN = "kept-login"


def run_runbook(cluster, heading, *options):
    """Runs the SQL of one section, and returns its output."""
    script = "".join(read_blocks("history.md", heading, "sql"))
    result = cluster.run_psql(script, "-v", "ON_ERROR_STOP=1", *options)
    assert result.returncode == 0, result.stderr
    return result.stdout


def find_split_logins(store):
    with contextlib.suppress(store.s3.exceptions.NoSuchKey):
        body = store.s3.get_object(Bucket=BUCKET, Key=f"{store.prefix}/residency-plan")["Body"]
        return find_secrets(body.read(), {KEY_SECRET, KEPT_LOGIN})
    return None


def test_the_runbook_undoes_a_wrong_job(start_cluster):
    cluster = start_cluster(replicas=0)
    with cluster.connect() as writer:
        writer.execute(
            """CREATE TABLE lines (month integer, amount integer) PARTITION BY LIST (month);
            ALTER TABLE lines ADD PARTITION p2026_01 FOR VALUES IN (1);
            INSERT INTO lines VALUES (1, 30), (1, 12)"""
        )
        writer.execute(
            """CREATE TABLE staging (LIKE lines);
            ALTER TABLE lines EXCHANGE PARTITION p2026_01 WITH TABLE staging; DROP TABLE staging"""
        )
        (lsn,) = writer.execute("SELECT fenceline_commit_lsn()").fetchone()
        output = run_runbook(cluster, "Undo a wrong job", "-v", f"wrong_lsn={lsn}")
        assert re.match(rf"{lsn}\|.*\|admin\|EXCHANGE PARTITION\|p2026_01\|2\|0\n", output)
        assert "\n2|42\n" in output
        assert writer.execute("SELECT sum(amount) FROM lines").fetchone() == (42,)


@pytest.mark.parametrize("follows", [True, False], ids=["following_backup", "stopped_backup"])
def test_the_runbook_erases_a_key_an_indexed_value_and_a_dropped_column(start_cluster, follows):
    cluster = start_cluster("--retention=0s", "--history-retention=168h", replicas=2)
    source, backup = Backup(cluster, "database"), Backup(cluster)
    replicas = ["replica-1", "replica-2"]
    query = "SELECT login, email FROM customers WHERE email = 'z' || md5('7')"
    with cluster.connect() as writer, contextlib.ExitStack() as stack:
        writer.execute(
            f"""CREATE TABLE customers (login text PRIMARY KEY, email text, former_email text);
            CREATE INDEX ON customers (email);
            INSERT INTO customers SELECT 'z' || n, 'z' || md5(n::text), '{DROPPED_SECRET}'
            FROM generate_series(1, 20000) n;
            INSERT INTO customers VALUES ('{KEY_SECRET}', '{INDEXED_SECRET}')"""
        )
        expected = writer.execute(query).fetchall()
        wait_until(lambda: all(find_cached_secrets(cluster, name) == SECRETS for name in replicas))
        writer.execute("ALTER TABLE customers DROP COLUMN former_email")
        parse_report(backup.run_backup())
        if follows:
            stack.enter_context(backup.start_backup("--follow"))
        for store in (source, backup):
            assert find_stored_secrets(store) >= {
                *((secret, ".parquet") for secret in SECRETS),
                *((KEY_SECRET, suffix) for suffix in (".manifest", ".table")),
            }
        cluster.send_signal("replica-2")
        with pytest.raises(errors.ActiveSqlTransaction):
            writer.execute("SELECT 1; VACUUM (FULL, ANALYZE) customers")
        run_runbook(cluster, "Erase a value")
        wait_until(lambda: count_erased_purges(cluster, "replica-1"))
        cluster.start_node("replica-2")
        wait_until(lambda: count_erased_purges(cluster, "replica-2"))
        wait_until(lambda: not any(find_cached_secrets(cluster, name) for name in cluster.dsns))
        assert not find_stored_secrets(source)
        if follows:
            wait_until(lambda: not find_stored_secrets(backup))
        else:
            run_shell_block(backup, *read_blocks("history.md", "Erase a value", "sh"))
            assert not find_stored_secrets(backup)
        assert writer.execute("SELECT count(*) FROM customers").fetchone() == (20000,)
        assert writer.execute(query).fetchall() == expected != []
    cluster.wait_for_collection()
    parse_report(backup.run_offline_command("verify"))


def test_an_erased_key_leaves_the_split_keys_of_the_residency_plan(start_cluster):
    cluster = start_cluster("--retention=0s", "--history-retention=168h", replicas=2)
    source = Backup(cluster, "database")
    query = "SELECT login, count(*) FROM customers GROUP BY login ORDER BY login"
    with cluster.connect() as writer:
        writer.execute(
            f"""CREATE TABLE customers (login text, id int, email text, note text,
                PRIMARY KEY (login, id));
            INSERT INTO customers SELECT login, n, email, md5(login || n) || md5(n || login)
            FROM (VALUES ('{KEY_SECRET}', '{INDEXED_SECRET}'), ('{KEPT_LOGIN}', ''))
                c (login, email), generate_series(1, 50000) n"""
        )
        wait_until(lambda: find_split_logins(source) == {KEY_SECRET, KEPT_LOGIN})
        run_runbook(cluster, "Erase a value")
        wait_until(lambda: find_split_logins(source) == {KEPT_LOGIN})
        wait_until(lambda: not any(find_cached_secrets(cluster, name) for name in cluster.dsns))
        with cluster.connect_after(writer) as reader:
            assert reader.execute(query).fetchall() == [(KEPT_LOGIN, 50000)]


@pytest.mark.emulator
def test_a_server_counts_a_purge_only_once_its_objects_are_deleted(start_cluster):
    cluster = start_cluster("--retention=0s", "--history-retention=168h", replicas=0)
    with cluster.connect() as writer:
        for name in ("second", "first"):
            writer.execute(f"CREATE TABLE {name} (id integer); INSERT INTO {name} VALUES (1)")
        block_key = max(key for key in cluster.store.list_keys() if key.endswith(".parquet"))
        refusal = cluster.store.add_fault("fail_delete_key", key=block_key)
        writer.execute("DROP TABLE first, second")
        for name in ("first", "second"):
            writer.execute(f"ALTER TABLE {name} PURGE HISTORY")
    assert wait_until(lambda: count_erased_purges(cluster, "candidate-1")) == 1
    cluster.store.remove_fault(refusal)
    wait_until(lambda: count_erased_purges(cluster, "candidate-1") == 2)
    assert block_key not in cluster.store.list_keys()


@pytest.mark.emulator
def test_a_purge_without_history_awaits_the_deletion_of_earlier_garbage(start_cluster):
    cluster = start_cluster("--retention=0s", "--history-retention=0", replicas=0)
    with cluster.connect() as writer:
        writer.execute("CREATE TABLE notes (id integer); INSERT INTO notes VALUES (1)")
        block_key = max(key for key in cluster.store.list_keys() if key.endswith(".parquet"))
        refusal = cluster.store.add_fault("fail_delete_key", key=block_key)
        writer.execute("DELETE FROM notes")
        writer.execute("ALTER TABLE notes PURGE HISTORY")
    attempt_count = cluster.store.get_fault(refusal)["matched"]
    wait_until(lambda: cluster.store.get_fault(refusal)["matched"] >= attempt_count + 3)
    assert count_erased_purges(cluster, "candidate-1") == 0
    cluster.store.remove_fault(refusal)
    wait_until(lambda: count_erased_purges(cluster, "candidate-1") == 1)
    assert block_key not in cluster.store.list_keys()


def test_the_purge_of_a_partition_names_its_table(cluster):
    with cluster.connect() as writer:
        writer.execute(
            """CREATE TABLE lines (month integer) PARTITION BY LIST (month);
            CREATE TABLE lines_1 PARTITION OF lines FOR VALUES IN (1);
            CREATE TABLE february PARTITION OF lines FOR VALUES IN (2)"""
        )
        for name in ("lines_1", "IF EXISTS february"):
            with pytest.raises(errors.WrongObjectType, match='that of table "lines"'):
                writer.execute(f"ALTER TABLE {name} PURGE HISTORY")


@pytest.mark.parametrize("restarts_primary", [False, True])
def test_an_erased_key_leaves_the_residency_plan_without_a_replica(start_cluster, restarts_primary):
    cluster = start_cluster("--retention=0s", "--history-retention=168h", replicas=2)
    source = Backup(cluster, "database")
    with cluster.connect() as writer:
        writer.execute(
            f"""CREATE TABLE customers (login text, id int, email text, note text,
                PRIMARY KEY (login, id));
            INSERT INTO customers SELECT login, n, email, md5(login || n) || md5(n || login)
            FROM (VALUES ('{KEY_SECRET}', '{INDEXED_SECRET}'), ('{KEPT_LOGIN}', ''))
                c (login, email), generate_series(1, 50000) n"""
        )
    wait_until(lambda: find_split_logins(source) == {KEY_SECRET, KEPT_LOGIN})
    for name in ("replica-1", "replica-2"):
        cluster.send_signal(name)
    if restarts_primary:
        cluster.send_signal("candidate-1")
        cluster.start_node("candidate-1")
        cluster.wait_for_primary()
    run_runbook(cluster, "Erase a value")
    wait_until(lambda: find_split_logins(source) == {KEPT_LOGIN})
