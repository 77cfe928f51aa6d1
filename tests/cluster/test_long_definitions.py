"""The number of clauses in a DDL statement does not let it occupy a server."""

import pytest
from support.statements import expect_error


def test_table_has_a_limit_of_indexes(cluster):
    constraints = ", ".join(f"CONSTRAINT key_{index} UNIQUE (id)" for index in range(1000))
    with cluster.connect() as connection:
        connection.execute(f"CREATE TABLE keyed (id int, {constraints})")
        for sql in ("CREATE INDEX ON keyed (id)", "ALTER TABLE keyed ADD UNIQUE (id)"):
            with expect_error("54000"):
                connection.execute(sql)


def test_truncate_changes_a_repeated_table_once(cluster):
    partitions = ", ".join(f"ADD PARTITION p{id} FOR VALUES IN ({id})" for id in range(2000))
    with cluster.connect() as connection:
        connection.execute(
            f"""CREATE TABLE lines (id serial) PARTITION BY LIST (id);
            ALTER TABLE lines {partitions};
            INSERT INTO lines DEFAULT VALUES"""
        )
        connection.execute(
            f"TRUNCATE {', '.join(['lines', 'public.lines'] * 500)} RESTART IDENTITY"
        )
        connection.execute("INSERT INTO lines DEFAULT VALUES")
        assert connection.execute("TABLE lines").fetchall() == [(1,)]


@pytest.mark.parametrize(
    ("method", "bounds"), [("LIST", "IN ({})"), ("RANGE", "FROM (MINVALUE) TO ({})")]
)
def test_value_of_a_bound_has_a_size_limit(cluster, method, bounds):
    with cluster.connect() as connection, connection.transaction(force_rollback=True):
        connection.execute(f"CREATE TABLE codes (code text) PARTITION BY {method} (code)")
        sql = f"CREATE TABLE codes_1 PARTITION OF codes FOR VALUES {bounds}"
        with expect_error("54000"), connection.transaction():
            connection.execute(sql.format("repeat('a', 8193)"))
        connection.execute(sql.format("repeat('a', 8000)"))


@pytest.mark.uninstrumented
def test_bounds_of_a_table_have_a_size_limit(cluster):
    def add_partition(number):
        values = ", ".join(f"'{number}-{index:08000}'" for index in range(1000))
        connection.execute(f"ALTER TABLE codes ADD PARTITION p{number} FOR VALUES IN ({values})")

    with cluster.connect() as connection, connection.transaction(force_rollback=True):
        connection.execute("CREATE TABLE codes (code text) PARTITION BY LIST (code)")
        for number in range(4):
            add_partition(number)
        with expect_error("54000"):
            add_partition(4)


@pytest.mark.uninstrumented("creates 64 MiB of bounds")
@pytest.mark.parametrize("ending", ["", "; SAVEPOINT kept; DROP TABLE t{0}"])
def test_uncommitted_bounds_count_towards_the_budget(start_cluster, ending):
    values = ", ".join(f"repeat('a', 8000) || {index}" for index in range(500))
    creation = f"""CREATE TABLE t{{0}} (code text) PARTITION BY LIST (code);
        ALTER TABLE t{{0}} ADD PARTITION codes FOR VALUES IN ({values})"""
    with start_cluster("--query-memory=64MiB", replicas=0).connect() as connection:
        with expect_error("53200"), connection.transaction():
            for index in range(17):
                connection.execute((creation + ending).format(index))
        assert index > 3
        with connection.transaction(force_rollback=True):
            for index in range(17):
                connection.execute(f"{creation}; DROP TABLE t{{0}}".format(index))


@pytest.mark.uninstrumented("creates 64 MiB of definitions")
def test_uncommitted_domains_count_towards_the_budget(start_cluster):
    checks = " ".join(f"CHECK (VALUE <> '{index}{'x' * 60000}')" for index in range(10))
    with start_cluster("--query-memory=64MiB", replicas=0).connect() as connection:
        with expect_error("53200"), connection.transaction():
            for index in range(112):
                connection.execute(f"CREATE DOMAIN wide_{index} AS text {checks}")
        # Each takes 1.2 MB with its serialized form.
        assert 10 < index < 56


@pytest.mark.uninstrumented("creates 100 MiB of bounds")
def test_versions_that_a_transaction_keeps_count_towards_the_budget(start_cluster):
    values = ", ".join(f"repeat('a', 8000) || {index}" for index in range(500))
    with start_cluster("--query-memory=64MiB", replicas=0).connect() as connection:
        for index in range(26):
            connection.execute(
                f"""CREATE TABLE t{index} (code text) PARTITION BY LIST (code);
                ALTER TABLE t{index} ADD PARTITION codes FOR VALUES IN ('b', {values})"""
            )
        with expect_error("53200"), connection.transaction():
            for index in range(26):
                connection.execute(f"INSERT INTO t{index} VALUES ('b')")
        assert index > 8
