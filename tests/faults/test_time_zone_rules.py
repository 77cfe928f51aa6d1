"""A report has the time zone rules of one server, although its owner has another database."""

import itertools
import struct

from support.waiting import wait_until

OWNER_ROW_GROUPS = 'fenceline_partial_row_groups_total{source="owners"}'
LINES = """CREATE TABLE lines (id integer PRIMARY KEY, billed_at timestamptz, zone text, memo text);
    INSERT INTO lines
    SELECT n AS id, timestamptz '2026-05-01 00:00+00' + n * interval '20 s' AS billed_at,
           CASE WHEN n % 2 = 0 THEN 'Asia/Almaty' ELSE 'Asia/Tokyo' END AS zone,
           md5(n::text) || md5(n || 'x') AS memo
    FROM generate_series(1, 260000) n"""
SESSION_MONTH = "date_trunc('month', billed_at)"


def write_zone(path, offset_hours):
    """Writes a TZif file of version 2 with a constant offset."""
    abbreviation = f"{offset_hours:+03}".encode()
    counts = struct.pack(">6I", 0, 0, 0, 0, 1, 4)
    local_time_type = struct.pack(">iBB", 3600 * offset_hours, 0, 0)
    section = b"TZif2" + bytes(15) + counts + local_time_type + abbreviation + b"\0"
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(2 * section + b"\n<%s>%d\n" % (abbreviation, -offset_hours))


def test_owner_evaluates_only_with_the_rules_of_the_asking_server(
    start_deployment, tmp_path, monkeypatch
):
    for name, offset_hours in [("current", 5), ("outdated", 6)]:
        write_zone(tmp_path / name / "Asia/Almaty", offset_hours)
        write_zone(tmp_path / name / "Asia/Tokyo", 9)
    monkeypatch.setenv("TZDIR", str(tmp_path / "current"))
    deployment = start_deployment("--slice-reads=always", candidates=1, replicas=0)
    with deployment.connect() as writer:
        writer.execute(LINES)
    owner, asker = deployment.add_server("replica"), deployment.add_server("replica")
    owner.environment["TZDIR"] = str(tmp_path / "outdated")
    owner.restart("--disk-cache=64MiB")
    asker.restart("--disk-cache=0B", "--memory-cache=4MiB")
    report_numbers = itertools.count()

    def check_report(time_zone, key):
        """Compares a new report with the primary's. Returns whether the owner has evaluated it."""
        report = f"""SELECT key::text, total FROM (SELECT {key} AS key, count(*) AS total
            FROM lines WHERE strpos(memo, 'x{next(report_numbers)}') = 0 GROUP BY 1) totals
            ORDER BY 1"""
        initial_count = asker.get_metric(OWNER_ROW_GROUPS)
        results = []
        for name in (asker.name, "candidate-1"):
            with deployment.connect(name) as connection:
                connection.execute(f"SET TimeZone = '{time_zone}'")
                results.append(connection.execute(report).fetchall())
        assert results[0] == results[1], (time_zone, key)
        return asker.get_metric(OWNER_ROW_GROUPS) > initial_count

    def wait_for_owner():
        wait_until(lambda: check_report("Asia/Tokyo", SESSION_MONTH))

    for time_zone, key in [
        ("Asia/Almaty", SESSION_MONTH),
        ("Asia/Almaty", "billed_at::date"),
        ("UTC", "date_trunc('month', billed_at AT TIME ZONE 'Asia/Almaty')"),
        ("UTC", "date_trunc('month', billed_at, zone)"),
        ("UTC", "('2026-05-01 00:00 ' || zone)::timestamptz"),
    ]:
        wait_for_owner()
        assert not check_report(time_zone, key)

    owner.environment["TZDIR"] = str(tmp_path / "current")
    owner.restart("--disk-cache=64MiB")
    wait_until(lambda: check_report("Asia/Almaty", "date_trunc('month', billed_at, zone)"))
