"""pgbench and psql's \\copy against a running cluster."""

import subprocess

import pytest
from support.programs import REFERENCE_BIN_DIRECTORY

PAYMENT_SCRIPT = r"""
\set account_id :client_id
\set amount random(1, 100)
BEGIN;
UPDATE balances SET balance = balance + :amount WHERE account_id = :account_id;
SELECT balance FROM balances WHERE account_id = :account_id \gset
INSERT INTO payments VALUES (:account_id, :amount, :balance, CURRENT_TIMESTAMP);
END;
"""
LOOKUP_SCRIPT = r"""
\set account_id random(0, 1)
\startpipeline
SELECT balance FROM balances WHERE account_id = :account_id;
SELECT sum(amount) FROM payments WHERE account_id = :account_id;
\endpipeline
"""


def run_pgbench(dsn, script, protocol):
    options = ["--no-vacuum", "--client=2", "--transactions=10", "--max-tries=100", "--file=-"]
    command = [REFERENCE_BIN_DIRECTORY / "pgbench", *options, f"--protocol={protocol}", dsn]
    result = subprocess.run(command, input=script, capture_output=True, text=True)
    assert "transactions actually processed: 20/20" in result.stdout, result.stderr


@pytest.mark.parametrize("protocol", ["simple", "extended", "prepared"])
def test_pgbench_runs_custom_scripts(cluster, protocol):
    with cluster.connect() as connection:
        connection.execute("""
            DROP TABLE IF EXISTS balances, payments;
            CREATE TABLE balances (account_id integer PRIMARY KEY, balance bigint);
            CREATE TABLE payments (account_id integer, amount integer, balance bigint,
                                   paid_at timestamp);
            INSERT INTO balances VALUES (0, 0), (1, 0)""")
        run_pgbench(cluster.get_dsn(), PAYMENT_SCRIPT, protocol)
        totals = """SELECT count(*), sum(amount) = b.balance AND max(p.balance) = b.balance
                    FROM payments p JOIN balances b USING (account_id)
                    GROUP BY b.account_id, b.balance"""
        assert connection.execute(totals).fetchall() == [(10, True), (10, True)]
        cluster.connect_after(connection).close()
    # pgbench has no pipelines in the simple protocol.
    run_pgbench(cluster.get_dsn("replica-1"), LOOKUP_SCRIPT, protocol.replace("simple", "extended"))


def test_psql_copies_files(cluster, tmp_path):
    content = 'id,note\n1,"a,b"\n2,\n3,""\n'
    (tmp_path / "input.csv").write_text(content)
    result = cluster.run_psql(rf"""
        CREATE TABLE notes (id integer PRIMARY KEY, note text);
        \copy notes FROM '{tmp_path}/input.csv' CSV HEADER
        \copy (SELECT * FROM notes ORDER BY id) TO '{tmp_path}/output.csv' CSV HEADER""")
    assert result.stderr == ""
    assert (tmp_path / "output.csv").read_text() == content
