"""The real pg_dump reads a replica, and its output restores into PostgreSQL and into Fenceline."""

import concurrent.futures
import itertools
import os
import subprocess

import psycopg
import pytest
from psycopg.conninfo import make_conninfo
from psycopg.sql import Identifier
from support.programs import REFERENCE_BIN_DIRECTORY, run_reference_program
from support.runbooks import read_blocks
from support.statements import copy_out, expect_error

ROLES = """
    CREATE ROLE readers; CREATE USER clerk NOINHERIT IN ROLE readers;
    ALTER ROLE clerk SET search_path = billing, public"""
SCHEMA = r"""
    CREATE SCHEMA billing AUTHORIZATION clerk; SET ROLE clerk; SET search_path = billing;
    CREATE SEQUENCE tickets START 7; SELECT setval('tickets', 20, false);
    CREATE TABLE customers (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, dropped int,
        "Name" text NOT NULL UNIQUE, ticket int DEFAULT nextval('tickets'), photo bytea);
    ALTER TABLE customers DROP dropped;
    CREATE TABLE invoices (day date, id bigserial,
        customer bigint REFERENCES customers ON DELETE CASCADE,
        total numeric(9,2) CHECK (total >= 0), PRIMARY KEY (day, id), UNIQUE (id, day))
        PARTITION BY RANGE (day);
    CREATE INDEX by_customer ON invoices (customer) INCLUDE (total);
    CREATE TABLE invoices_01 PARTITION OF invoices FOR VALUES FROM (MINVALUE) TO ('2026-02-01');
    CREATE TABLE february PARTITION OF invoices FOR VALUES FROM ('2026-02-01') TO (MAXVALUE);
    CREATE TABLE mixed (id int PRIMARY KEY) PARTITION BY LIST (id);
    CREATE TABLE mixed_1 PARTITION OF mixed FOR VALUES IN (1);
    ALTER TABLE mixed ADD PARTITION p2 FOR VALUES IN (2);
    CREATE TABLE credits (invoice bigint, day date, customer text, mixed int,
        FOREIGN KEY (invoice, day) REFERENCES invoices (id, day) MATCH FULL INITIALLY DEFERRED,
        FOREIGN KEY (customer) REFERENCES customers ("Name") NOT ENFORCED);
    ALTER TABLE credits ADD FOREIGN KEY (mixed) REFERENCES mixed NOT VALID;
    CREATE VIEW totals (key) AS SELECT c.*, sum(total) FROM customers c
        JOIN invoices ON customer = c.id GROUP BY c.id;
    CREATE VIEW debtors WITH (security_invoker) AS SELECT * FROM totals WHERE sum > 0;
    ALTER TABLE customers RENAME photo TO total;
    COMMENT ON VIEW debtors IS 'It''s due'; COMMENT ON COLUMN invoices.total IS 'Gross';
    GRANT SELECT ON invoices, debtors TO readers;
    INSERT INTO customers ("Name", ticket, total) VALUES (E'a\tb\\', 1, '\x00ff'), ('', NULL, NULL);
    INSERT INTO invoices (day, customer, total)
    SELECT date '2026-02-09' - n, 1 + n % 2, n FROM generate_series(1, 20) n;
    ALTER TABLE invoices ADD CONSTRAINT small CHECK (total < 100) NOT VALID;
    INSERT INTO mixed VALUES (1), (2); REVOKE DELETE ON credits FROM clerk; RESET ROLE;
    ALTER DEFAULT PRIVILEGES FOR ROLE clerk GRANT SELECT ON TABLES TO readers"""
QUERIES = [
    *(
        f"SELECT * FROM billing.{name} ORDER BY 1"
        for name in ("customers", "invoices", "february", "mixed", "debtors")
    ),
    "SELECT has_table_privilege('clerk', 'billing.credits', name)"
    " FROM unnest(ARRAY['DELETE', 'INSERT', 'REFERENCES']) name",
    "SELECT nextval('billing.tickets'), nextval('billing.invoices_id_seq') > 20",
    """SELECT relname, relkind, pg_get_userbyid(relowner), obj_description(oid, 'pg_class'),
        reloptions, relname <> 'february' AND relname NOT LIKE 'invoices_01%'
        AND has_table_privilege('readers', oid, 'SELECT')
    FROM pg_class WHERE relnamespace = 'billing'::regnamespace ORDER BY 1""",
    """SELECT pg_get_indexdef(indexrelid), indisvalid FROM pg_index
    WHERE indrelid::regclass::text LIKE 'billing.%' ORDER BY 1""",
    """SELECT conname, contype, convalidated FROM pg_constraint
    WHERE connamespace = 'billing'::regnamespace AND contype <> 'f' ORDER BY 1""",
    """SELECT conname, convalidated, pg_get_constraintdef(oid) FROM pg_constraint
    WHERE contype = 'f' AND conparentid = 0 ORDER BY 1""",
    "SELECT rolinherit, rolconfig, pg_has_role(rolname, 'readers', 'MEMBER'), defaclobjtype"
    " FROM pg_roles r JOIN pg_default_acl ON defaclrole = r.oid",
]
DESCRIBE_COMMANDS = [
    *(r"\d billing.debtors", r"\dv billing.*", r"\di billing.*", r"\d billing.by_customer"),
    *(r"\dn billing", r"\du clerk", r"\drds clerk"),
]
EXCHANGE = """
    INSERT INTO staging_{0} VALUES (1, {0}); UPDATE marker SET generation = {0};
    ALTER TABLE lines EXCHANGE PARTITION lines_1 WITH TABLE staging_{0}; DROP TABLE staging_{0};
    CREATE TABLE lines_{1} PARTITION OF lines FOR VALUES IN ({1});
    INSERT INTO lines VALUES ({1}, {0}); CREATE TABLE staging_{1} (LIKE lines)"""


def restore_script(dsn, script):
    run_reference_program("psql", "-X", "-v", "ON_ERROR_STOP=1", dsn, script=script)


def run_queries(dsn):
    with psycopg.connect(dsn, autocommit=True) as connection:
        return [connection.execute(sql).fetchall() for sql in QUERIES]


@pytest.fixture
def source(start_cluster):
    """A stall of a process must not fail the statements of a dump."""
    return start_cluster("--lease-period=60s", "--max-staleness=0")


def test_dump_of_replica_restores_into_both_systems(source, cluster, postgres, tmp_path):
    with source.connect() as writer:
        writer.execute(f"{ROLES}; {SCHEMA}; ALTER SCHEMA public OWNER TO clerk")
        source.connect_after(writer).close()
        administrator = writer.info.user
    replica = source.get_dsn("replica-1")
    roles = run_reference_program(
        "pg_dumpall", "-r", "--no-role-passwords", "-d", replica, "-l", "fenceline"
    )
    roles = "\n".join(line for line in roles.splitlines() if f"ROLE {administrator}" not in line)
    run_reference_program("pg_dump", "--format=custom", "--file", tmp_path / "dump", replica)
    expected = run_queries(source.get_dsn())
    for dsn, grantor in ((postgres.dsn, "postgres"), (cluster.get_dsn(), administrator)):
        restore_script(dsn, roles.replace(f"BY {administrator}", f"BY {grantor}"))
        run_reference_program("pg_restore", "--exit-on-error", "-d", dsn, tmp_path / "dump")
        assert run_queries(dsn) == expected
    descriptions = {
        run_reference_program("psql", "-X", dsn, script="\n".join(DESCRIBE_COMMANDS))
        for dsn in (postgres.dsn, cluster.get_dsn())
    }
    assert len(descriptions) == 1, "\n".join(descriptions)


def test_dump_during_the_partition_job_has_one_position(source, postgres):
    with source.connect() as writer, concurrent.futures.ThreadPoolExecutor() as executor:
        writer.execute(
            """CREATE TABLE lines (id int, generation int) PARTITION BY LIST (id);
            CREATE TABLE lines_1 PARTITION OF lines FOR VALUES IN (1);
            CREATE TABLE marker AS SELECT 0 AS generation; CREATE TABLE staging_1 (LIKE lines)"""
        )
        writer.execute(EXCHANGE.format(1, 2))
        source.connect_after(writer).close()
        dsn = make_conninfo(source.get_dsn("replica-1"), options="-c fenceline.keep_snapshot=on")
        dump = executor.submit(run_reference_program, "pg_dump", "-O", dsn)
        for generation in itertools.takewhile(lambda _: not dump.done(), range(2, 200)):
            writer.execute(EXCHANGE.format(generation, generation + 1))
    restore_script(postgres.dsn, dump.result())
    with postgres.connect() as reference:
        (last,) = reference.execute("TABLE marker").fetchone()
        generations = reference.execute("SELECT generation FROM lines ORDER BY id").fetchall()
    assert generations == [(generation,) for generation in (last, *range(1, last + 1))]


def test_only_a_lock_keeps_the_definitions_of_a_snapshot(source):
    with source.connect() as writer:
        writer.execute(
            """CREATE TABLE t AS SELECT 1 AS id; CREATE USER reader PASSWORD 'reader';
            GRANT SELECT ON t TO reader"""
        )
        with source.connect() as plain, source.connect(user="reader", password="reader") as holder:
            for reader in (plain, holder):
                reader.execute("SET fenceline.keep_snapshot = on")
                reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; TABLE t")
            writer.execute("INSERT INTO t VALUES (2)")
            holder.execute("SELECT count(*) FROM pg_class; LOCK t IN ACCESS SHARE MODE")
            writer.execute("ALTER TABLE t ADD added int")
            with expect_error("40001"):
                plain.execute("TABLE t")
            assert copy_out(holder, "COPY t TO STDOUT") == b"1\n"
            columns = holder.execute("SELECT relnatts FROM pg_class WHERE relname = 't'")
            assert columns.fetchall() == [(1,)]
            writer.execute("REVOKE SELECT ON t FROM reader")
            with expect_error("42501"):
                holder.execute("TABLE t")


def test_lock_keeps_only_the_definitions_that_it_names(source):
    with source.connect() as writer:
        writer.execute(
            """CREATE TABLE named AS SELECT 1 AS id; CREATE TABLE other AS TABLE named;
            CREATE VIEW named_view AS TABLE named"""
        )
        with source.connect_after(writer) as holder:
            holder.execute("SET fenceline.keep_snapshot = on")
            holder.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY")
            holder.execute("LOCK named_view IN ACCESS SHARE MODE")
            writer.execute("ALTER TABLE named ADD added int; ALTER TABLE other ADD added int")
            with source.connect_after(writer) as reader:
                reader.execute("SELECT added FROM other")
            for sql in ("TABLE other", "SELECT added FROM other", "COPY other TO STDOUT"):
                with expect_error("40001"), holder.transaction():
                    holder.execute(sql)
            for sql in ("TABLE named", "TABLE named_view"):
                assert holder.execute(sql).fetchall() == [(1,)]


def test_documented_copy_of_roles_keeps_a_name_with_keywords(start_cluster, postgres):
    source = start_cluster(replicas=0)
    names = ["a GRANTED BY b", 'c" GRANTED BY "']
    group, member = (Identifier(name).as_string() for name in names)
    with source.connect() as writer:
        writer.execute(f"CREATE ROLE {group}; CREATE ROLE {member} IN ROLE {group}")
    command = read_blocks("migration.md", "Out of Fenceline", "sh")[0].partition("\nPGOPTIONS")[0]
    environment = os.environ | {"FENCELINE": source.primary_dsn, "POSTGRES": postgres.dsn}
    environment["PATH"] = f"{REFERENCE_BIN_DIRECTORY}:{environment['PATH']}"
    subprocess.run(["bash", "-c", command], env=environment, check=True)
    with postgres.connect() as target:
        query = "SELECT pg_has_role(%s::name, %s::name, 'MEMBER')"
        assert target.execute(query, names[::-1]).fetchone() == (True,)
        target.execute(f"DROP ROLE {group}, {member}")
