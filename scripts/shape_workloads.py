"""The tables and the traffic of benchmark_shapes.py. Each row is a function of its coordinates."""

import bisect
import dataclasses
import datetime
import functools
import hashlib
import itertools
import random
import uuid
from collections.abc import Iterable, Iterator, Sequence
from typing import Any, NamedTuple

FIRST_DAY = datetime.date(2018, 1, 1)
LINES_PER_INVOICE = 4
LATEST_COUNT = 20
PAGE_SIZE = 50
TENANT_COUNT = 50
REGION_COUNT = 24
#: The SQL expression and the value of the key of the account `a`.
KEY_TYPES: dict[str, tuple[str, Any]] = {
    "bigint": ("a * 10", lambda a: a * 10),
    "text": ("'cus_' || left(md5(a::text), 14)", lambda a: "cus_" + compute_md5(a)[:14]),
    "uuid": ("md5(a::text)::uuid", lambda a: uuid.UUID(compute_md5(a))),
    "bytea": ("decode(md5(a::text), 'hex')", lambda a: bytes.fromhex(compute_md5(a))),
}
PORTAL_MIX = {"period": 60, "invoice": 20, "year_totals": 15, "uniform": 5}


def compute_md5(*parts: int) -> str:
    return hashlib.md5(".".join(map(str, parts)).encode()).hexdigest()


class Line(NamedTuple):
    account: int
    period: int
    ordinal: int


class Query(NamedTuple):
    kind: str
    text: str
    parameters: tuple[Any, ...]
    #: The rows that it returns or sums, in order: an account, a period, and ordinals of lines.
    runs: list[tuple[int, int, Sequence[int]]]


@dataclasses.dataclass(frozen=True, eq=False)
class Shape:
    #: The weight of each kind of query; see `Traffic.draw_query`.
    mix: dict[str, int]
    key_type: str = "bigint"
    #: By a range of `day`, or by a list of `period` or `region`.
    partition_column: str = "day"
    period_count: int = 84
    period_days: int = 30
    account_count: int = 12_000
    extra_column_count: int = 1
    #: Whether the account 0 has a third of the rows.
    has_large_account: bool = False
    #: Whether the key starts with a tenant. The tenant 0 has a third of the accounts.
    has_tenants: bool = False
    #: The key columns after the account. Lines are numbered in the order of their days.
    key_suffix: str = "day, line"

    def count_lines(self, account: int, period: int) -> int:
        if account == 0 and self.has_large_account:
            return self.account_count * 9 // 2
        is_closed = account % 5 == 4 and period > account * 7919 % self.period_count
        return 0 if is_closed else 4 + account * 7 % 13

    def get_partition(self, account: int, period: int) -> int:
        return account % REGION_COUNT if self.partition_column == "region" else period

    def get_start_day(self, period: int) -> datetime.date:
        return FIRST_DAY + datetime.timedelta(period * self.period_days)

    def make_key(self, account: int) -> tuple[Any, ...]:
        tenant = (account % TENANT_COUNT if account % 3 else 0,) if self.has_tenants else ()
        return (*tenant, KEY_TYPES[self.key_type][1](account))

    def make_row(self, line: Line) -> tuple[Any, ...]:
        """Returns the values of `list_output_columns`."""
        a, p, i = line
        day = self.get_start_day(p) + datetime.timedelta(
            i * self.period_days // self.count_lines(a, p)
        )
        extras = (
            compute_md5(a, p, i, index)[: 24 if index == 0 else 1 + index % 5]
            for index in range(self.extra_column_count)
        )
        invoice = compute_md5(a, p, i // LINES_PER_INVOICE)[:16]
        return (day, p * 10**6 + i, invoice, compute_cents(line), *extras)

    def list_output_columns(self) -> list[str]:
        extras = (f"extra_{index}" for index in range(self.extra_column_count))
        return ["day", "line", "invoice", "cents", *extras]

    def list_load_statements(self) -> Iterator[str]:
        extras = range(self.extra_column_count)
        key = f"{'tenant, ' * self.has_tenants}account, {self.key_suffix}"
        is_range = self.partition_column == "day"
        yield (
            f"CREATE TABLE lines (tenant integer, account {self.key_type}, period integer,"
            " region integer, day date, line bigint, invoice text, cents bigint,"
            + "".join(f" extra_{index} text," for index in extras)
            + f" PRIMARY KEY ({key}{'' if is_range else ', ' + self.partition_column}))"
            f" PARTITION BY {'RANGE' if is_range else 'LIST'} ({self.partition_column})"
        )
        yield "CREATE INDEX ON lines (invoice)"
        by_region = self.partition_column == "region"
        for index in range(REGION_COUNT if by_region else self.period_count):
            start, end = self.get_start_day(index), self.get_start_day(index + 1)
            bounds = f"FROM ('{start}') TO ('{end}')" if is_range else f"IN ({index})"
            yield f"ALTER TABLE lines ADD PARTITION p{index} FOR VALUES {bounds}"
        large_count = self.count_lines(0, 0)
        yield (
            f"INSERT INTO lines SELECT CASE a % 3 WHEN 0 THEN 0 ELSE a % {TENANT_COUNT} END,"
            f" {KEY_TYPES[self.key_type][0]}, p, a % {REGION_COUNT},"
            f" DATE '{FIRST_DAY}' + (p * {self.period_days} + i * {self.period_days} / n)::integer,"
            f" p * 1000000 + i, left(md5(a || '.' || p || '.' || i / {LINES_PER_INVOICE}), 16),"
            " (a::bigint * 7919 + p * 104729 + i::bigint * i * 31) % 9973"
            + "".join(
                f", left(md5(a || '.' || p || '.' || i || '.{index}'),"
                f" {24 if index == 0 else 1 + index % 5})"
                for index in extras
            )
            + " FROM (SELECT a, 4 + a * 7 % 13 AS n, i"
            f" FROM generate_series(1, {self.account_count - 1}) a, generate_series(0, 15) i"
            f" UNION ALL SELECT 0, {large_count}, i FROM generate_series(0, {large_count}) i) l,"
            f" generate_series(0, {self.period_count - 1}) p"
            f" WHERE i < n AND NOT (a % 5 = 4 AND p > a::bigint * 7919 % {self.period_count})"
        )

    def compute_answer(self, query: Query) -> list[tuple[Any, ...]]:
        if query.kind.endswith("totals"):
            return [
                (p, len(ordinals), sum(compute_cents(Line(a, p, i)) for i in ordinals))
                for a, p, ordinals in query.runs
            ]
        return [self.make_row(Line(a, p, i)) for a, p, ordinals in query.runs for i in ordinals]


def compute_cents(line: Line) -> int:
    return (line.account * 7919 + line.period * 104729 + line.ordinal**2 * 31) % 9973


@functools.cache
def accumulate_power_law(count: int, exponent: float) -> list[float]:
    return list(itertools.accumulate(rank**-exponent for rank in range(1, count + 1)))


class Traffic:
    def __init__(self, shape: Shape, seed: int) -> None:
        self.shape = shape
        self.random = random.Random(seed)
        self.select = f"SELECT {', '.join(shape.list_output_columns())} FROM lines WHERE"
        self.key_condition = f"{'tenant = %s AND ' * shape.has_tenants}account = %s"
        accounts = self.random.sample(range(1, shape.account_count), shape.account_count - 1)
        self.batch = itertools.cycle(itertools.product(range(shape.period_count // 2), accounts))
        self.ordered_accounts = itertools.cycle(sorted(accounts, key=shape.make_key))

    def draw_rank(self, count: int, exponent: float) -> int:
        sums = accumulate_power_law(count, exponent)
        return bisect.bisect(sums, self.random.random() * sums[-1])

    def list_runs(
        self, account: int, periods: Iterable[int]
    ) -> list[tuple[int, int, Sequence[int]]]:
        counts = ((period, self.shape.count_lines(account, period)) for period in periods)
        return [(account, period, range(count)) for period, count in counts if count]

    def restrict_periods(self, first: int, end: int) -> tuple[str, tuple[Any, ...]]:
        if self.shape.partition_column == "period":
            return "period >= %s AND period < %s", (first, end)
        return "day >= %s AND day < %s", tuple(map(self.shape.get_start_day, (first, end)))

    def draw_query(self, kind: str) -> Query:
        shape = self.shape
        count = shape.period_count
        # The multiplier is a prime, so it permutes the ranks.
        rank = self.draw_rank(shape.account_count - 1, 0.99)
        account = 1 + rank * 2_654_435_761 % (shape.account_count - 1)
        periods_per_month = max(30 // shape.period_days, 1)
        age = self.draw_rank(count // periods_per_month, 2) * periods_per_month
        period = count - 1 - age - self.random.randrange(periods_per_month)
        if kind in ("uniform", "export"):
            account = self.random.randrange(1, shape.account_count)
            period = self.random.randrange(count)
        elif kind == "batch":
            period, account = next(self.batch)
        elif kind.startswith("large"):
            account = 0
        elif kind.startswith("absent"):
            account = shape.account_count + self.random.randrange(10**6)
        if kind.endswith("totals"):
            period_count = min((5 if "history" in kind else 1) * 365 // shape.period_days, count)
            query = self.make_totals(account, count - period_count)
        elif kind.endswith("latest"):
            query = self.make_latest(account)
        elif kind.endswith("invoice"):
            query = self.make_invoice(account, period)
        elif kind.endswith("page"):
            query = self.make_page(account, period, uses_offset="offset" in kind)
        elif kind == "ordered_batch":
            account = next(self.ordered_accounts)
            text = f"{self.select} {self.key_condition} ORDER BY day, line"
            query = Query("", text, shape.make_key(account), self.list_runs(account, range(count)))
        elif kind == "export":
            query = self.make_export(period)
        else:
            condition, bounds = self.restrict_periods(period, period + 1)
            text = f"{self.select} {self.key_condition} AND {condition} ORDER BY day, line"
            runs = self.list_runs(account, [period])
            query = Query("", text, (*shape.make_key(account), *bounds), runs)
        return query._replace(kind=kind, runs=[] if kind.startswith("absent") else query.runs)

    def make_totals(self, account: int, first_period: int) -> Query:
        condition, bounds = self.restrict_periods(first_period, self.shape.period_count)
        text = (
            f"SELECT period, count(*), sum(cents) FROM lines WHERE {self.key_condition}"
            f" AND {condition} GROUP BY period ORDER BY period"
        )
        runs = self.list_runs(account, range(first_period, self.shape.period_count))
        return Query("", text, (*self.shape.make_key(account), *bounds), runs)

    def make_latest(self, account: int) -> Query:
        runs = []
        missing_count = LATEST_COUNT
        for _, period, ordinals in reversed(
            self.list_runs(account, range(self.shape.period_count))
        ):
            if missing_count > 0:
                runs.append((account, period, ordinals[::-1][:missing_count]))
            missing_count -= len(ordinals)
        order = f"ORDER BY day DESC, line DESC LIMIT {LATEST_COUNT}"
        text = f"{self.select} {self.key_condition} {order}"
        return Query("", text, self.shape.make_key(account), runs)

    def make_invoice(self, account: int, period: int) -> Query:
        line_count = self.shape.count_lines(account, period)
        number = self.random.randrange(max(line_count, 1)) // LINES_PER_INVOICE
        ordinals = range(line_count)[number * LINES_PER_INVOICE :][:LINES_PER_INVOICE]
        text = f"{self.select} invoice = %s ORDER BY line"
        value = compute_md5(account, period, number)[:16]
        return Query("", text, (value,), [(account, period, ordinals)] if ordinals else [])

    def make_page(self, account: int, period: int, uses_offset: bool) -> Query:
        line_count = self.shape.count_lines(account, period)
        offset = (1 + self.draw_rank(line_count // PAGE_SIZE - 1, 0.99)) * PAGE_SIZE
        suffix = f"ORDER BY day, line LIMIT {PAGE_SIZE}"
        if uses_offset:
            condition, bounds = self.restrict_periods(period, period + 1)
            suffix, bounds = f"{suffix} OFFSET %s", (*bounds, offset)
        else:
            condition = "(day, line) > (%s, %s)"
            bounds = self.shape.make_row(Line(account, period, offset - 1))[:2]
        text = f"{self.select} {self.key_condition} AND {condition} {suffix}"
        parameters = (*self.shape.make_key(account), *bounds)
        return Query("", text, parameters, [(account, period, range(offset, offset + PAGE_SIZE))])

    def make_export(self, period: int) -> Query:
        condition, bounds = self.restrict_periods(period, period + 1)
        accounts = sorted(range(self.shape.account_count), key=self.shape.make_key)
        order = f"{'tenant, ' * self.shape.has_tenants}account, line"
        runs = [run for account in accounts for run in self.list_runs(account, [period])]
        return Query("", f"{self.select} {condition} ORDER BY {order}", bounds, runs)

    def draw_queries(self, count: int) -> list[Query]:
        kinds = self.random.choices(list(self.shape.mix), list(self.shape.mix.values()), k=count)
        return list(map(self.draw_query, kinds))


ABSENT_MIX = {"absent_period": 5, "absent_latest": 5, "absent_invoice": 5}
PAGES_MIX = {"large_keyset_page": 10, "large_offset_page": 10, "large_latest": 2}
SHAPES = {
    "text-latest": Shape(PORTAL_MIX | ABSENT_MIX | {"latest": 30}, key_type="text"),
    "uuid-weekly": Shape(
        PORTAL_MIX | {"latest": 10}, "uuid", period_count=260, period_days=7, account_count=4500
    ),
    "bytea-list": Shape(PORTAL_MIX | ABSENT_MIX | {"latest": 10}, "bytea", "period"),
    "wide": Shape(PORTAL_MIX | {"latest": 10}, extra_column_count=18, account_count=6000),
    "history": Shape(PORTAL_MIX | {"history_totals": 10}),
    "serial-key": Shape(PORTAL_MIX | {"latest": 10}, key_suffix="line, day"),
    "tenants": Shape(PORTAL_MIX | ABSENT_MIX | {"latest": 10}, "uuid", has_tenants=True),
    "large-account": Shape(
        PORTAL_MIX | PAGES_MIX | {"large_invoice": 10}, has_large_account=True, account_count=9000
    ),
    "batch": Shape({kind: 20 * n for kind, n in PORTAL_MIX.items()} | {"batch": 1000, "export": 1}),
    "ordered-batch": Shape(PORTAL_MIX | {"ordered_batch": 5}),
    # Do not tune on this one. It shows whether a gain on the others is general.
    "held-out": Shape(
        {"period": 30, "invoice": 25, "latest": 20, "history_totals": 3, "batch": 10}
        | {"absent_latest": 2, "large_offset_page": 3, "large_keyset_page": 7},
        "text",
        period_count=160,
        period_days=14,
        account_count=3600,
        extra_column_count=13,
        has_large_account=True,
        has_tenants=True,
    ),
}
