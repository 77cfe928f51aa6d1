"""The runbooks of docs/history.md. An erased value must leave the bucket and the caches."""

import re
import subprocess
from pathlib import Path

import pytest
from psycopg import errors
from support.programs import REFERENCE_BIN_DIRECTORY
from support.store_emulator import BUCKET, create_s3_client
from support.waiting import wait_until

HISTORY_PAGE = Path(__file__).parents[2] / "docs" / "history.md"
SECRET = b"erased@example.com"


def run_runbook(cluster, heading, *options):
    """Runs the SQL of one section, and returns its output."""
    section = HISTORY_PAGE.read_text().split(f"\n## {heading}\n")[1].split("\n## ")[0]
    script = "".join(re.findall(r"```sql\n(.*?)```", section, re.DOTALL))
    result = cluster.run_psql(script, "-v", "ON_ERROR_STOP=1", *options)
    assert result.returncode == 0, result.stderr
    return result.stdout


def list_keys_with_secret(cluster):
    client = create_s3_client(cluster.store_status["endpoint"])
    keys = []
    for key in cluster.store.list_keys():
        try:
            content = client.get_object(Bucket=BUCKET, Key=key)["Body"].read()
        except client.exceptions.NoSuchKey:
            continue
        if key.endswith(".parquet"):
            path = cluster.directory / "block.parquet"
            path.write_bytes(content)
            content += subprocess.check_output(
                [
                    REFERENCE_BIN_DIRECTORY / "duckdb",
                    "-csv",
                    "-init",
                    "/dev/null",
                    "-c",
                    "SET autoinstall_known_extensions = false",
                    "-c",
                    f"FROM read_parquet('{path}')",
                ]
            )
        if SECRET in content:
            keys.append(key)
    return keys


def has_cached_secret(cluster, name):
    for path in (cluster.directory / name).rglob("*"):
        try:
            if path.is_file() and SECRET in path.read_bytes():
                return True
        except FileNotFoundError:
            continue
    return False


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


@pytest.mark.emulator
def test_the_runbook_erases_a_key_an_indexed_value_and_a_dropped_column(start_cluster):
    cluster = start_cluster("--retention=0s", "--history-retention=168h", replicas=2)
    replicas = ["replica-1", "replica-2"]
    query = "SELECT * FROM customers WHERE email = 'z' || md5('7')"
    with cluster.connect() as writer:
        writer.execute(
            f"""CREATE TABLE customers (login text PRIMARY KEY, email text, former_email text);
            CREATE INDEX ON customers (email);
            INSERT INTO customers SELECT 'z' || n, 'z' || md5(n::text), '{SECRET.decode()}'
            FROM generate_series(1, 20000) n;
            INSERT INTO customers VALUES ('{SECRET.decode()}', '{SECRET.decode()}');
            ALTER TABLE customers DROP COLUMN former_email"""
        )
        expected = writer.execute(query).fetchall()
        wait_until(lambda: all(has_cached_secret(cluster, name) for name in replicas))
        assert {Path(key).suffix for key in list_keys_with_secret(cluster)} >= {
            ".parquet",
            ".manifest",
            ".table",
        }
        cluster.send_signal("replica-2")
        with pytest.raises(errors.ActiveSqlTransaction):
            writer.execute("SELECT 1; VACUUM (FULL, ANALYZE) customers")
        run_runbook(cluster, "Erase a value")
        wait_until(lambda: not list_keys_with_secret(cluster))
        cluster.start_node("replica-2")
        wait_until(lambda: not any(has_cached_secret(cluster, name) for name in replicas))
        assert writer.execute("SELECT count(*) FROM customers").fetchone() == (20000,)
        assert writer.execute(query).fetchall() == expected != []
    cluster.wait_for_collection()
