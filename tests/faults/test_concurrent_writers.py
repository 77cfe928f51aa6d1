"""Fault scenario 30: writers with key, partition and table locks, through failures."""

import collections
import random
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from support.waiting import wait_until

WRITER_COUNT = 100
ACCOUNT_COUNT = 4200
PARTITION_SIZE = ACCOUNT_COUNT // 2
SCHEMA = f"""CREATE TABLE accounts (id int PRIMARY KEY, balance bigint) PARTITION BY RANGE (id);
    ALTER TABLE accounts ADD PARTITION low FOR VALUES FROM (0) TO ({PARTITION_SIZE}),
        ADD PARTITION high FOR VALUES FROM ({PARTITION_SIZE}) TO (MAXVALUE);
    INSERT INTO accounts SELECT n, 0 FROM generate_series(0, {ACCOUNT_COUNT - 1}) n;
    CREATE TABLE receipts (receipt text)"""
# A lost connection has no SQLSTATE.
UNKNOWN_OUTCOMES = {None, "08007"}
REFUSALS = {"40001", "40P01", "25006", "57P01", "57P03"}


def draw_transaction(generator):
    """Returns statements, and what they add to each account."""
    amount, kind = generator.randint(1, 10**9), generator.random()
    if kind < 0.02:
        sql = f"UPDATE accounts SET balance = balance + {amount} WHERE id >= {PARTITION_SIZE}"
        return [sql], dict.fromkeys(range(PARTITION_SIZE, ACCOUNT_COUNT), amount)
    accounts = range(0, ACCOUNT_COUNT, 500 if kind < 0.3 else 1)
    changes = dict(zip(generator.sample(accounts, 2), (amount, -amount), strict=True))
    statements = [
        f"UPDATE accounts SET balance = balance + {change} WHERE id = {account}"
        for account, change in changes.items()
    ]
    if kind > 0.98:
        statements.insert(0, "ALTER TABLE accounts ALTER balance SET DEFAULT 0")
    return statements, changes


class Writer:
    """Applies each transaction once, by the documented procedure for one without a unique key."""

    def __init__(self, dsn, seed):
        self.dsn, self.generator, self.connection = dsn, random.Random(seed), None
        self.changes_by_receipt = {}

    def try_execute(self, sql):
        """Returns the cursor, or False after a refusal, or None if the outcome is unknown."""
        try:
            if self.connection is None:
                self.connection = psycopg.connect(self.dsn, autocommit=True)
            return self.connection.execute(sql, prepare=False)
        except psycopg.Error as error:
            assert error.sqlstate in UNKNOWN_OUTCOMES | REFUSALS, error
            self.close_connection()
            return None if error.sqlstate in UNKNOWN_OUTCOMES else False

    def close_connection(self):
        if self.connection is not None:
            self.connection.close()
        self.connection = None

    def resolve_outcome(self, receipt):
        change = "LOCK receipts IN SHARE ROW EXCLUSIVE MODE; INSERT INTO receipts VALUES (NULL)"
        query = f"SELECT 1 FROM receipts WHERE receipt = '{receipt}'"
        cursor = wait_until(
            lambda: self.try_execute(change) and self.try_execute(query), timeout_s=300
        )
        return cursor.fetchone() is not None

    def run_transactions(self, stop_event):
        while not stop_event.is_set():
            statements, changes = draw_transaction(self.generator)
            receipt = self.generator.randbytes(12).hex()
            statements.append(f"INSERT INTO receipts VALUES ('{receipt}')")
            if not self.try_execute("BEGIN; " + "; ".join(statements)):
                stop_event.wait(0.1)
                continue
            outcome = self.try_execute("COMMIT")
            if self.resolve_outcome(receipt) if outcome is None else outcome:
                self.changes_by_receipt[receipt] = changes
        self.close_connection()


@pytest.mark.emulator
def test_no_update_is_lost_or_repeated(start_cluster):
    cluster = start_cluster(replicas=0, standbys=1)
    reader = Writer(cluster.primary_dsn, 0)
    wait_until(lambda: reader.try_execute(f"DROP TABLE IF EXISTS accounts, receipts; {SCHEMA}"))
    writers = [Writer(cluster.primary_dsn, seed) for seed in range(WRITER_COUNT)]
    stop_event = threading.Event()

    def wait_for_commits():
        def count_commits():
            return sum(len(writer.changes_by_receipt) for writer in writers)

        expected_count = count_commits() + 100
        wait_until(lambda: count_commits() >= expected_count, timeout_s=300)

    with ThreadPoolExecutor(WRITER_COUNT) as executor:
        futures = [executor.submit(writer.run_transactions, stop_event) for writer in writers]
        try:
            wait_for_commits()
            for _ in range(2):
                primary = cluster.wait_for_primary()
                cluster.send_signal(primary)
                cluster.start_node(primary)
                cluster.store.add_fault("error", status=400, method="PUT", key="*.table", count=3)
                wait_for_commits()
        finally:
            stop_event.set()
    for future in futures:
        future.result()

    receipts, balances = [], collections.Counter()
    for writer in writers:
        receipts += writer.changes_by_receipt
        for changes in writer.changes_by_receipt.values():
            balances.update(changes)
    cursor = wait_until(lambda: reader.try_execute("TABLE receipts"))
    assert sorted(receipt for (receipt,) in cursor if receipt) == sorted(receipts)
    cursor = wait_until(lambda: reader.try_execute("SELECT * FROM accounts ORDER BY id"))
    assert cursor.fetchall() == [(account, balances[account]) for account in range(ACCOUNT_COUNT)]
    reader.close_connection()
