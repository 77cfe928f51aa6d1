"""Checks the record of concurrent writers and readers while servers fail.

Each transaction inserts a receipt. The final receipts decide the unknown outcomes, and every other
table must then equal the effects of exactly those transactions. A following backup is promoted at
the end, and must equal the effects of the transactions up to its position.
"""

import collections
import contextlib
import dataclasses
import os
import random
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from faults import constraint_statements
from faults.fault_schedule import SERVER_OPTIONS, FaultSchedule
from faults.fault_steps import count_takeovers
from faults.test_backup_faults import create_backup
from faults.workload import count_replica_writes
from support.backup import parse_report
from support.programs import BIN_DIRECTORY
from support.store_emulator import StoreEmulator
from support.waiting import wait_until

FIRST_SEED = int(os.environ.get("FENCELINE_FAULT_SEED", 1))
SEED_COUNT = int(os.environ.get("FENCELINE_FAULT_SEED_COUNT", 1))
FAULT_COUNT = int(os.environ.get("FENCELINE_FAULT_COUNT", 20))
REPLICA_COUNT = int(os.environ.get("FENCELINE_REPLICA_COUNT", 2))
OPTIONS = ("--history-retention=3s", "--migration-interval=200ms", "--disk-cache=64MiB")
DEFAULT_LISTING_DELAY_MS = 5000
PARTITION_SIZE = 2500
ACCOUNT_COUNT = 2 * PARTITION_SIZE
LINE_COUNT = 3000
SCHEMA = f"""CREATE TABLE accounts (id int PRIMARY KEY, balance bigint) PARTITION BY RANGE (id);
    CREATE TABLE accounts_0 PARTITION OF accounts FOR VALUES FROM (0) TO ({PARTITION_SIZE});
    CREATE TABLE accounts_1 PARTITION OF accounts FOR VALUES FROM ({PARTITION_SIZE}) TO (MAXVALUE);
    CREATE INDEX ON accounts (balance);
    INSERT INTO accounts SELECT n, 0 FROM generate_series(0, {ACCOUNT_COUNT - 1}) n;
    CREATE TABLE receipts (receipt bigint PRIMARY KEY);
    CREATE TABLE invoices (id bigserial PRIMARY KEY, code int UNIQUE CHECK (code >= 0));
    CREATE TABLE counters (id int PRIMARY KEY, total int);
    INSERT INTO counters SELECT n, 0 FROM generate_series(0, 4) n;
    CREATE TABLE lines (month int, id int, amount bigint, PRIMARY KEY (month, id))
        PARTITION BY LIST (month);
    CREATE TABLE lines_1 PARTITION OF lines FOR VALUES IN (1);
    CREATE INDEX ON lines (amount);
    INSERT INTO lines SELECT 1, n, 0 FROM generate_series(1, {LINE_COUNT}) n"""
# By counter: what precedes the query that reads it, and what follows.
COUNTER_LOCKS = [
    ("SELECT 1", "FOR UPDATE"),
    ("LOCK TABLE counters IN SHARE ROW EXCLUSIVE MODE", ""),
    ("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ", ""),
    ("SELECT pg_advisory_xact_lock(3)", ""),
    ("SELECT 1 FROM accounts WHERE id = 1 FOR UPDATE", ""),
]
# A lost connection has no SQLSTATE.
UNKNOWN_OUTCOMES = {None, "08007"}
REFUSALS = {"40001", "40P01", "25006", "57P01", "57P03"}


@dataclasses.dataclass
class Attempt:
    kind: str
    receipt: int
    # None if it is unknown.
    is_committed: bool | None = False
    # Of an acknowledged commit, if its server has reported it.
    lsn: int | None = None
    # By table and key.
    additions: dict = dataclasses.field(default_factory=dict)
    invoices: list = dataclasses.field(default_factory=list)


class Client:
    def __init__(self, workload, seed, server=None):
        self.workload, self.generator, self.server = workload, random.Random(seed), server
        self.connection = None

    def fetch_row(self, sql):
        return self.connection.execute(sql).fetchone()

    def run_operations(self, operation, *arguments):
        while not self.workload.is_stopping.is_set():
            try:
                if self.connection is None or self.connection.closed:
                    self.connection = self.workload.cluster.connect(self.server, connect_timeout=2)
                operation(self, *arguments)
            except psycopg.Error as error:
                is_expired = error.sqlstate == "22023" and "history" in str(error)
                if error.sqlstate not in UNKNOWN_OUTCOMES | REFUSALS and not is_expired:
                    self.workload.violations.append(f"{error.sqlstate}: {error}")
                if self.connection is not None:
                    self.connection.close()
                self.workload.is_stopping.wait(0.05)
        if self.connection is not None:
            self.connection.close()

    def run_transaction(self, writes, pause_s=0):
        self.workload.is_stopping.wait(pause_s)
        write = self.generator.choice(writes)
        attempt = Attempt(write.__name__, self.generator.getrandbits(62))
        self.workload.attempts.append(attempt)
        self.connection.execute("BEGIN")
        write(self, attempt)
        self.connection.execute(f"INSERT INTO receipts VALUES ({attempt.receipt})")
        try:
            self.connection.execute("COMMIT")
        except psycopg.Error as error:
            attempt.is_committed = None if error.sqlstate in UNKNOWN_OUTCOMES else False
            raise
        attempt.is_committed = True
        self.workload.acknowledged_receipts.append(attempt.receipt)
        (attempt.lsn,) = self.fetch_row("SELECT fenceline_commit_lsn()")

    def choose_past_version(self):
        (lsn,) = self.fetch_row("SELECT fenceline_replay_lsn()")
        lsn = max(self.workload.first_lsn, lsn - self.generator.randrange(60))
        return f"FOR SYSTEM_VERSION AS OF {lsn}"

    def try_constrained_change(self):
        """Returns False if a constraint rejects it."""
        sql = constraint_statements.generate_row_change(self.generator)
        if self.generator.random() < 0.04:
            past = self.choose_past_version()
            sql = constraint_statements.generate_large_change(self.generator, past)
        with contextlib.suppress(*constraint_statements.EXPECTED_ERRORS):
            self.connection.execute(sql, prepare=False)
            return True
        return False

    def change_constrained_tables(self, _):
        if self.generator.random() < 0.3:
            self.connection.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ")
        for _ in range(self.generator.randint(1, 5)):
            self.connection.execute("SAVEPOINT s")
            if not self.try_constrained_change() or self.generator.random() < 0.15:
                self.connection.execute("ROLLBACK TO s")

    def run_constrained_changes(self):
        self.try_constrained_change()
        # A deferred check can fail the commit.
        with contextlib.suppress(psycopg.errors.ForeignKeyViolation):
            self.run_transaction([Client.change_constrained_tables])

    def transfer_amount(self, attempt):
        amount = self.generator.randint(1, 10**9)
        accounts = range(0, ACCOUNT_COUNT, self.generator.choice([1, 500]))
        if self.generator.random() < 0.2:
            self.connection.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ")
        for account, change in zip(
            self.generator.sample(accounts, 2), (amount, -amount), strict=True
        ):
            attempt.additions["accounts", account] = change
            update = f"SET balance = a.balance + {change}"
            forms = [
                f"UPDATE accounts a {update} WHERE id = {account}",
                f"UPDATE accounts_{account // PARTITION_SIZE} a {update} WHERE id = {account}",
                f"INSERT INTO accounts AS a VALUES ({account}) ON CONFLICT (id) DO UPDATE {update}",
                f"""MERGE INTO accounts a USING (SELECT {account} n) s ON id = n
                    WHEN MATCHED THEN UPDATE {update}""",
                f"""SAVEPOINT s; DELETE FROM accounts WHERE id = {account}; ROLLBACK TO s;
                    UPDATE accounts a {update} WHERE id = {account}""",
            ]
            self.connection.execute(self.generator.choice(forms), prepare=False)

    def increment_counter(self, attempt):
        key = self.generator.randrange(len(COUNTER_LOCKS))
        statement, clause = COUNTER_LOCKS[key]
        self.connection.execute(statement)
        (total,) = self.fetch_row(f"SELECT total FROM counters WHERE id = {key} {clause}")
        self.connection.execute(f"UPDATE counters SET total = {total + 1} WHERE id = {key}")
        attempt.additions["counters", key] = 1

    def insert_invoice(self, attempt):
        self.workload.sequence_values += self.fetch_row("SELECT nextval('invoices_id_seq')")
        code = len(self.workload.attempts) // 20
        attempt.invoices = self.connection.execute(
            f"INSERT INTO invoices (code) VALUES ({code}) ON CONFLICT DO NOTHING RETURNING *"
        ).fetchall()
        self.workload.sequence_values += [value for value, _ in attempt.invoices]

    def correct_lines(self, _):
        first, second = self.generator.sample(range(1, LINE_COUNT + 1), 2)
        self.connection.execute(
            f"""UPDATE lines SET amount = amount + CASE id WHEN {first} THEN 7 ELSE -7 END
            WHERE month = 1 AND id IN ({first}, {second})"""
        )

    def change_structure(self, _):
        past = self.choose_past_version()
        scripts = [
            f"UPDATE accounts SET balance = balance WHERE id >= {PARTITION_SIZE}",
            f"""ALTER TABLE accounts DETACH PARTITION accounts_0; ALTER TABLE accounts
                ATTACH PARTITION accounts_0 FOR VALUES FROM (0) TO ({PARTITION_SIZE})""",
            f"""CREATE TABLE staging (LIKE lines INCLUDING ALL); INSERT INTO staging
                SELECT 1, n, 2 * n - {LINE_COUNT + 1} FROM generate_series(1, {LINE_COUNT}) n;
                ALTER TABLE lines EXCHANGE PARTITION lines_1 WITH TABLE staging;
                DROP TABLE staging""",
            f"RESTORE TABLE lines {past}",
            f"RESTORE TABLE lines PARTITION lines_1 {past}",
            f"DROP TABLE IF EXISTS clone; RESTORE TABLE accounts {past} INTO clone",
        ]
        self.connection.execute(self.generator.choice(scripts), prepare=False)

    def rewrite_table(self):
        self.workload.is_stopping.wait(3)
        self.connection.execute(f"VACUUM FULL {self.generator.choice(['accounts', 'lines'])}")
        self.connection.execute("ALTER TABLE lines PURGE HISTORY")
        self.workload.event_counts["purges"] += 1

    def rebuild_index(self):
        self.workload.is_stopping.wait(1)
        self.connection.execute("DROP INDEX IF EXISTS by_customer")
        self.connection.execute("CREATE INDEX CONCURRENTLY by_customer ON orders (customer)")
        self.workload.event_counts["index_builds"] += 1

    def check_read(self):
        self.workload.is_stopping.wait(0.005 * REPLICA_COUNT)
        receipt = self.workload.acknowledged_receipts[-1]
        queries = [
            (f"SELECT count(*) FROM receipts WHERE receipt = {receipt}", (1,)),
            ("SELECT count(*), sum(balance) FROM accounts", (ACCOUNT_COUNT, 0)),
            ("SELECT count(*), sum(amount) FROM lines WHERE month = 1", (LINE_COUNT, 0)),
            ("SELECT count(*), sum(amount) FROM lines_1", (LINE_COUNT, 0)),
            ("SELECT count(*) - count(DISTINCT code) FROM invoices", (0,)),
        ]
        if self.generator.random() < 0.5:
            queries = [(sql, (0,)) for sql in constraint_statements.VIOLATION_QUERIES]
        sql, expected = self.generator.choice(queries)
        consistency = "latest" if "receipts" in sql else "local"
        self.connection.execute(f"SET fenceline.read_consistency = '{consistency}'")
        row = self.fetch_row(sql)
        self.workload.read_counts[self.server] += 1
        if row != expected:
            self.workload.violations.append(f"{self.server}: {sql} returned {row}")


class WriterWorkload:
    def __init__(self, cluster):
        self.cluster = cluster
        self.is_stopping = threading.Event()
        self.attempts, self.acknowledged_receipts = [], []
        self.sequence_values, self.violations = [], []
        self.read_counts, self.event_counts = collections.Counter(), collections.Counter()
        with cluster.connect() as connection:
            connection.execute(f"{SCHEMA}; {constraint_statements.SCHEMA}")
            (self.first_lsn,) = connection.execute("SELECT fenceline_commit_lsn()").fetchone()

    def wait_for_changes(self, count=1):
        expected_count = len(self.acknowledged_receipts) + 200 * count
        wait_until(lambda: len(self.acknowledged_receipts) >= expected_count, timeout_s=300)

    def interrupt_backups(self, backup, generator):
        """Kills a following backup, sometimes after a pause that lets the source collect."""
        while not self.is_stopping.is_set():
            with backup.start_backup("--follow") as process:
                self.is_stopping.wait(generator.uniform(1, 8))
                assert process.poll() is None, "the backup has exited"
                process.send_signal(signal.SIGSTOP)
                self.is_stopping.wait(generator.choice([0, 0, 6]))
            self.event_counts["backup_kills"] += 1
            parse_report(backup.run_offline_command("verify"))

    def check_final_state(self, connection, last_lsn=None):
        """Returns the receipts. `last_lsn` is the position of a promoted backup."""
        connection.execute("SET fenceline.read_consistency = 'latest'")
        connection.execute("SET fenceline.replay_timeout = '60s'")
        receipts = {receipt for (receipt,) in connection.execute("TABLE receipts")}
        expected_values, expected_invoices = collections.Counter(), []
        for attempt in self.attempts:
            is_expected = attempt.is_committed
            if is_expected and last_lsn is not None:
                is_expected = attempt.lsn and attempt.lsn <= last_lsn
            assert is_expected in (None, attempt.receipt in receipts), attempt
            if attempt.receipt in receipts:
                expected_values.update(attempt.additions)
                expected_invoices += attempt.invoices
        for table, row_count in (("accounts", ACCOUNT_COUNT), ("counters", len(COUNTER_LOCKS))):
            rows = connection.execute(f"SELECT * FROM {table} ORDER BY id").fetchall()
            assert rows == [(key, expected_values[table, key]) for key in range(row_count)], table
        assert sorted(connection.execute("TABLE invoices")) == sorted(expected_invoices)
        assert len({code for _, code in expected_invoices}) == len(expected_invoices)
        for key in range(0, ACCOUNT_COUNT, 50):
            query = f"SELECT id FROM accounts WHERE balance = {expected_values['accounts', key]}"
            assert (key,) in connection.execute(query).fetchall()
        for query in constraint_statements.VIOLATION_QUERIES:
            assert connection.execute(query).fetchone() == (0,), query
        return receipts

    def check_promotion(self, backup):
        """Returns the receipts of the promoted backup."""
        lsn = parse_report(backup.run_offline_command("reincarnate"))["lsn"]
        with backup.connect("candidate") as connection:
            receipts = self.check_final_state(connection, lsn)
            query = "SELECT nextval('invoices_id_seq') > max(id) FROM invoices"
            assert connection.execute(query).fetchone() == (True,)
        parse_report(backup.run_offline_command("verify"))
        return receipts


@pytest.fixture
def backup_store(tmp_path):
    with StoreEmulator(BIN_DIRECTORY, tmp_path / "backup-store") as store:
        store.admin.set_listing_delay(0)
        yield store


@pytest.mark.timeout(300 + 10 * FAULT_COUNT)
@pytest.mark.parametrize("seed", range(FIRST_SEED, FIRST_SEED + SEED_COUNT))
def test_writers_lose_nothing(start_deployment, backup_store, seed):
    cluster = start_deployment(*SERVER_OPTIONS, *OPTIONS, candidates=3, replicas=REPLICA_COUNT)
    workload = WriterWorkload(cluster)
    backup = create_backup(cluster, backup_store)
    cluster.store.set_listing_delay(DEFAULT_LISTING_DELAY_MS)
    parse_report(backup.run_backup())
    schedule = FaultSchedule(workload, seed)
    writes = [Client.increment_counter, Client.insert_invoice, Client.correct_lines]
    writes += [Client.transfer_amount] * 3
    operations = [(Client.run_transaction, writes)] * 16
    operations += [
        (Client.run_transaction, [Client.change_structure], 0.1),
        (Client.rewrite_table,),
        (Client.rebuild_index,),
        *[(Client.run_constrained_changes,)] * 6,
    ]
    with ThreadPoolExecutor(len(operations) + len(cluster.servers) + 1) as executor:
        futures = [
            executor.submit(Client(workload, f"{seed}-{index}").run_operations, *operation)
            for index, operation in enumerate(operations)
        ]
        futures.append(executor.submit(workload.interrupt_backups, backup, random.Random(seed)))
        try:
            workload.wait_for_changes()
            for server in cluster.servers:
                reader = Client(workload, f"{seed}-{server}", server)
                futures.append(executor.submit(reader.run_operations, Client.check_read))
            schedule.run_faults(FAULT_COUNT)
            workload.wait_for_changes()
        finally:
            workload.is_stopping.set()
    for future in futures:
        future.result()

    assert len(set(workload.sequence_values)) == len(workload.sequence_values)
    for server in cluster.servers:
        with cluster.connect(server) as connection:
            receipts = workload.check_final_state(connection)
    verification = cluster.run_verify()
    assert verification.returncode == 0, verification.stdout + verification.stderr
    assert count_replica_writes(cluster.store) == 0
    outcomes = collections.Counter(
        (attempt.is_committed, attempt.receipt in receipts) for attempt in workload.attempts
    )
    figures = {
        "faults": schedule.fault_counts.total(),
        "reads": workload.read_counts.total(),
        "acknowledged": outcomes[True, True],
        "failed": outcomes[False, False],
        "unknown_applied": outcomes[None, True],
        "unknown_discarded": outcomes[None, False],
        "takeovers": count_takeovers(cluster) - 1,
        "promoted_commits": len(workload.check_promotion(backup)),
        **workload.event_counts,
        "sequence_values": len(workload.sequence_values),
        **collections.Counter(item.kind for item in workload.attempts if item.is_committed),
    }
    print(f"checked: seed={seed}", *(f"{name}={value}" for name, value in figures.items()))
    assert not workload.violations, collections.Counter(workload.violations)
