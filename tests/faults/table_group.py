"""A model of a partitioned table and its staging table: their changes, and the expected answers."""

import itertools
from dataclasses import dataclass, replace
from typing import NamedTuple

LOOKUP_ACCOUNT = 3
LOOKUP_INVOICE = 1004

# They cover the general engine, the lookup path, a secondary index and a system view.
QUERIES = {
    "rows": "SELECT 'lines' AS source, * FROM {group}_lines "
    "UNION ALL SELECT 'staging', * FROM {group}_staging",
    "lookup": f"SELECT * FROM {{group}}_lines WHERE account_id = {LOOKUP_ACCOUNT}",
    "index": f"SELECT * FROM {{group}}_lines WHERE invoice_id = {LOOKUP_INVOICE}",
    "partitions": "SELECT partition_name FROM fenceline.partitions "
    "WHERE table_name = '{group}_lines'",
}


class Row(NamedTuple):
    account_id: int
    month: int
    # Unique to the change that wrote the row.
    generation: int
    invoice_id: int
    note: str


def make_row(account_id, month, generation):
    invoice_id = 1000 + (account_id + generation) % 16
    return Row(account_id, month, generation, invoice_id, note=f"{account_id}/{generation}")


class Copy(NamedTuple):
    table: str
    rows: frozenset[Row]


@dataclass(frozen=True)
class State:
    months: frozenset[int]
    lines: frozenset[Row]
    staging: frozenset[Row]
    # Both tables end with a column that is named after this value and defaults to it.
    tag: int

    def compute_answers(self):
        """Returns the column names and the sorted rows for each of QUERIES."""
        columns = (*Row._fields, f"tag_{self.tag}")
        lines = [(*row, self.tag) for row in sorted(self.lines)]
        staging = [("staging", *row, self.tag) for row in sorted(self.staging)]
        return {
            "rows": (("source", *columns), (*(("lines", *row) for row in lines), *staging)),
            "lookup": (columns, tuple(row for row in lines if row[0] == LOOKUP_ACCOUNT)),
            "index": (columns, tuple(row for row in lines if row[3] == LOOKUP_INVOICE)),
            "partitions": self.list_partitions(),
        }

    def list_partitions(self):
        return ("partition_name",), tuple(sorted((f"p{month}",) for month in self.months))

    def select_month(self, month):
        return frozenset(row for row in self.lines if row.month == month)


class Plan(NamedTuple):
    """The statements of one transaction, and the state after it."""

    statements: list[str | Copy]
    state: State


def format_add_partition(month):
    return f"ADD PARTITION p{month} FOR VALUES FROM ({month}) TO ({month + 1})"


class TableGroup:
    """Plans changes from `state`, which the caller advances when one is applied."""

    queries = QUERIES
    state_type = State
    account_count = 12
    months = (1, 2, 3, 4)
    initial_months = months[:2]
    initial_empty_months = ()
    indexed_columns = ("invoice_id",)

    def __init__(self, name):
        self.name = name
        self.lines_table = f"{name}_lines"
        self.staging_table = f"{name}_staging"
        self.state = None
        self.generations = itertools.count(1)

    def generate_rows(self, month):
        generation = next(self.generations)
        accounts = range(self.account_count)
        return frozenset(make_row(account, month, generation) for account in accounts)

    def generate_row(self, month):
        """Its account is new."""
        generation = next(self.generations)
        return make_row(self.account_count + generation, month, generation)

    def format_insert(self, *rows):
        return f"INSERT INTO {self.lines_table} VALUES {', '.join(str(tuple(row)) for row in rows)}"

    def make_plan(self, statements, **state_changes):
        return Plan(statements, replace(self.state, **state_changes))

    def format_create_staging(self):
        return f"CREATE TABLE {self.staging_table} (LIKE {self.lines_table} INCLUDING ALL)"

    def plan_create_tables(self):
        """Drops the tables first if they exist."""
        months = (*self.initial_months, *self.initial_empty_months)
        rows = frozenset().union(*map(self.generate_rows, self.initial_months))
        statements = [
            f"DROP TABLE IF EXISTS {self.lines_table}",
            f"DROP TABLE IF EXISTS {self.staging_table}",
            f"CREATE TABLE {self.lines_table} (account_id bigint, month integer, "
            "generation bigint NOT NULL, invoice_id bigint, note text, tag_0 bigint DEFAULT 0, "
            "PRIMARY KEY (account_id, month)) PARTITION BY RANGE (month)",
            f"ALTER TABLE {self.lines_table} {', '.join(map(format_add_partition, months))}",
            *(
                f"CREATE INDEX {self.name}_{column} ON {self.lines_table} ({column})"
                for column in self.indexed_columns
            ),
            self.format_create_staging(),
            Copy(self.lines_table, rows),
        ]
        return Plan(statements, self.state_type(frozenset(months), rows, frozenset(), tag=0))

    def plan_add_partition(self, month):
        statement = f"ALTER TABLE {self.lines_table} {format_add_partition(month)}"
        return self.make_plan([statement], months=self.state.months | {month})

    def plan_drop_partition(self, month):
        return self.make_plan(
            [f"ALTER TABLE {self.lines_table} DROP PARTITION p{month}"],
            months=self.state.months - {month},
            lines=self.state.lines - self.state.select_month(month),
        )

    def plan_recreate_partition(self, month):
        drop, rows = self.plan_drop_partition(month), self.generate_rows(month)
        statements = [*drop.statements, *self.plan_add_partition(month).statements]
        return self.make_plan(
            [*statements, Copy(self.lines_table, rows)], lines=drop.state.lines | rows
        )

    def plan_load_staging(self, month):
        rows = self.generate_rows(month)
        truncation = [f"TRUNCATE {self.staging_table}"] if self.state.staging else []
        return self.make_plan([*truncation, Copy(self.staging_table, rows)], staging=rows)

    def plan_recreate_staging(self):
        statements = [f"DROP TABLE {self.staging_table}", self.format_create_staging()]
        return self.make_plan(statements, staging=frozenset())

    def plan_exchange_partition(self, month):
        """The staging table must hold only rows of `month`."""
        old_rows = self.state.select_month(month)
        statement = (
            f"ALTER TABLE {self.lines_table} EXCHANGE PARTITION p{month} "
            f"WITH TABLE {self.staging_table}"
        )
        lines = self.state.lines - old_rows | self.state.staging
        return self.make_plan([statement], lines=lines, staging=old_rows)

    def plan_insert_row(self, month):
        """The server merges the new row with the small blocks of the partition."""
        row = self.generate_row(month)
        return self.make_plan([self.format_insert(row)], lines=self.state.lines | {row})

    def plan_insert_buffered_rows(self, month):
        """The server buffers a series of inserts until a savepoint, another statement or COMMIT."""
        kept = [self.generate_row(month) for _ in range(6)]
        rolled_back, deleted = ([self.generate_row(month) for _ in range(2)] for _ in range(2))
        statements = [
            *map(self.format_insert, kept[:2]),
            "SAVEPOINT before_inserts",
            *map(self.format_insert, rolled_back),
            "ROLLBACK TO before_inserts",
            *map(self.format_insert, deleted),
            f"DELETE FROM {self.lines_table} WHERE account_id >= {deleted[0].account_id}",
            self.format_insert(kept[5]),
            self.format_insert(kept[4], kept[2]),
            self.format_insert(kept[3]),
        ]
        return self.make_plan(statements, lines=self.state.lines | set(kept))

    def plan_delete_rows(self, month):
        rows = {row for row in self.state.select_month(month) if row.account_id % 2 == 0}
        statement = f"DELETE FROM {self.lines_table} WHERE month = {month} AND account_id % 2 = 0"
        return self.make_plan([statement], lines=self.state.lines - rows)

    def plan_update_tables(self):
        generation = next(self.generations)

        def update_rows(rows):
            return frozenset(row._replace(generation=generation) for row in rows)

        tables = (self.lines_table, self.staging_table)
        return self.make_plan(
            [f"UPDATE {table} SET generation = {generation}" for table in tables],
            lines=update_rows(self.state.lines),
            staging=update_rows(self.state.staging),
        )

    def plan_replace_column(self):
        tag = next(self.generations)
        actions = (
            f"DROP COLUMN tag_{self.state.tag}",
            f"ADD COLUMN tag_{tag} bigint DEFAULT {tag}",
        )
        tables = (self.lines_table, self.staging_table)
        statements = [f"ALTER TABLE {table} {action}" for table in tables for action in actions]
        return self.make_plan(statements, tag=tag)

    def plan_random_change(self, generator):
        month = generator.choice(self.months)
        staged_month = min((row.month for row in self.state.staging), default=None)
        if staged_month in self.state.months and generator.random() < 0.3:
            return self.plan_exchange_partition(staged_month)
        if month not in self.state.months:
            return self.plan_add_partition(month)
        if generator.random() < 0.3:
            return generator.choice(
                [
                    self.plan_create_tables,
                    self.plan_recreate_staging,
                    *[self.plan_update_tables, self.plan_replace_column] * 2,
                ]
            )()
        return generator.choice(
            [
                self.plan_drop_partition,
                self.plan_recreate_partition,
                self.plan_load_staging,
                self.plan_insert_row,
                self.plan_insert_buffered_rows,
                self.plan_delete_rows,
            ]
        )(month)
