"""Replicas with small caches answer as PostgreSQL does, through random changes of every kind.

It takes minutes, so pytest runs it only if it is named.
"""

import os
import random
import time

import psycopg
import pytest
from support.planned_table import get_metric

SEED = int(os.environ.get("FENCELINE_FAULT_SEED", "1"))
SEED_COUNT = int(os.environ.get("FENCELINE_FAULT_SEED_COUNT", "6"))
CHANGE_COUNT = int(os.environ.get("FENCELINE_FAULT_COUNT", "40"))
REPLICAS = ("replica-1", "replica-2", "replica-3")
MONTH_COUNT = 4
#: The type of the first key column, and the expression that converts an integer to it.
KEY_TYPES = [
    ("bigint", "(({})::bigint * 7 - 3000)"),
    ("text", "('A' || ({}))"),
    ("uuid", "md5(({})::text)::uuid"),
    ("numeric(30, 2)", "(({}) * 1.25 - 500)::numeric(30, 2)"),
    ("float8", "(({})::float8 / 4 - 100)"),
    ("date", "(date '1999-01-01' + ({}))"),
]
PRIMARY_KEYS = ["account, month, line", "account, line, month", "month, account, line"]
METRICS = [
    "fenceline_cache_direct_lookups_total",
    "fenceline_cache_slice_hits_total",
    "fenceline_partial_cached_results_total",
    'fenceline_cache_slices_total{source="peer"}',
]


class Workload:
    def __init__(self, cluster, reference, seed):
        self.cluster, self.reference, self.writer = cluster, reference, cluster.connect()
        self.random = random.Random(seed)
        self.key_type, self.key_format = KEY_TYPES[seed % len(KEY_TYPES)]
        self.month_row_count = 70_000 if seed % 5 == 0 else 10_000
        self.account_count = self.month_row_count // 8
        self.accounts = [0, 1, *self.random.sample(range(self.account_count), 10)]
        self.serial = 0
        self.snapshots = []
        self.tables = ["lines"]
        self.query_count = 0
        columns = f"""account {self.key_type} NOT NULL, month int NOT NULL, line int NOT NULL,
            amount bigint, invoice text, note text, PRIMARY KEY (account, month, line)"""
        self.execute_change(
            f"CREATE TABLE lines ({columns}) PARTITION BY RANGE (month)",
            f"CREATE TABLE lines ({columns})",
        )
        self.writer.execute("CREATE INDEX ON lines (invoice)")
        for month in range(MONTH_COUNT):
            bounds = f"FOR VALUES FROM ({month}) TO ({month + 1})"
            self.writer.execute(f"ALTER TABLE lines ADD PARTITION p{month} {bounds}")
            self.execute_change(self.format_load("lines", month))

    def execute_change(self, sql, reference_sql=None):
        print(sql)
        self.writer.execute(sql)
        self.reference.execute(sql if reference_sql is None else reference_sql)

    def format_load(self, table, month):
        """Low accounts have hundreds of rows, and each month lacks a third of the accounts."""
        self.serial += 1
        return f"""INSERT INTO {table} (account, month, line, amount, invoice, note)
            SELECT {self.key_format.format("a")}, {month}, g, nullif((g + {self.serial}) % 97, 0),
                md5((g + {month} * 1000)::text), md5(g || 'x{self.serial}') || md5(g || 'y')
                || md5(g || 'z')
            FROM (SELECT g, CASE WHEN g % 4 = 0 THEN g / 4 % 2 ELSE g % {self.account_count} END a
                  FROM generate_series(1, {self.month_row_count * 3 // 2}) g) s
            WHERE (a + {self.serial}) % 3 <> 0"""

    def choose_account(self, offset=0):
        is_popular = self.random.random() < 0.7
        accounts = self.accounts if is_popular else range(self.account_count)
        return self.format_literal(self.key_format.format(self.random.choice(accounts) + offset))

    def choose_invoice(self):
        return self.format_literal(f"md5('{self.random.choice(self.accounts) + 3000}')")

    def format_literal(self, expression):
        """A function such as md5 would send the statement to the general engine."""
        return self.reference.execute(f"SELECT quote_literal({expression})").fetchone()[0]

    def list_columns(self, table):
        cursor = self.reference.execute(f"SELECT * FROM {table} LIMIT 0")
        return [column.name for column in cursor.description]

    def change_rows(self, table):
        self.serial += 1
        account, invoice = self.choose_account(), self.choose_invoice()
        month = self.random.randrange(MONTH_COUNT)
        column = self.random.choice(["amount", *self.list_columns(table)[6:]])
        line = self.serial * 200_000
        statements = [
            f"UPDATE {table} SET {column} = {self.serial} WHERE account = {account}",
            f"UPDATE {table} SET invoice = {invoice} WHERE account = {account} AND month = {month}",
            f"UPDATE {table} SET {column} = NULL WHERE invoice = {invoice}",
            f"DELETE FROM {table} WHERE account = {account} AND month = {month}",
            f"DELETE FROM {table} WHERE invoice = {invoice} AND month = {month}",
            f"""INSERT INTO {table} (account, month, line, invoice)
            SELECT {account}, {month}, {line} + g, {invoice}
            FROM generate_series(1, {self.random.choice([1, 12, 1500])}) g""",
            f"""INSERT INTO {table} (account, month, line, invoice)
            VALUES ({account}, {month}, -{line}, {invoice})""",
        ]
        self.execute_change(self.random.choice(statements))

    def run_transaction(self, table):
        self.execute_change("BEGIN")
        for _ in range(3):
            self.execute_change("SAVEPOINT s")
            self.change_rows(table)
            self.compare_queries(self.writer, table, table, 4)
            if self.random.random() < 0.4:
                self.execute_change("ROLLBACK TO s")
        self.execute_change(self.random.choice(["COMMIT", "ROLLBACK"]))

    def change_column(self, table):
        self.serial += 1
        name = self.random.choice(["extra_1", "extra_2"])
        if name in self.list_columns(table):
            self.execute_change(f"ALTER TABLE {table} DROP COLUMN {name}")
        self.execute_change(f"ALTER TABLE {table} ADD COLUMN {name} int DEFAULT {self.serial}")

    def exchange_partition(self, table):
        month = self.random.randrange(MONTH_COUNT)
        self.execute_change(f"CREATE TABLE staging (LIKE {table} INCLUDING ALL)")
        self.execute_change(self.format_load("staging", month))
        self.execute_change(
            f"ALTER TABLE {table} EXCHANGE PARTITION p{month} WITH TABLE staging",
            f"DELETE FROM {table} WHERE month = {month}; INSERT INTO {table} TABLE staging",
        )
        self.execute_change("DROP TABLE staging")

    def reattach_partition(self, _):
        # An attached table keeps its name, so the clone cannot detach a partition of that name.
        table, month = "lines", self.random.randrange(MONTH_COUNT)
        self.execute_change(
            f"ALTER TABLE {table} DETACH PARTITION p{month}",
            f"CREATE VIEW p{month} AS SELECT * FROM {table} WHERE month = {month}",
        )
        self.execute_change(f"DELETE FROM p{month} WHERE account = {self.choose_account()}")
        with self.cluster.connect_after(self.writer) as reader:
            self.compare_queries(reader, f"p{month}", f"p{month}", 8)
        bounds = f"FOR VALUES FROM ({month}) TO ({month + 1})"
        self.execute_change(
            f"ALTER TABLE {table} ATTACH PARTITION p{month} {bounds}", f"DROP VIEW p{month}"
        )

    def change_primary_key(self, table):
        key = self.writer.execute(
            f"SELECT conname FROM pg_constraint WHERE conrelid = '{table}'::regclass"
            " AND contype = 'p'"
        ).fetchone()
        if key:
            self.execute_change(f"ALTER TABLE {table} DROP CONSTRAINT {key[0]}", "")
            self.change_rows(table)
            self.compare_tables()
        columns = self.random.choice(PRIMARY_KEYS)
        self.execute_change(f"ALTER TABLE {table} ADD PRIMARY KEY ({columns})", "")

    def vacuum_table(self, table):
        self.execute_change(f"VACUUM FULL {table}", "")

    def copy_reference_table(self, source, target):
        self.reference.execute(
            f"""DROP TABLE IF EXISTS {target}; CREATE TABLE {target} (LIKE {source} INCLUDING ALL);
            INSERT INTO {target} TABLE {source}"""
        )

    def record_snapshot(self, table):
        (lsn,) = self.writer.execute("SELECT fenceline_commit_lsn()").fetchone()
        name = f"snapshot_{len(self.snapshots)}"
        self.copy_reference_table(table, name)
        self.snapshots.append((table, f"FOR SYSTEM_VERSION AS OF {lsn}", name))

    def restore_snapshot(self, _):
        table, clause, name = self.random.choice(self.snapshots)
        month = self.random.randrange(MONTH_COUNT)
        if len(self.tables) == 1:
            self.execute_change(f"RESTORE TABLE {table} {clause} INTO clone", "")
            self.copy_reference_table(name, "clone")
            self.tables.append("clone")
        elif len(self.list_columns(name)) == 6 and self.random.random() < 0.6:
            try:
                self.execute_change(
                    f"RESTORE TABLE {table} PARTITION p{month} {clause}",
                    f"""DELETE FROM {table} WHERE month = {month};
                    INSERT INTO {table} SELECT * FROM {name} WHERE month = {month}""",
                )
            except psycopg.errors.DatatypeMismatch as error:
                if "primary key" not in str(error):
                    raise
        else:
            self.execute_change(f"RESTORE TABLE {table} {clause}", "")
            self.copy_reference_table(name, table)

    def restart_replica(self, _):
        name = self.random.choice(REPLICAS)
        self.cluster.send_signal(name)
        self.cluster.start_node(name)

    def generate_query(self):
        choose = self.random.choice
        account, other = self.choose_account(), self.choose_account()
        month = self.random.randrange(MONTH_COUNT)
        condition = choose(
            [
                *[f"account = {account}"] * 5,
                f"account = {account} AND month {choose(['=', '<', '>='])} {month}",
                f"account = {account} AND (month, line) > ({month}, 5000)",
                f"account = {account} AND line < 7000",
                f"account = {account} AND amount IN (3, 4, 5)",
                f"account IN ({account}, {other}, {self.choose_account(1)})",
                f"account >= {account} AND account < {other}",
                f"(account, month) > ({account}, {month})",
                *[f"invoice = {self.choose_invoice()}"] * 2,
                f"invoice IN ({self.choose_invoice()}, {self.choose_invoice()})",
                f"invoice = {self.choose_invoice()} {choose(['OR', 'AND'])} account = {account}",
            ]
        )
        direction = choose(["", " DESC"])
        key = choose([*PRIMARY_KEYS, "month, line, account"])
        order = ", ".join(column + direction for column in key.split(", "))
        rows = f"""SELECT {choose(["*", "month, line, amount"])} FROM {{}} t WHERE {condition}
            ORDER BY {order} LIMIT {choose([1, 3, 10, 20, 1300])} OFFSET {choose([0, 0, 2])}"""
        totals = "SELECT month, count(*), sum(amount), max(line) FROM {} t WHERE "
        report_condition = choose(["true", "amount > 5", f"month <> {month}"])
        return choose(
            [
                *[rows] * 4,
                f"{totals} {condition} GROUP BY 1 ORDER BY 1",
                f"{totals} {report_condition} GROUP BY 1 ORDER BY 1",
            ]
        )

    def compare_queries(self, reader, source, reference_source, query_count):
        column = self.random.choice(["amount", *self.list_columns(reference_source)[6:]])
        for _ in range(query_count):
            query = self.generate_query().replace("amount", column)
            expected = self.reference.execute(query.format(reference_source), prepare=False)
            actual = reader.execute(query.format(source), prepare=self.random.random() < 0.5)
            assert actual.fetchall() == expected.fetchall(), query.format(source)
        self.query_count += query_count

    def compare_tables(self):
        for replica in REPLICAS:
            with self.cluster.connect_after(self.writer, replica) as reader:
                for table in self.tables:
                    self.compare_queries(reader, table, table, 8)
                table, clause, name = self.random.choice(self.snapshots)
                self.compare_queries(reader, f"{table} {clause}", name, 3)


@pytest.mark.parametrize("seed", range(SEED, SEED + SEED_COUNT))
def test_cached_reads_equal_postgres(start_cluster, postgres, seed):
    choose = random.Random(seed).choice
    cluster = start_cluster(
        "--slice-reads=always",
        f"--memory-cache={choose([1, 8])}MiB",
        f"--disk-cache={choose([2, 8, 64])}MiB",
        "--migration-interval=50ms",
        "--store-request-limit=1000000",
        replicas=len(REPLICAS),
    )
    with postgres.connect(prepare_threshold=None) as reference:
        reference.execute("SET search_path = pg_temp")
        workload = Workload(cluster, reference, seed)
        workload.record_snapshot("lines")
        changes = [
            *[workload.change_rows] * 8,
            *[workload.run_transaction, workload.restore_snapshot, workload.change_column] * 2,
            workload.exchange_partition,
            workload.reattach_partition,
            workload.change_primary_key,
            workload.vacuum_table,
            workload.record_snapshot,
            workload.restart_replica,
        ]
        start_time = time.monotonic()
        for _ in range(CHANGE_COUNT):
            choose(changes)(choose(workload.tables))
            workload.compare_tables()
    counts = {name: sum(get_metric(cluster, own, name) for own in REPLICAS) for name in METRICS}
    print(f"checked {workload.query_count} in {time.monotonic() - start_time:.0f} s: {counts}")
    result = cluster.run_offline_command("verify")
    assert result.returncode == 0, result.stdout + result.stderr
