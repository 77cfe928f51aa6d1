"""The number of clauses in a DDL statement does not let it occupy a server."""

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
