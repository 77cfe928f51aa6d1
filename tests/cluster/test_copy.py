"""COPY in and out, compared with PostgreSQL."""

import psycopg
import pytest
from support.statements import copy_in, copy_out, expect_error

TYPED_ROWS = r"""
    DROP TABLE IF EXISTS typed, loaded;
    CREATE TABLE typed (id int PRIMARY KEY, flag boolean, small smallint, big bigint,
        amount numeric(18,4), wide numeric(30,2), ratio real, precise double precision, note text,
        code varchar(4), due date, at timestamp, zoned timestamptz, token uuid, raw bytea);
    CREATE TABLE loaded (LIKE typed INCLUDING ALL);
    INSERT INTO typed (id, note, code) VALUES (1, '', 'NULL'), (2, '\.', '\N');
    INSERT INTO typed VALUES (3, true, -32768, 9223372036854775807, -0.5,
        '1234567890123456789012345678.90', 0.1, 'NaN', E'a,"b";\n\r\t\\ ''é''', ' x ', '2026-02-28',
        '2026-01-01 01:02:03.456', '2026-06-01 12:00+02', 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11',
        '\x005c0a')"""
EXPORT = "COPY (SELECT * FROM {} ORDER BY id) TO STDOUT {}"


@pytest.fixture
def servers(cluster, postgres):
    with cluster.connect() as connection, postgres.connect() as reference:
        yield connection, reference


@pytest.mark.parametrize(
    "options",
    [
        "",
        "(FORMAT binary)",
        "(FORMAT csv, HEADER)",
        "(DELIMITER '-', NULL 'NULL', HEADER true)",
        r"WITH CSV DELIMITER AS ';' QUOTE '''' ESCAPE '\' NULL 'NULL'",
    ],
)
def test_output_equals_that_of_postgres_and_loads_again(servers, options):
    for server in servers:
        server.execute(TYPED_ROWS)
    connection, reference = servers
    expected = copy_out(reference, EXPORT.format("typed", options))
    assert copy_out(connection, EXPORT.format("typed", options)) == expected
    assert copy_in(connection, f"COPY loaded FROM STDIN {options}", expected) == 3
    assert copy_out(connection, f"COPY loaded TO STDOUT {options}") == expected


@pytest.mark.parametrize(
    ("clause", "data"),
    [
        ("FROM STDIN", b"1\t\\x41\\101\\q\\\n\t5\n\\.\nignored\n"),
        ("FROM STDIN", b"1\ta\t5\r\n2\t\\N\t6"),
        ("FROM STDIN", b"1\t\xff\t5\n"),
        ("FROM STDIN", b"1\ta\\000\t5\n"),
        ("FROM STDIN", b"1\ttoo long a text\t5\n"),
        ("FROM STDIN", b"1\ta\t5\n\n"),
        ("FROM STDIN", b""),
        ("FROM STDIN CSV", b"1,a,5\n\n"),
        ("FROM STDIN CSV", b",a,x\n"),
        ("FROM STDIN CSV", b",a,5\n"),
        ("FROM STDIN CSV", b"x,a,5,extra\n"),
        ("(note, id) FROM STDIN CSV", b'a"b,c"d,1\n"",2\n,3\n'),
        ("(id, note) FROM STDIN (FORMAT csv, FORCE_NULL (note))", b'1,""\n'),
        ("(id, note) FROM STDIN (FORMAT csv, FORCE_NOT_NULL *)", b"1,\n"),
        ("(id, note) FROM STDIN (FORMAT csv, HEADER match)", b"note,id\n1,2\n"),
        ("FROM STDIN (FORMAT csv, HEADER match)", b""),
        ("(id) FROM STDIN (HEADER match)", b""),
        ("FROM STDIN (HEADER match)", b"\\.\n"),
        ("FROM STDIN (FORMAT csv, HEADER)", b""),
        ("(id, note) FROM STDIN CSV", b'1,"open\n'),
        ("(id, id) FROM STDIN", b""),
        ("(missing) FROM STDIN", b""),
        ("FROM STDIN (FORMAT xml)", b""),
        ("FROM STDIN BINARY", b"1\ta\t5\n"),
    ],
)
def test_input_is_read_as_postgres_reads_it(servers, clause, data):
    def load_rows(server):
        server.execute(
            "DROP TABLE IF EXISTS t;"
            "CREATE TABLE t (id int NOT NULL, note varchar(8), n int DEFAULT 6 * 7)"
        )
        try:
            outcome = copy_in(server, f"COPY t {clause}", data)
        except psycopg.Error as error:
            outcome = error.sqlstate
        return outcome, server.execute("SELECT * FROM t ORDER BY id").fetchall()

    actual, expected = map(load_rows, servers)
    assert actual == expected


@pytest.mark.parametrize("line_end", [b"\n", b"\r\n"])
def test_csv_may_end_with_the_marker_that_older_psql_sends(cluster, line_end):
    marker = b"\\." + line_end
    with cluster.connect() as connection, connection.transaction(force_rollback=True):
        connection.execute("CREATE TABLE marked (id int, note text)")
        for row_count in (0, 1, 300_000):
            data = (b"1,note" + line_end) * row_count + marker
            assert copy_in(connection, "COPY marked FROM STDIN CSV", data) == row_count
        assert copy_in(connection, "COPY marked (note) FROM STDIN CSV", marker) == 1
        with expect_error("22P02"):
            copy_in(connection, "COPY marked FROM STDIN CSV", marker + b"1,note" + line_end)


def test_many_chunks_keep_their_rows_and_evaluate_a_volatile_default_for_each(cluster):
    row_count = 150_000
    data = "".join(f'{row},"line\n{row}"\n' for row in range(row_count))
    with cluster.connect() as connection:
        connection.execute(
            "CREATE TABLE bulk (id int, note text, token uuid DEFAULT gen_random_uuid())"
        )
        with expect_error("22P02") as raised:
            copy_in(connection, "COPY bulk (id, note) FROM STDIN CSV", data + "x,y\n")
        assert f"line {2 * row_count + 1}, column id" in str(raised.value)
        assert copy_in(connection, "COPY bulk (id, note) FROM STDIN CSV", data) == row_count
        assert connection.execute("SELECT count(DISTINCT token) FROM bulk").fetchone() == (
            row_count,
        )
        with cluster.connect_after(connection) as replica:
            export = "COPY (SELECT id, note FROM bulk ORDER BY id) TO STDOUT CSV"
            assert copy_out(replica, export) == data.encode()
            assert copy_out(replica, "COPY bulk (id, note) TO STDOUT CSV") == data.encode()


def test_table_export_follows_partitions_column_changes_and_uncommitted_rows(cluster):
    bounds = ", ".join(
        f"ADD PARTITION p{n} FOR VALUES FROM ({2 * n}) TO ({2 * n + 2})" for n in range(50)
    )
    with cluster.connect() as connection:
        connection.execute(
            f"""CREATE TABLE parts (dropped text, id int PRIMARY KEY) PARTITION BY RANGE (id);
            ALTER TABLE parts {bounds};
            INSERT INTO parts SELECT 'x', n FROM generate_series(40, 89) AS n;
            ALTER TABLE parts DROP dropped, ADD added int DEFAULT 7"""
        )
        assert copy_out(connection, "COPY fenceline.pending_changes TO STDOUT") == b""
        with connection.transaction():
            connection.execute("INSERT INTO parts VALUES (90), (91)")
            expected = "".join(f"7\t{n}\n" for n in range(40, 92)).encode()
            assert copy_out(connection, "COPY parts (added, id) TO STDOUT") == expected


def test_copy_that_the_client_aborts_changes_nothing(cluster):
    with cluster.connect() as connection:
        connection.execute("CREATE TABLE aborted (id int)")
        with pytest.raises(InterruptedError):
            with connection.cursor().copy("COPY aborted FROM STDIN") as copy:
                copy.write("1\n" * 1_000_000)
                raise InterruptedError
        assert connection.execute("SELECT count(*) FROM aborted").fetchone() == (0,)


def test_psql_copies_client_files_and_the_server_refuses_its_own(cluster, tmp_path):
    source = tmp_path / "source.csv"
    source.write_bytes(b"\xef\xbb\xbfid;note\r\n1;a\r\n")
    result = cluster.run_psql(
        f"""CREATE TABLE files (id int, note text);
        \\copy files FROM '{source}' (FORMAT csv, DELIMITER ';', HEADER match)
        COPY files TO STDOUT (FORMAT csv, FORCE_QUOTE (note));
        COPY files FROM '{source}';
        COPY files TO PROGRAM 'true';"""
    )
    assert result.stdout == 'CREATE TABLE\nCOPY 1\n1,"a"\n'
    assert result.stderr.count("0A000") == 2


@pytest.mark.parametrize("options", ["", "(FORMAT csv)"])
def test_first_value_keeps_a_leading_byte_order_mark(servers, options):
    output = copy_out(servers[0], f"COPY (SELECT chr(65279) || 'a') TO STDOUT {options}")
    for server in servers:
        server.execute("DROP TABLE IF EXISTS marked; CREATE TABLE marked (note text)")
        copy_in(server, f"COPY marked FROM STDIN {options}", output)
        assert server.execute("TABLE marked").fetchall() == [("\ufeffa",)]
