#!/usr/bin/env python3
"""Measures a server's CPU time for each way in which a client can send a cached lookup."""

import argparse
import json
import re
import subprocess
import tempfile
from pathlib import Path

from benchmark_pool_cpu import get_cpu_seconds

SETUP = (
    "CREATE TABLE lines (account integer, line integer, day date, quantity integer,"
    " price numeric(12, 4), note text, PRIMARY KEY (account, line));"
    "INSERT INTO lines SELECT a, l, date '2024-01-01' + l, l % 7, a * l / 77.0, md5(l::text)"
    " FROM generate_series(1, 20000) a, generate_series(1, 20) l"
)
SOURCE = "FROM lines WHERE account = :id ORDER BY line;"
LOOKUP = f"SELECT * {SOURCE}"
#: The protocol of pgbench, and its script.
FORMS = {
    "prepared": ("prepared", LOOKUP),
    "unnamed": ("extended", LOOKUP),
    "literals": ("simple", LOOKUP),
    "transaction": ("prepared", f"BEGIN;\n{LOOKUP}\nCOMMIT;"),
    "unnamed-transaction": ("extended", f"BEGIN;\n{LOOKUP}\nCOMMIT;"),
    "min-lsn": ("extended", f"SET fenceline.min_lsn = 1;\n{LOOKUP}"),
    "case": ("prepared", f"SELECT *, CASE WHEN quantity > 3 THEN 'bulk' ELSE 'unit' END {SOURCE}"),
    "round": ("prepared", f"SELECT *, round(quantity * price, 2) {SOURCE}"),
    "division": ("prepared", f"SELECT *, price / line {SOURCE}"),
    "format-number": ("prepared", f"SELECT *, to_char(price, 'FM999,990.00') {SOURCE}"),
    "format-date": ("prepared", f"SELECT *, to_char(day, 'YYYY-MM-DD') {SOURCE}"),
    "lateral": (
        "prepared",
        "SELECT n.* FROM lines a, LATERAL (SELECT * FROM lines WHERE account = a.account"
        " ORDER BY line DESC LIMIT 3) n WHERE a.account = :id AND a.line = 1;",
    ),
}


def measure_form(name: str, dsn: str, pid: int) -> float:
    protocol, script = FORMS[name]
    command = ["pgbench", "-n", "-c8", "-T1", "-f-", f"--protocol={protocol}", dsn]
    start = get_cpu_seconds([pid])
    report = subprocess.check_output(
        command, input=f"\\set id random(1, 20000)\n{script}", text=True
    )
    count = int(re.findall(r"actually processed: (\d+)", report)[0])
    return (get_cpu_seconds([pid]) - start) / count * 1e6


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bin", type=Path, default=Path(__file__).parents[1] / "build/bin")
    parser.add_argument("--base-port", default="5433")
    parser.add_argument("--forms", nargs="+", choices=FORMS, default=list(FORMS))
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:

        def run_command(*arguments: str) -> bytes:
            program = options.bin / "fenceline"
            return subprocess.check_output([program, "cluster", *arguments, f"--dir={directory}"])

        servers = ("--replicas=0", "--standbys=0", "--store-profile=fast")
        run_command("up", "--detach", f"--base-port={options.base_port}", *servers)
        try:
            nodes = json.loads(run_command("status", "--json"))["nodes"]
            server = next(node for node in nodes if node["role"] == "primary")
            subprocess.check_output(["psql", "-X", "-c", SETUP, server["dsn"]])
            measure_form("prepared", server["dsn"], server["pid"])
            for name in options.forms:
                print(f"form={name} cpu_us={measure_form(name, server['dsn'], server['pid']):.1f}")
        finally:
            run_command("down")


if __name__ == "__main__":
    main()
