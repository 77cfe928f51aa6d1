"""A short statement whose binding is costly does not occupy an I/O thread."""

from pathlib import Path

import psycopg
import pytest

MIN_TOTAL_TICKS = 50


def get_cpu_ticks(cluster):
    """Returns the CPU time of the primary's I/O threads, and of all its threads."""
    process_id = (cluster.directory / cluster.wait_for_primary() / "pid").read_text().split()[0]
    io_ticks = total_ticks = 0
    for thread in Path(f"/proc/{process_id}/task").iterdir():
        try:
            name, fields = (thread / "stat").read_text().split("(", 1)[1].rsplit(")", 1)
        except OSError:
            continue
        ticks = sum(int(field) for field in fields.split()[11:13])
        total_ticks += ticks
        io_ticks += ticks if name.startswith("io") else 0
    return io_ticks, total_ticks


def test_large_constants_are_bound_outside_the_io_threads(cluster):
    sql = "SELECT " + ", ".join(["1e131000"] * 200)
    with cluster.connect() as connection:
        initial_io_ticks, initial_total_ticks = io_ticks, total_ticks = get_cpu_ticks(cluster)
        while total_ticks - initial_total_ticks < MIN_TOTAL_TICKS:
            with pytest.raises(psycopg.errors.StatementTooComplex):
                connection.execute(sql)
            io_ticks, total_ticks = get_cpu_ticks(cluster)
    assert io_ticks - initial_io_ticks < (total_ticks - initial_total_ticks) / 2
