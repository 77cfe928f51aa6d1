"""Times the load of indexed staging tables, and checks the loaded rows.

Usage: PYTHONPATH=tests python tests/benchmarks/load_benchmark.py [CASE...]

A case is FORMAT:ORDER:ROWS:STREAMS, such as text:sorted:8000000:1. Each stream loads ROWS rows
into a table of its own. FORMAT is text, csv or binary for COPY, or import-csv or import-parquet.
ORDER is sorted or shuffled. With s3-csv and s3-parquet, one import loads a file of the bucket for
each stream, each into a partition of its own.
"""

import argparse
import os
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from support.cluster import ENVIRONMENT, Cluster
from support.programs import BIN_DIRECTORY, REFERENCE_BIN_DIRECTORY
from support.store_emulator import BUCKET, create_s3_client

DEFAULT_CASES = [
    *(f"{name}:sorted:4000000:1" for name in ("text", "csv", "binary")),
    *(f"{name}:sorted:4000000:1" for name in ("import-csv", "import-parquet")),
    "text:shuffled:4000000:1",
    "text:sorted:100000:1",
    "text:sorted:4000000:16",
    "text:shuffled:4000000:16",
]
# The billing lines of fenceline-bench, with invoice numbers that are unrelated to the key.
CREATE_TABLE = """CREATE TABLE lines (account_id bigint, billed_on date, invoice_id bigint,
        line_no integer, product_code text NOT NULL, description text NOT NULL,
        quantity integer NOT NULL, unit_price numeric(18,4) NOT NULL, amount numeric(18,4) NOT NULL,
        rated_at timestamp NOT NULL, generation integer NOT NULL,
        PRIMARY KEY (account_id, billed_on, invoice_id, line_no));
    CREATE INDEX ON lines (invoice_id)"""
GENERATE_ROWS = """SELECT n / 40 AS account_id,
        date '2026-01-01' + (n / 10 % 4 * 7)::int AS billed_on,
        n / 10 * 48271 % 2147483647 AS invoice_id, (n % 10)::int AS line_no,
        'SKU-' || h % 16 AS product_code,
        'Metered usage of product ' || h % 16 || ' ' || substr(md5(n::text), 1, 16) AS description,
        (h % 100)::int AS quantity, (h % 9973 * 0.01)::numeric(18,4) AS unit_price,
        (h % 9973 * (h % 100) * 0.01)::numeric(18,4) AS amount,
        timestamp '2026-01-01' + (h % 2000000)::int * interval '1 second' AS rated_at,
        1 AS generation
    FROM (SELECT n, n * n % 1000000007 * 48271 % 2147483647 AS h
          FROM generate_series(1::bigint, {row_count}) AS n) AS numbers
    ORDER BY {order}"""
SUMMARIZE_ROWS = """SELECT count(*), sum(account_id * line_no), sum(amount * quantity),
    sum(length(description)), max(rated_at), min(product_code) FROM {} AS loaded"""


def run_psql(dsn, command):
    return subprocess.check_output([REFERENCE_BIN_DIRECTORY / "psql", "-XAtq", "-c", command, dsn])


def run_transfer(name, dsn, *arguments):
    command = [BIN_DIRECTORY / "fenceline", name, "--dsn", dsn, *arguments]
    subprocess.run(command, env=ENVIRONMENT, check=True, stdout=subprocess.DEVNULL)


def write_input(dsn, path, file_format, query):
    if file_format == "import-parquet":
        run_psql(dsn, f"CREATE TABLE source (LIKE lines); INSERT INTO source {query}")
        run_transfer("export", dsn, "--table", "source", path)
        run_psql(dsn, "DROP TABLE source")
    elif file_format == "import-csv":
        run_psql(dsn, f"\\copy ({query}) TO '{path}' (FORMAT csv, HEADER)")
    else:
        run_psql(dsn, f"\\copy ({query}) TO '{path}' (FORMAT {file_format})")


def load_input(dsn, path, file_format, table):
    if file_format.startswith("import-"):
        run_transfer("import", dsn, "--table", table, path)
    else:
        run_psql(dsn, f"\\copy {table} FROM '{path}' (FORMAT {file_format})")


def prepare_object_import(cluster, path, tables):
    """Creates the table `staging`, whose partitions are `tables`. Returns import's arguments."""
    endpoint = cluster.store_status["endpoint"]
    cluster.store.set_listing_delay(0)
    definition = CREATE_TABLE.replace("lines (", "staging (month int, ", 1).replace(
        "lines", "staging"
    )
    script = definition.replace("line_no));", "line_no, month)) PARTITION BY LIST (month);")
    prefix = f"input-{time.time_ns()}"
    for month, table in enumerate(tables):
        script += f"; CREATE TABLE {table} PARTITION OF staging FOR VALUES IN ({month})"
        key = f"{prefix}/month={month}/{path.name}"
        create_s3_client(endpoint).put_object(Bucket=BUCKET, Key=key, Body=path.read_bytes())
    run_psql(cluster.get_dsn(), script)
    options = [f"--endpoint={endpoint}", f"--jobs={len(tables)}", "--listing-delay=0s"]
    return ["--table=staging", *options, f"s3://{BUCKET}/{prefix}"]


def get_cpu_seconds(cluster, name):
    process_id = (cluster.directory / name / "pid").read_text().split()[0]
    fields = Path(f"/proc/{process_id}/stat").read_text().split()
    return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")


def measure_case(cluster, input_directory, case):
    file_format, order, row_count, stream_count = case.split(":")
    reads_objects = file_format.startswith("s3-")
    file_format = file_format.replace("s3-", "import-")
    dsn = cluster.get_dsn()
    query = GENERATE_ROWS.format(row_count=row_count, order="n" if order == "sorted" else "h")
    query = " ".join(query.split())
    path = input_directory / f"{order}-{row_count}.{file_format.removeprefix('import-')}"
    path = path.with_stem(f"{path.stem}-{file_format}")
    summary_path = path.with_suffix(".summary")
    if not summary_path.exists():
        write_input(dsn, path, file_format, query)
        summary_path.write_bytes(run_psql(dsn, SUMMARIZE_ROWS.format(f"({query})")))
    tables = [f"staging_{index}" for index in range(int(stream_count))]
    if reads_objects:
        import_arguments = prepare_object_import(cluster, path, tables)
    else:
        for table in tables:
            run_psql(dsn, f"CREATE TABLE {table} (LIKE lines INCLUDING ALL)")

    start_cpu_seconds = get_cpu_seconds(cluster, "candidate-1")
    start = time.perf_counter()
    if reads_objects:
        run_transfer("import", dsn, *import_arguments)
    else:
        with ThreadPoolExecutor(len(tables)) as pool:
            list(pool.map(lambda table: load_input(dsn, path, file_format, table), tables))
    duration = time.perf_counter() - start
    cpu_seconds = get_cpu_seconds(cluster, "candidate-1") - start_cpu_seconds

    for table in tables:
        assert run_psql(dsn, SUMMARIZE_ROWS.format(table)) == summary_path.read_bytes(), table
        run_psql(dsn, f"DROP TABLE {table}")
    run_psql(dsn, "SET client_min_messages = warning; DROP TABLE IF EXISTS staging")
    total_count = int(row_count) * len(tables)
    print(
        f"{case:32} {total_count / duration / 1e6:5.2f} million rows/s,"
        f" {cpu_seconds / total_count * 1e9:4.0f} ns of server CPU per row",
        flush=True,
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", default=DEFAULT_CASES)
    parser.add_argument("--input-directory", type=Path, help="keeps the input for further runs")
    parser.add_argument("--store-profile", default="s3")
    options = parser.parse_args()
    core_count = os.process_cpu_count()
    with (
        tempfile.TemporaryDirectory() as directory,
        Cluster(
            Path(directory) / "cluster",
            "--retention=1s",
            replicas=0,
            store_profile=options.store_profile,
            io_thread_count=core_count,
            compute_thread_count=core_count,
        ) as cluster,
    ):
        run_psql(cluster.get_dsn(), CREATE_TABLE)
        for case in options.cases:
            measure_case(cluster, options.input_directory or Path(directory), case)


if __name__ == "__main__":
    main()
