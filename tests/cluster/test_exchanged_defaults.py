"""An exchange keeps the values that ADD COLUMN gave to the rows of each table."""


def test_exchange_keeps_the_sign_of_a_zero_default(cluster):
    with cluster.connect() as connection:
        connection.execute("""
            CREATE TABLE target (id integer PRIMARY KEY) PARTITION BY RANGE (id);
            ALTER TABLE target ADD PARTITION p FOR VALUES FROM (0) TO (10);
            CREATE TABLE staging (id integer PRIMARY KEY);
            INSERT INTO target VALUES (1);
            INSERT INTO staging VALUES (2);
            ALTER TABLE target ADD COLUMN value float8 DEFAULT '0';
            ALTER TABLE staging ADD COLUMN value float8 DEFAULT '-0'
        """)
        connection.execute("ALTER TABLE target EXCHANGE PARTITION p WITH TABLE staging")
        assert connection.execute("SELECT id, value::text FROM target").fetchall() == [(2, "-0")]
        assert connection.execute("SELECT id, value::text FROM staging").fetchall() == [(1, "0")]
