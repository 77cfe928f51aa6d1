"""psql, SQLAlchemy and catalog queries see what they see in PostgreSQL."""

import subprocess

import psycopg
import pytest
import sqlalchemy
from support.client_schema import create_schema
from support.programs import REFERENCE_BIN_DIRECTORY


@pytest.fixture(scope="module")
def dsns(cluster, postgres):
    return create_schema(cluster, postgres)


def run_psql(dsn, command):
    arguments = [REFERENCE_BIN_DIRECTORY / "psql", "-X", "-c", command, dsn]
    result = subprocess.run(arguments, capture_output=True, text=True)
    assert result.stderr == ""
    return result.stdout


@pytest.mark.parametrize(
    "command",
    [
        r"\d",
        r"\d accounts",
        r"\d lines",
        r"\d lines_billed",
        r"\d lines_pkey",
        r"\d archive.*",
        r"\dt",
        r"\dt archive.*",
        r"\di",
        r"\dn arch*",
        r"\du admin|reader",
    ],
)
def test_psql_describes_objects_as_in_postgres(dsns, command):
    actual, expected = (run_psql(dsn, command) for dsn in dsns)
    assert actual == expected


@pytest.mark.parametrize(
    ("command", "expected"),
    [
        (r"\d+ lines", "Access method: heap"),
        (r"\dt+", "0 bytes"),
        (r"\di+", "btree"),
        (r"\dp accounts", "reader=ar/admin"),
        (r"\l", "UTF8"),
        (r"\du+", "Superuser"),
        (r"\dn", "public"),
        (r"\d fenceline.tables", "row_count"),
    ],
)
def test_psql_shows_details(dsns, command, expected):
    assert expected in run_psql(dsns[0], command)


USER_SCHEMAS = "table_schema IN ('public', 'archive')"
COLUMN_TYPES = "(16, 17, 20, 21, 23, 25, 700, 701, 1043, 1082, 1114, 1184, 1700, 2950, 1007, 1009)"


@pytest.mark.parametrize(
    "query",
    [
        f"""SELECT table_catalog, table_schema, table_name, table_type, is_insertable_into
            FROM information_schema.tables WHERE {USER_SCHEMAS}""",
        f"""SELECT table_schema, table_name, column_name, ordinal_position, column_default,
                   is_nullable, data_type, character_maximum_length, numeric_precision,
                   numeric_precision_radix, numeric_scale, datetime_precision, udt_name
            FROM information_schema.columns WHERE {USER_SCHEMAS}""",
        f"""SELECT constraint_name, table_schema, table_name, column_name, ordinal_position
            FROM information_schema.table_constraints
                 NATURAL JOIN information_schema.key_column_usage
            WHERE {USER_SCHEMAS} AND constraint_type = 'PRIMARY KEY'""",
        f"""SELECT * FROM information_schema.constraint_column_usage
            WHERE {USER_SCHEMAS} AND constraint_name LIKE '%pkey'""",
        f"SELECT table_name FROM information_schema.views WHERE {USER_SCHEMAS}",
        "SELECT * FROM information_schema.referential_constraints",
        "SELECT * FROM pg_tables WHERE schemaname IN ('public', 'archive')",
        "SELECT * FROM pg_indexes WHERE schemaname IN ('public', 'archive')",
        f"""SELECT oid, typname, typlen, typtype, typcategory, typelem, typarray, typinput,
                   typinput::oid, typstorage, typcollation, oid::regtype, format_type(oid, NULL)
            FROM pg_type WHERE oid IN {COLUMN_TYPES}""",
        """SELECT indexrelid::regclass, indkey, indkey[0], indkey[2], 1 = ANY (indkey),
                  array_upper(indkey, 1), generate_subscripts(indkey, 1), unnest(indkey)
           FROM pg_index WHERE indrelid = 'lines'::regclass""",
        """SELECT 'archive.accounts'::regclass, 'PUBLIC.Accounts'::regclass::text, 0::regclass,
                  to_regclass('absent'), 'pg_class'::regclass::integer, 'int8'::regtype,
                  'archive'::regnamespace, current_schemas(true), format_type(1700, 1179656)""",
        """SELECT has_table_privilege('reader', 'accounts', 'select'),
                  has_table_privilege('reader', 'lines', 'select, delete')""",
        """SELECT pg_size_pretty(size)
           FROM unnest(ARRAY[10239, 10240, -10752, 10485247, 10485248, 5e15]::bigint[]) size""",
        """SELECT json_build_object('a"', 1, 'b', NULL, 'c', true, 'd', E'x\\n')""",
    ],
)
def test_catalog_query_matches_postgres(dsns, query):
    actual, expected = (sorted(run_psql(dsn, query).splitlines()) for dsn in dsns)
    assert actual == expected


@pytest.mark.parametrize(
    ("query", "sqlstate"),
    [
        ("SELECT 'absent'::regclass", "42P01"),
        ("SELECT 'absent'::regnamespace", "3F000"),
        ("SELECT * FROM pg_aggregate", "42P01"),
        ("SELECT array_agg(oid::regclass) FROM pg_class", "0A000"),
        ("SELECT format_type(1114, 3)", "0A000"),
        ("SELECT '1 2'::int2vector", "0A000"),
        ("CREATE TABLE aliases (name regclass)", "0A000"),
        ("DELETE FROM pg_class", "42809"),
    ],
)
def test_rejects_invalid_catalog_use(cluster, query, sqlstate):
    with cluster.connect() as connection, pytest.raises(psycopg.Error) as error:
        connection.execute(query)
    assert error.value.sqlstate == sqlstate


def test_binary_results_of_catalog_types_match_postgres(dsns):
    query = """SELECT 'pg_class'::regclass, indkey FROM pg_index
               WHERE indexrelid = 'lines_pkey'::regclass"""
    with psycopg.connect(dsns[0]) as actual, psycopg.connect(dsns[1]) as expected:
        assert (
            actual.execute(query, binary=True).fetchall()
            == expected.execute(query, binary=True).fetchall()
        )


def test_catalogs_follow_the_transaction_and_agree_between_servers(cluster, dsns):
    query = """SELECT attrelid, array_agg(attname::text ORDER BY attnum) FROM pg_attribute
               WHERE attrelid = to_regclass(%s) GROUP BY 1"""
    with cluster.connect() as writer, cluster.connect() as other:
        with writer.transaction():
            writer.execute("CREATE TABLE drafts (a integer, b text)")
            oid, names = writer.execute(query, ["drafts"], prepare=True).fetchone()
            assert names == ["a", "b"]
            assert other.execute(query, ["drafts"]).fetchone() is None
        writer.execute("ALTER TABLE drafts DROP COLUMN a; ALTER TABLE drafts RENAME TO finals")
        with cluster.connect_after(writer) as replica:
            for connection in (writer, replica):
                assert connection.execute(query, ["finals"]).fetchone() == (oid, ["b"])
        writer.execute("DROP TABLE finals")


def test_cached_catalogs_follow_rows_definitions_and_the_search_path(cluster):
    query = """SELECT oid::regclass::text, reltuples,
        (SELECT count(*) FROM pg_attribute WHERE attrelid = c.oid) FROM pg_class c
        WHERE relname = 'cached'"""
    with cluster.connect() as writer, cluster.connect() as other:
        for sql, own_row, other_row in [
            ("CREATE TABLE cached (a int)", ("cached", 0, 1), ("cached", 0, 1)),
            ("INSERT INTO cached VALUES (1)", ("cached", 1, 1), ("cached", 1, 1)),
            ("BEGIN; INSERT INTO cached VALUES (2)", ("cached", 2, 1), ("cached", 1, 1)),
            ("ALTER TABLE cached RENAME TO other", None, ("cached", 1, 1)),
            ("ROLLBACK", ("cached", 1, 1), ("cached", 1, 1)),
            ("BEGIN; ALTER TABLE cached ADD b int", ("cached", 1, 2), ("cached", 1, 1)),
            ("ROLLBACK; BEGIN; DELETE FROM cached", ("cached", 0, 1), ("cached", 1, 1)),
            ("ALTER TABLE cached ADD c int; COMMIT", ("cached", 0, 2), ("cached", 0, 2)),
            ("SET search_path = ''", ("public.cached", 0, 2), ("cached", 0, 2)),
            ("DROP TABLE public.cached", None, None),
        ]:
            writer.execute(sql)
            assert writer.execute(query).fetchone() == own_row, sql
            assert other.execute(query).fetchone() == other_row, sql


def test_information_schema_hides_tables_without_privileges(cluster, dsns):
    with cluster.connect() as connection:
        connection.execute("ALTER USER reader PASSWORD 'test-password'")
    with cluster.connect(user="reader", password="test-password") as connection:
        query = f"SELECT DISTINCT table_name FROM information_schema.columns WHERE {USER_SCHEMAS}"
        assert connection.execute(query).fetchall() == [("accounts",)]


def create_engine(dsn):
    return sqlalchemy.create_engine(
        "postgresql+psycopg://", creator=lambda: psycopg.connect(dsn), poolclass=sqlalchemy.NullPool
    )


@pytest.mark.parametrize("schema", [None, "archive"])
def test_sqlalchemy_reflects_as_in_postgres(dsns, schema):
    def reflect_schema(dsn):
        inspector = sqlalchemy.inspect(create_engine(dsn))
        kinds = [
            "columns",
            "pk_constraint",
            "indexes",
            "foreign_keys",
            "unique_constraints",
            "check_constraints",
            "table_comment",
        ]
        return {
            "schemas": set(inspector.get_schema_names()) - {"fenceline"},
            "tables": sorted(inspector.get_table_names(schema)),
            "others": inspector.get_view_names(schema) + inspector.get_sequence_names(schema),
            "existence": [inspector.has_table(name, schema) for name in ("accounts", "absent")],
            **{
                kind: repr(sorted(getattr(inspector, f"get_multi_{kind}")(schema).items()))
                for kind in kinds
            },
        }

    assert reflect_schema(dsns[0]) == reflect_schema(dsns[1])


def test_sqlalchemy_writes_and_reads_a_reflected_table(dsns):
    with create_engine(dsns[0]).connect() as connection:
        accounts = sqlalchemy.Table("accounts", sqlalchemy.MetaData(), autoload_with=connection)
        connection.execute(
            accounts.insert(), [{"account_id": key, "name": f"n{key}"} for key in (1, 2)]
        )
        query = sqlalchemy.select(accounts.c.name).where(
            accounts.c.is_active, accounts.c.account_id > 1
        )
        assert connection.execute(query).all() == [("n2",)]


@pytest.mark.parametrize(
    ("clauses", "parameters", "expected"),
    [
        ("WHERE table_name = 'first'", None, ["a"]),
        ("p WHERE row_count = 0 AND p.table_name = %s", ["second"], ["b"]),
        ("WHERE table_name = %s", [None], []),
        ("WHERE table_name = 'first' OR table_name = 'second'", None, ["a", "b"]),
        ("WHERE NOT table_name = 'first' AND partition_name = 'b'", None, ["b"]),
        ("p (schema_name, other, partition_name, b, r, c, table_name) "
         "WHERE table_name = 'filter_key'", None, ["a", "b"]),
        ("WHERE table_name = 'first' AND "
         "EXISTS (SELECT 1 FROM fenceline.partitions WHERE table_name = 'second')", None, ["a"]),
    ],
)  # fmt: skip
def test_partitions_view_skips_only_tables_that_its_condition_excludes(
    cluster, clauses, parameters, expected
):
    with cluster.connect() as connection, connection.transaction(force_rollback=True):
        for table, partition in (("first", "a"), ("second", "b")):
            connection.execute(
                f"CREATE TABLE {table} (filter_key int) PARTITION BY LIST (filter_key);"
                f"ALTER TABLE {table} ADD PARTITION {partition} FOR VALUES IN (1)"
            )
        query = f"SELECT partition_name FROM fenceline.partitions {clauses} ORDER BY 1"
        assert [name for (name,) in connection.execute(query, parameters)] == expected
