"""Queries of a billing portal that are more than a plain lookup."""

import re
import subprocess
from typing import Any

from lookup_workloads import PERIOD, Table, format_date_expression, load_table
from support.programs import REFERENCE_BIN_DIRECTORY

KEY = "account_id, billed_on, invoice_id, line_no"
DATES = "billed_on >= ':first' AND billed_on < ':last'"
QUERIES = {
    "Expressions over an account's period": f"""SELECT line_no, quantity * unit_price,
        CASE WHEN amount > 1000 THEN 'large' ELSE 'small' END FROM {{table}}
        WHERE {PERIOD} ORDER BY line_no""",
    "An account's period joined with the account": f"""SELECT name, line_no, amount
        FROM {{table}} JOIN accounts USING (account_id) WHERE {PERIOD} ORDER BY line_no""",
    "The same, with the account chosen by name": f"""SELECT name, line_no, amount
        FROM {{table}} JOIN accounts USING (account_id)
        WHERE name = 'Account ' || :account::bigint AND {DATES} ORDER BY line_no""",
    "An account's period by product": f"""SELECT product_code, sum(quantity * unit_price)
        FROM {{table}} WHERE {PERIOD} GROUP BY 1 ORDER BY 1""",
    "Running total": f"""SELECT line_no, sum(amount) OVER (ORDER BY invoice_id, line_no)
        FROM {{table}} WHERE {PERIOD} ORDER BY line_no""",
    "`EXISTS` for an account's period": f"SELECT EXISTS (SELECT 1 FROM {{table}} WHERE {PERIOD})",
    "`DISTINCT` products of an invoice": """SELECT DISTINCT product_code FROM {table}
        WHERE invoice_id = :invoice ORDER BY 1""",
    "Two accounts with `OR`": f"""SELECT count(*), sum(amount) FROM {{table}}
        WHERE (account_id = :account OR account_id = 7) AND {DATES}""",
    "Top 10 lines of a period": f"""SELECT invoice_id, line_no, amount FROM {{table}}
        WHERE {DATES} ORDER BY amount DESC, invoice_id, line_no LIMIT 10""",
    "`count(*)` of the table": "SELECT count(*) FROM {table}",
    "`min` and `max` of the key": "SELECT min(account_id), max(account_id) FROM {table}",
    "`max` of the partition key": "SELECT max(billed_on) FROM {table}",
    "First page by key": f"SELECT * FROM {{table}} ORDER BY {KEY} LIMIT 10",
    "Next page by key": f"""SELECT * FROM {{table}}
        WHERE ({KEY}) > (:account, ':first', :invoice, 5) ORDER BY {KEY} LIMIT 10""",
    "An account's latest 10 lines": """SELECT billed_on, line_no, quantity * unit_price
        FROM {table} WHERE account_id = :account ORDER BY billed_on DESC, line_no DESC LIMIT 10""",
    "An invoice joined with its account": """SELECT name, line_no, amount
        FROM {table} JOIN accounts USING (account_id) WHERE invoice_id = :invoice ORDER BY 2""",
    "The latest 3 lines of 5 accounts, by `LATERAL`": """SELECT name, billed_on, line_no, amount
        FROM accounts a, LATERAL (SELECT * FROM {table} WHERE account_id = a.account_id
        ORDER BY billed_on DESC, invoice_id DESC, line_no DESC LIMIT 3) latest
        WHERE a.account_id BETWEEN :account AND :account::bigint + 4 ORDER BY 1, 2, 3""",
    "Formatted amounts": f"""SELECT line_no, to_char(amount, 'FM999G990D00') || ' ' || currency,
        round(amount * 1.19, 2), to_char(used_at, 'DD Mon YYYY') FROM {{table}}
        WHERE {PERIOD} ORDER BY line_no""",
    "A page of accounts with their totals": f"""SELECT name, (SELECT coalesce(sum(amount), 0)
        FROM {{table}} WHERE account_id = a.account_id AND {DATES})
        FROM accounts a WHERE account_id > :account ORDER BY account_id LIMIT 10""",
    "Lines with a left join of 20 keys": f"""SELECT line_no, amount, a.name FROM {{table}} l
        LEFT JOIN accounts a ON a.account_id = l.quantity
        WHERE l.{PERIOD} ORDER BY line_no""",
    "Accounts without a large line": f"""SELECT name FROM accounts a
        WHERE account_id IN (:account, 3, 11) AND NOT EXISTS (SELECT 1 FROM {{table}}
        WHERE account_id = a.account_id AND {DATES} AND amount > 4000) ORDER BY 1""",
}


def load_tables(tables: list[Table], fenceline: Any, postgres: Any) -> None:
    for table in tables:
        load_table(table, fenceline, postgres)
    load_accounts(fenceline, postgres)


def load_accounts(fenceline: Any, postgres: Any) -> None:
    for connection in (fenceline, postgres):
        connection.execute("""CREATE TABLE accounts (account_id bigint PRIMARY KEY, name text);
            CREATE INDEX ON accounts (name);
            INSERT INTO accounts SELECT n, 'Account ' || n FROM generate_series(0, 999) n""")
    postgres.execute("VACUUM ANALYZE accounts")


def format_example(query: str, table: Table, seed: int) -> str:
    account, index = seed * 37 % table.account_count, seed * 101 % table.partition_count
    values = {
        "account": account,
        "invoice": index * table.account_count + account,
        "first": table.bounds[index],
        "last": table.bounds[index + 1],
    }
    return re.sub(
        r"(?<!:):(\w+)", lambda name: str(values[name[1]]), query.format(table=table.name)
    )


def format_script(query: str, table: Table, protocol: str) -> str:
    """Returns a pgbench script that draws an account and a partition for each execution."""
    per_month = 25 if table.bounds[1].day > 1 else 1

    def format_bound(index: str) -> str:
        return format_date_expression(f"({index}) / {per_month}", f"({index}) % {per_month}")

    sql = query.format(table=table.name)
    if protocol != "simple":
        sql = re.sub(r"'(:\w+)'", r"\1", sql)
    return f"""\\set account random(0, {table.account_count - 1})
        \\set index random(0, {table.partition_count - 1})
        \\set invoice :index * {table.account_count} + :account
        \\set first {format_bound(":index")}
        \\set last {format_bound(":index + 1")}
        {sql};"""


def run_pgbench(dsn: str, script: str, protocol: str) -> tuple[int, float]:
    """Returns the number of executions in one second, and their mean latency in microseconds."""
    command = [str(REFERENCE_BIN_DIRECTORY / "pgbench"), "-n", "-T1", "-M", protocol, "-f-", dsn]
    output = subprocess.check_output(command, input=script, text=True)
    count = int(re.findall(r"actually processed: (\d+)", output)[0])
    return count, float(re.findall(r"latency average = ([\d.]+) ms", output)[0]) * 1000
