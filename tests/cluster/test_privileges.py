"""Users, passwords, ownership and privileges."""

import psycopg
import pytest
from support.statements import copy_in, copy_out, expect_error


def test_grants_apply_on_a_replica_and_to_cached_plans(cluster):
    with cluster.connect() as admin:
        admin.execute(
            """CREATE TABLE invoices (id int PRIMARY KEY); CREATE TABLE private (id int);
            CREATE USER reader PASSWORD 'reader secret'; GRANT SELECT ON invoices TO reader"""
        )
        cluster.connect_after(admin).close()
        with cluster.connect("replica-1", user="reader", password="reader secret") as reader:
            reader.execute(
                "SET fenceline.read_consistency = latest; SET fenceline.replay_timeout = '1min'"
            )
            query = "SELECT * FROM invoices WHERE id = 1"
            assert reader.execute(query, prepare=True).fetchall() == []
            with expect_error("42501"):
                reader.execute("SELECT * FROM invoices WHERE id IN (SELECT id FROM private)")
            with expect_error("42501"):
                copy_out(reader, "COPY private TO STDOUT")
            with expect_error("42P01"):
                reader.execute("SELECT * FROM fenceline.system_definition")
            with expect_error("2BP01"):
                admin.execute("DROP USER reader")
            admin.execute("REVOKE ALL ON ALL TABLES IN SCHEMA public FROM reader")
            with expect_error("42501"):
                reader.execute(query, prepare=True)


def test_only_an_owner_or_a_superuser_changes_definitions(cluster):
    with cluster.connect() as admin:
        admin.execute(
            """CREATE USER job PASSWORD 'job secret'; CREATE SCHEMA work;
            GRANT CREATE ON SCHEMA work TO job;
            CREATE TABLE guarded (id int); CREATE INDEX guarded_id ON guarded (id);
            GRANT UPDATE ON guarded TO job"""
        )
        with cluster.connect(user="job", password="job secret") as job:
            job.execute(
                """CREATE TABLE work.own (id int) PARTITION BY LIST (id);
                ALTER TABLE work.own ADD PARTITION p FOR VALUES IN (1)"""
            )
            for sql in [
                "ALTER TABLE work.own EXCHANGE PARTITION p WITH TABLE guarded",
                "ALTER TABLE work.own OWNER TO admin",
                "ALTER TABLE guarded ADD note text",
                "CREATE INDEX ON guarded (id)",
                "DROP INDEX guarded_id",
                "DROP TABLE guarded",
                "TRUNCATE guarded",
                "DELETE FROM guarded",
                "UPDATE guarded SET id = 1 RETURNING id",
                "UPDATE guarded SET id = 1 RETURNING old.id",
                "SELECT id FROM guarded FOR UPDATE",
                "MERGE INTO guarded USING (SELECT) ON id = 1 WHEN MATCHED THEN UPDATE SET id = 2",
                "MERGE INTO guarded USING work.own ON true WHEN MATCHED THEN DELETE",
                "GRANT ALL ON guarded TO job",
                "CREATE TABLE public.own (id int)",
                "CREATE TABLE fenceline.own (id int)",
                "CREATE TABLE work.copied (LIKE guarded)",
                "DROP SCHEMA work CASCADE",
                "CREATE USER second",
                "ALTER USER job SUPERUSER",
                "ALTER USER admin PASSWORD 'x'",
            ]:
                with expect_error("42501"):
                    job.execute(sql)
            with expect_error("42501"):
                copy_in(job, "COPY guarded FROM STDIN", "1\n")
            admin.execute("ALTER TABLE guarded OWNER TO job")
            job.execute("ALTER TABLE work.own EXCHANGE PARTITION p WITH TABLE guarded")


def test_password_changes_apply_and_appear_in_no_message_or_log(cluster):
    def can_connect(password):
        try:
            cluster.connect(user="rotated", password=password).close()
        except psycopg.OperationalError:
            return False
        return True

    with cluster.connect() as admin:
        admin.execute("CREATE ROLE rotated PASSWORD 'first secret'")
        assert not can_connect("first secret")
        admin.execute("ALTER ROLE rotated LOGIN")
        with cluster.connect(user="rotated", password="first secret") as user:
            user.execute("ALTER USER CURRENT_USER PASSWORD 'second secret'")
        assert (can_connect("first secret"), can_connect("second secret")) == (False, True)
        for sql in [
            "ALTER USER rotated 'third secret'",
            "ALTER USER rotated PASSWORD 'third secret",
        ]:
            with pytest.raises(psycopg.errors.SyntaxError) as raised:
                admin.execute(sql)
            assert "secret" not in raised.value.diag.message_primary
        admin.execute("DROP USER rotated")
        assert not can_connect("second secret")
    for path in cluster.directory.glob("*/output.log"):
        assert " secret" not in path.read_text()
