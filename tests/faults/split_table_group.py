"""A table group that is large enough for several key ranges, and for background index rebuilds.

The server generates its rows, and the model holds only the generation of each.
"""

import functools
import itertools
from dataclasses import dataclass, replace

from faults.table_group import Plan, format_add_partition

ACCOUNT_COUNT = 40_000
MONTHS = (1, 2, 3)
# An update changes twice as many entries. Below an eighth of a partition, it rebuilds no index.
CHANGE_SIZE = 2000
INVOICE_COUNT = 9973
# Together they cover all keys, so some cross the boundary of a key range.
ACCOUNT_RANGES = [range(start, start + 4100) for start in range(0, ACCOUNT_COUNT, 4000)]
LISTED_ACCOUNTS = range(7, ACCOUNT_COUNT, 2500)
INVOICE_LISTS = ((5,), (4242,), (9000,), (17, 18, 7000))
ROW_LIMIT = 7

COLUMNS = ("account_id", "month", "generation", "tag")
TOTAL_COLUMNS = ("month", "row_count", "accounts", "generations")
TOTALS = "month, count(*) AS row_count, sum(account_id) AS accounts, sum(generation) AS generations"
SELECT_ROWS = f"SELECT {', '.join(COLUMNS)} FROM {{group}}_lines WHERE"


def compute_invoice(account, generation):
    return (account * 7919 + generation * 31) % INVOICE_COUNT


def format_invoice(generation):
    return f"(account_id * 7919 + {generation * 31}) % {INVOICE_COUNT}"


def format_range(accounts):
    return f"account_id BETWEEN {accounts[0]} AND {accounts[-1]}"


def format_list(values):
    return ", ".join(map(str, values))


def list_queries():
    yield (
        "rows",
        f"SELECT 'lines' AS source, {TOTALS} FROM {{group}}_lines GROUP BY month "
        f"UNION ALL SELECT 'staging', {TOTALS} FROM {{group}}_staging GROUP BY month",
    )
    yield "accounts", f"{SELECT_ROWS} account_id IN ({format_list(LISTED_ACCOUNTS)})"
    for index, accounts in enumerate(ACCOUNT_RANGES):
        start, limit = accounts.start, f"LIMIT {ROW_LIMIT}"
        totals = f"SELECT {TOTALS} FROM {{group}}_lines WHERE {format_range(accounts)}"
        yield f"range_{index}", f"{totals} GROUP BY month"
        yield f"account_{index}", f"{SELECT_ROWS} account_id = {start}"
        yield f"next_{index}", f"{SELECT_ROWS} account_id > {start} ORDER BY 1, 2 {limit}"
        yield f"last_{index}", f"{SELECT_ROWS} account_id < {start} ORDER BY 1 DESC, 2 DESC {limit}"
    for index, invoices in enumerate(INVOICE_LISTS):
        yield f"invoice_{index}", f"{SELECT_ROWS} invoice_id IN ({format_list(invoices)})"


def compute_totals(month, generations, accounts):
    rows = [(a, generations[a]) for a in accounts if a < ACCOUNT_COUNT and generations[a]]
    return [(month, len(rows), *map(sum, zip(*rows, strict=True)))] if rows else []


@functools.lru_cache(16)
def compute_month_answers(month, generations):
    """Returns this month's rows of each answer, without the column `tag`."""

    def select_rows(accounts, limit=None):
        rows = ((a, month, generations[a]) for a in accounts if generations[a])
        return list(itertools.islice(rows, limit))

    answers = {
        "rows": compute_totals(month, generations, range(ACCOUNT_COUNT)),
        "accounts": select_rows(LISTED_ACCOUNTS),
    }
    for index, accounts in enumerate(ACCOUNT_RANGES):
        start = accounts.start
        answers[f"range_{index}"] = compute_totals(month, generations, accounts)
        answers[f"account_{index}"] = select_rows([start])
        answers[f"next_{index}"] = select_rows(range(start + 1, ACCOUNT_COUNT), ROW_LIMIT)
        answers[f"last_{index}"] = select_rows(range(start - 1, -1, -1), ROW_LIMIT)
    invoices = list(itertools.starmap(compute_invoice, enumerate(generations)))
    for index, values in enumerate(INVOICE_LISTS):
        answers[f"invoice_{index}"] = select_rows(a for a, v in enumerate(invoices) if v in values)
    return answers


@dataclass(frozen=True)
class SplitState:
    # For each month, the generation of each account's row, or 0 if it has none.
    lines: dict[int, tuple[int, ...]]
    staged_month: int
    staging: tuple[int, ...]
    tag: int

    def compute_answers(self):
        months = [compute_month_answers(*item) for item in self.lines.items()]
        answers = {}
        for name in months[0]:
            rows = sorted(row for month in months for row in month[name])
            if name == "rows":
                staged = compute_month_answers(self.staged_month, self.staging)[name]
                rows = [*(("lines", *row) for row in rows), *(("staging", *row) for row in staged)]
                answers[name] = (("source", *TOTAL_COLUMNS), tuple(rows))
            elif name.startswith("range"):
                answers[name] = (TOTAL_COLUMNS, tuple(rows))
            else:
                limits = {"next": slice(ROW_LIMIT), "last": slice(-ROW_LIMIT, None)}
                rows = rows[limits.get(name.partition("_")[0], slice(None))]
                answers[name] = (COLUMNS, tuple((*row, self.tag) for row in rows))
        return answers


class SplitTableGroup:
    """Has the interface of `TableGroup`."""

    queries = dict(list_queries())

    def __init__(self, name):
        self.name = name
        self.lines_table = f"{name}_lines"
        self.staging_table = f"{name}_staging"
        self.state = None
        self.generations = itertools.count(1)

    def format_insert(self, table, month, accounts, generation):
        note = " || ".join(f"md5(account_id || '{part}{generation}')" for part in "abc")
        return (
            f"INSERT INTO {table} (account_id, month, generation, invoice_id, note) "
            f"SELECT account_id, {month}, {generation}, {format_invoice(generation)}, {note} "
            f"FROM generate_series({accounts[0]}::bigint, {accounts[-1]}) account_id"
        )

    def plan_create_tables(self):
        generation, accounts = next(self.generations), range(ACCOUNT_COUNT)
        statements = [
            f"CREATE TABLE {self.lines_table} (account_id bigint, month integer, generation bigint,"
            " invoice_id bigint, note text, tag bigint DEFAULT 0, PRIMARY KEY (account_id, month))"
            " PARTITION BY RANGE (month)",
            f"ALTER TABLE {self.lines_table} {', '.join(map(format_add_partition, MONTHS))}",
            f"CREATE INDEX ON {self.lines_table} (invoice_id)",
            f"CREATE TABLE {self.staging_table} (LIKE {self.lines_table} INCLUDING ALL)",
            *(self.format_insert(self.lines_table, m, accounts, generation) for m in MONTHS),
        ]
        lines = dict.fromkeys(MONTHS, (generation,) * ACCOUNT_COUNT)
        return Plan(statements, SplitState(lines, MONTHS[0], (0,) * ACCOUNT_COUNT, tag=0))

    def plan_row_change(self, statement, month, accounts, compute_generation):
        generations = list(self.state.lines[month])
        for account in accounts:
            generations[account] = compute_generation(generations[account])
        lines = self.state.lines | {month: tuple(generations)}
        return Plan([statement], replace(self.state, lines=lines))

    def plan_update_rows(self, month, accounts):
        new = next(self.generations)
        statement = (
            f"UPDATE {self.lines_table} SET generation = {new}, invoice_id = {format_invoice(new)} "
            f"WHERE month = {month} AND {format_range(accounts)}"
        )
        return self.plan_row_change(statement, month, accounts, lambda old: old and new)

    def plan_delete_rows(self, month, accounts):
        statement = (
            f"DELETE FROM {self.lines_table} WHERE month = {month} AND {format_range(accounts)}"
        )
        return self.plan_row_change(statement, month, accounts, lambda _: 0)

    def plan_insert_absent_rows(self, month, accounts):
        new = next(self.generations)
        insert = self.format_insert(self.lines_table, month, accounts, new)
        statement = f"{insert} ON CONFLICT DO NOTHING"
        return self.plan_row_change(statement, month, accounts, lambda old: old or new)

    def plan_load_staging(self, month):
        generation = next(self.generations)
        insert = self.format_insert(self.staging_table, month, range(ACCOUNT_COUNT), generation)
        state = replace(self.state, staged_month=month, staging=(generation,) * ACCOUNT_COUNT)
        return Plan([f"TRUNCATE {self.staging_table}", insert], state)

    def plan_exchange_partition(self, preceding):
        """Exchanges the staged month, in one transaction with the plan `preceding`."""
        state, month = preceding.state, preceding.state.staged_month
        statement = (
            f"ALTER TABLE {self.lines_table} EXCHANGE PARTITION p{month} "
            f"WITH TABLE {self.staging_table}"
        )
        lines = state.lines | {month: state.staging}
        state = replace(state, lines=lines, staging=state.lines[month])
        return Plan([*preceding.statements, statement], state)

    def plan_replace_column(self):
        tag = next(self.generations)
        actions = ("DROP COLUMN tag", f"ADD COLUMN tag bigint DEFAULT {tag}")
        tables = (self.lines_table, self.staging_table)
        statements = [f"ALTER TABLE {table} {action}" for table in tables for action in actions]
        return Plan(statements, replace(self.state, tag=tag))

    def plan_random_change(self, generator):
        # Most changes are in one month, so that its index degrades before it is exchanged.
        month = generator.choice([*MONTHS, *MONTHS[:1] * 3])
        size = generator.choice([3, CHANGE_SIZE, CHANGE_SIZE])
        start = generator.randrange(ACCOUNT_COUNT - size)
        accounts = range(start, start + size)
        staged_month = generator.choice(MONTHS)
        planners = {
            lambda: self.plan_update_rows(month, accounts): 12,
            lambda: self.plan_delete_rows(month, accounts): 2,
            lambda: self.plan_insert_absent_rows(month, accounts): 4,
            lambda: self.plan_load_staging(staged_month): 1,
            lambda: self.plan_exchange_partition(self.plan_load_staging(staged_month)): 1,
            lambda: self.plan_exchange_partition(Plan([], self.state)): int(
                any(self.state.staging)
            ),
            self.plan_replace_column: 1,
        }
        return generator.choices(list(planners), planners.values())[0]()
