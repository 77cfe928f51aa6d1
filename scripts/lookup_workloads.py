"""The tables and queries of benchmark_lookups.py."""

import datetime
import functools
import itertools
import random
from dataclasses import dataclass
from pathlib import Path
from typing import Any

LINES_PER_INVOICE = 20
COLUMNS = """account_id bigint, billed_on date, invoice_id bigint, line_no integer,
    product_code text NOT NULL, description text NOT NULL, quantity integer NOT NULL,
    unit_price numeric(18,4) NOT NULL, amount numeric(18,4) NOT NULL,
    currency varchar(3) NOT NULL, used_at timestamp NOT NULL,
    PRIMARY KEY (account_id, billed_on, invoice_id, line_no)"""
PERIOD = "account_id = :account AND billed_on >= ':first' AND billed_on < ':last'"
ORDER = "ORDER BY billed_on, invoice_id, line_no"


@dataclass
class Table:
    name: str
    account_count: int
    bounds: list[datetime.date]

    @property
    def partition_count(self) -> int:
        return len(self.bounds) - 1

    @functools.cached_property
    def partitions(self) -> list[str]:
        return [format_partition(self, index) for index in range(self.partition_count)]


def get_date(month: int, day: int = 0) -> datetime.date:
    return datetime.date(2020 + month // 12, month % 12 + 1, day + 1)


def format_date_expression(month: str, day: str = "0") -> str:
    """pgbench has only numeric variables, so a date is the number YYYYMMDD."""
    return f"20200101 + ({month}) / 12 * 10000 + ({month}) % 12 * 100 + {day}"


MONTHLY = Table("monthly", 1000, [get_date(month) for month in range(25)])
DAILY = Table("daily", 50, [get_date(*divmod(index, 25)) for index in range(2001)])
DRAW_MONTH = f"""\\set account random(0, 999)
    \\set month random(0, 23)
    \\set first {format_date_expression(":month")}
    \\set last {format_date_expression(":month + 1")}
    """
SELECT_MONTH = f"SELECT * FROM monthly WHERE {PERIOD} {ORDER};\n"
ACCOUNT_MONTH = DRAW_MONTH + SELECT_MONTH
ACCOUNT_DAY = f"""\\set account random(0, 49)
    \\set index random(0, 1999)
    \\set first {format_date_expression(":index / 25", ":index % 25")}
    \\set last :first + 1
    SELECT * FROM daily WHERE {PERIOD} {ORDER};"""
MONTHLY_TOTALS = f"""\\set account random(0, 999)
    \\set month random(0, 12)
    \\set first {format_date_expression(":month")}
    \\set last :first + 10000
    SELECT date_trunc('month', billed_on)::date, count(*), sum(amount) FROM monthly
    WHERE {PERIOD} GROUP BY 1 ORDER BY 1;"""
REPORT = "SELECT product_code, count(DISTINCT invoice_id), sum(amount) FROM monthly GROUP BY 1;"


def format_invoice_script(table: Table) -> str:
    return f"""\\set invoice random(0, {table.partition_count * table.account_count - 1})
        SELECT * FROM {table.name} WHERE invoice_id = :invoice ORDER BY line_no;"""


@dataclass
class Workload:
    name: str
    table: Table
    #: For pgbench.
    script: str
    #: False where PostgreSQL needs longer than a run to reach a steady state.
    runs_on_postgres: bool = True


WORKLOADS = [
    Workload("An account's month, 20 rows", MONTHLY, ACCOUNT_MONTH),
    Workload("An account's day, 20 rows", DAILY, ACCOUNT_DAY),
    Workload("An invoice by index, 20 rows", MONTHLY, format_invoice_script(MONTHLY)),
    Workload("An invoice by index, 20 rows", DAILY, format_invoice_script(DAILY), False),
    Workload("An account's 12 monthly totals", MONTHLY, MONTHLY_TOTALS),
]


def format_partition(table: Table, index: int) -> str:
    """Returns the partition's rows in COPY's text format."""
    day = table.bounds[index]
    rows = []
    for account, line in itertools.product(range(table.account_count), range(LINES_PER_INVOICE)):
        invoice = index * table.account_count + account
        noise = hash((invoice, line)) % 2**48
        quantity, price = noise % 50 + 1, noise % 999_983 / 10_000
        rows.append(
            f"{account}\t{day}\t{invoice}\t{line}\tSKU-{noise % 200:04}\tUsage of {noise:012x}\t"
            f"{quantity}\t{price:.4f}\t{quantity * price:.4f}\tUSD\t"
            f"{day} {noise % 24}:{noise % 59}:{noise % 53}\n"
        )
    return "".join(rows)


def load_table(table: Table, fenceline: Any, postgres: Any = None) -> None:
    name = table.name
    connections = [fenceline, postgres] if postgres else [fenceline]
    for connection in connections:
        connection.execute(f"CREATE TABLE {name} ({COLUMNS}) PARTITION BY RANGE (billed_on)")
        connection.execute(f"CREATE INDEX ON {name} (invoice_id)")
    clauses = []
    for index, (lower, upper) in enumerate(itertools.pairwise(table.bounds)):
        bounds = f"FOR VALUES FROM ('{lower}') TO ('{upper}')"
        clauses.append(f"ADD PARTITION p{index} {bounds}")
        if postgres:
            postgres.execute(f"CREATE TABLE {name}_{index} PARTITION OF {name} {bounds}")
    fenceline.execute(f"ALTER TABLE {name} {', '.join(clauses)}")
    for connection in connections:
        with connection.cursor().copy(f"COPY {name} FROM STDIN") as copy:
            for rows in table.partitions:
                copy.write(rows)
    if postgres:
        postgres.execute(f"VACUUM ANALYZE {name}")


def warm_cache(table: Table, connection: Any) -> None:
    """Reads every row group and every index page."""
    for invoice in range(0, table.partition_count * table.account_count, 25):
        connection.execute(f"SELECT * FROM {table.name} WHERE invoice_id = %s", [invoice])


def load_mariadb_table(table: Table, mariadb: Any, directory: Path) -> None:
    """The S3 engine is read-only, so the rows are loaded into an Aria table, which is converted."""
    upper_bounds = list(enumerate(table.bounds[1:]))
    path = directory / "rows.tsv"
    path.write_text("".join(table.partitions))
    columns = COLUMNS.replace(" text ", " varchar(64) ").replace("timestamp", "datetime")
    partitions = [f"PARTITION p{index} VALUES LESS THAN ('{day}')" for index, day in upper_bounds]
    mariadb.execute(f"""
        CREATE TABLE {table.name} ({columns}, INDEX (invoice_id)) ENGINE = Aria TRANSACTIONAL = 0
        PARTITION BY RANGE COLUMNS (billed_on) ({", ".join(partitions)});
        LOAD DATA INFILE '{path}' INTO TABLE {table.name};
        ALTER TABLE {table.name} ENGINE = S3""")


def draw_lookup(table: Table) -> str:
    index = random.randrange(table.partition_count)
    period = PERIOD.replace(":account", str(random.randrange(table.account_count)))
    period = period.replace(":first", str(table.bounds[index]))
    period = period.replace(":last", str(table.bounds[index + 1]))
    return f"SELECT * FROM {table.name} WHERE {period} {ORDER};\n"
