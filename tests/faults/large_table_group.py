"""A table group with several row groups in each partition, and several partition map pages.

Its lookups differ in only their key or only their columns, so that a slice which is cached or
routed under the wrong request gives a wrong answer.
"""

import collections
from dataclasses import dataclass

from faults.table_group import Row, State, TableGroup, format_add_partition, make_row

ACCOUNT_COUNT = 2500
# The months that change. Empty partitions separate them, so they are on different map pages.
MONTHS = (1, 399, 2, 200)
EMPTY_MONTH_RANGES = (range(3, 200), range(201, 300), range(300, 399))
# Partitions with few rows that are never dropped, so that lookups choose among many.
PERMANENT_MONTHS = range(400, 406)
PERMANENT_ACCOUNT_COUNT = 16
# A row group has 1,024 rows.
ACCOUNTS = (0, 1023, 1024, 2499)
ACCOUNT_RANGE = range(1020, 1030)
# Each is in only some generations of a partition, so an index excludes the others.
RARE_INVOICES = (900, 901, 902)
INVOICES = (1004, *RARE_INVOICES)

TOTALS = "month, count(*) AS row_count, sum(account_id) AS accounts, sum(generation) AS generations"
TOTAL_COLUMNS = ("month", "row_count", "accounts", "generations")


def format_lookup(columns, condition):
    ending = " GROUP BY month" if columns == TOTALS else ""
    return f"SELECT {columns} FROM {{group}}_lines WHERE {condition}{ending}"


QUERIES = {
    "rows": f"SELECT 'lines' AS source, {TOTALS} FROM {{group}}_lines GROUP BY month "
    f"UNION ALL SELECT 'staging', {TOTALS} FROM {{group}}_staging GROUP BY month",
    "partitions": TableGroup.queries["partitions"],
    "range": format_lookup(
        TOTALS, f"account_id BETWEEN {ACCOUNT_RANGE[0]} AND {ACCOUNT_RANGE[-1]}"
    ),
    "inserted": format_lookup("*", f"account_id >= {ACCOUNT_COUNT}"),
    **{f"account_{key}": format_lookup("*", f"account_id = {key}") for key in ACCOUNTS},
    **{f"note_{key}": format_lookup("month, note", f"account_id = {key}") for key in ACCOUNTS},
    **{f"invoice_{key}": format_lookup(TOTALS, f"invoice_id = {key}") for key in INVOICES},
}


def format_assignments(source):
    return ", ".join(f"{name} = {source}.{name}" for name in ("generation", "invoice_id", "note"))


def compute_totals(rows):
    months = collections.defaultdict(list)
    for row in rows:
        months[row.month].append(row)
    return tuple(
        (month, len(rows), sum(row.account_id for row in rows), sum(row.generation for row in rows))
        for month, rows in sorted(months.items())
    )


@dataclass(frozen=True)
class LargeState(State):
    def select_all_columns(self, rows):
        return (*Row._fields, f"tag_{self.tag}"), tuple((*row, self.tag) for row in sorted(rows))

    def compute_answers(self):
        tables = {"lines": self.lines, "staging": self.staging}
        totals = [(name, *row) for name, rows in tables.items() for row in compute_totals(rows)]
        range_rows = (row for row in self.lines if row.account_id in ACCOUNT_RANGE)
        inserted_rows = (row for row in self.lines if row.account_id >= ACCOUNT_COUNT)
        answers = {
            "rows": (("source", *TOTAL_COLUMNS), tuple(totals)),
            "partitions": self.list_partitions(),
            "range": (TOTAL_COLUMNS, compute_totals(range_rows)),
            "inserted": self.select_all_columns(inserted_rows),
        }
        for key in ACCOUNTS:
            rows = sorted(row for row in self.lines if row.account_id == key)
            answers[f"account_{key}"] = self.select_all_columns(rows)
            answers[f"note_{key}"] = (("month", "note"), tuple((r.month, r.note) for r in rows))
        for key in INVOICES:
            rows = (row for row in self.lines if row.invoice_id == key)
            answers[f"invoice_{key}"] = (TOTAL_COLUMNS, compute_totals(rows))
        return answers


class LargeTableGroup(TableGroup):
    queries = QUERIES
    state_type = LargeState
    account_count = ACCOUNT_COUNT
    months = MONTHS
    initial_months = (*MONTHS[:2], *PERMANENT_MONTHS)
    initial_empty_months = (*EMPTY_MONTH_RANGES[0], *EMPTY_MONTH_RANGES[1])
    # Their bounds make the manifest of a full partition too large for the partition map.
    indexed_columns = ("invoice_id", "generation", "note")

    def generate_rows(self, month):
        first, *others = sorted(super().generate_rows(month))
        if month in PERMANENT_MONTHS:
            del others[PERMANENT_ACCOUNT_COUNT:]
        invoice_id = RARE_INVOICES[first.generation % len(RARE_INVOICES)]
        return frozenset([first._replace(invoice_id=invoice_id), *others])

    def plan_toggle_partitions(self, months):
        """Adds or drops all of `months`, which splits or removes map pages."""
        if months[0] in self.state.months:
            actions = (f"DROP PARTITION p{month}" for month in months)
        else:
            actions = map(format_add_partition, months)
        statement = f"ALTER TABLE {self.lines_table} {', '.join(actions)}"
        return self.make_plan([statement], months=self.state.months ^ frozenset(months))

    def select_accounts(self, month, accounts):
        return {row for row in self.state.select_month(month) if row.account_id in accounts}

    def generate_replacements(self, month):
        """Returns a new row for each of ACCOUNTS, and the stored rows without their keys."""
        generation = next(self.generations)
        rows = [make_row(account, month, generation) for account in ACCOUNTS]
        return rows, self.state.lines - self.select_accounts(month, ACCOUNTS)

    def plan_upsert_rows(self, month):
        rows, other_rows = self.generate_replacements(month)
        statement = (
            f"{self.format_insert(*rows)} ON CONFLICT (account_id, month) "
            f"DO UPDATE SET {format_assignments('excluded')}"
        )
        return self.make_plan([statement], lines=other_rows | set(rows))

    def plan_merge_rows(self, month):
        """Deletes the first of ACCOUNTS if it exists, and updates or inserts the other rows."""
        rows, other_rows = self.generate_replacements(month)
        columns, source_columns = ", ".join(Row._fields), ", ".join(f"s.{c}" for c in Row._fields)
        statement = (
            f"MERGE INTO {self.lines_table} t "
            f"USING (VALUES {', '.join(str(tuple(row)) for row in rows)}) s ({columns}) "
            "ON t.account_id = s.account_id AND t.month = s.month "
            f"WHEN MATCHED AND s.account_id = {ACCOUNTS[0]} THEN DELETE "
            f"WHEN MATCHED THEN UPDATE SET {format_assignments('s')} "
            f"WHEN NOT MATCHED THEN INSERT ({columns}) VALUES ({source_columns})"
        )
        kept_rows = rows[1:] if self.select_accounts(month, ACCOUNTS[:1]) else rows
        return self.make_plan([statement], lines=other_rows | set(kept_rows))

    def plan_update_rows_repeatedly(self, month):
        """The server defers the upload of the objects that a later statement may replace."""
        generation = next(self.generations)
        *kept, rolled_back, last = (
            f"UPDATE {self.lines_table} SET generation = {generation} "
            f"WHERE month = {month} AND account_id = {account}"
            for account in ACCOUNTS
        )
        statements = [*kept, "SAVEPOINT s", rolled_back, "ROLLBACK TO s", "RELEASE s", last]
        old_rows = self.select_accounts(month, (*ACCOUNTS[:-2], ACCOUNTS[-1]))
        new_rows = {row._replace(generation=generation) for row in old_rows}
        return self.make_plan(statements, lines=self.state.lines - old_rows | new_rows)

    def plan_shrink_row_group(self, month):
        """The server merges what remains of the second row group with a neighbour."""
        accounts = range(1025, 2040)
        statement = (
            f"DELETE FROM {self.lines_table} "
            f"WHERE month = {month} AND account_id BETWEEN {accounts[0]} AND {accounts[-1]}"
        )
        deleted_rows = self.select_accounts(month, accounts)
        return self.make_plan([statement], lines=self.state.lines - deleted_rows)

    def plan_random_change(self, generator):
        if generator.random() < 0.1:
            return self.plan_toggle_partitions(generator.choice(EMPTY_MONTH_RANGES))
        month = generator.choice(self.months)
        if month in self.state.months and generator.random() < 0.4:
            return generator.choice(
                [
                    self.plan_upsert_rows,
                    self.plan_merge_rows,
                    self.plan_update_rows_repeatedly,
                    self.plan_shrink_row_group,
                ]
            )(month)
        return super().plan_random_change(generator)
