"""A schema that Fenceline and PostgreSQL both accept, for comparing what clients see."""

SCHEMA = """
    CREATE USER reader;
    CREATE SCHEMA archive;
    CREATE TABLE accounts (account_id bigint PRIMARY KEY, name varchar(40) NOT NULL,
                           is_active boolean DEFAULT true, opened_at timestamptz DEFAULT now());
    CREATE TABLE lines (line_no integer, account_id bigint, billed_on date,
                        amount numeric(18,4) NOT NULL DEFAULT 0, quantity smallint, rate real,
                        total double precision, note text, seen_at timestamp, token uuid,
                        payload bytea, PRIMARY KEY (account_id, line_no));
    CREATE INDEX lines_billed ON lines (billed_on, amount);
    CREATE TABLE archive."Old Lines" ("Line No" integer PRIMARY KEY, "order" text);
    CREATE INDEX "Old Order" ON archive."Old Lines" ("order");
    CREATE TABLE archive.accounts (name text);
    GRANT SELECT, INSERT ON accounts TO reader"""


def create_schema(cluster, postgres):
    """Returns the DSNs of Fenceline and PostgreSQL, whose user and database have the same names."""
    with cluster.connect() as connection:
        connection.execute(SCHEMA)
        user, database = connection.info.user, connection.info.dbname
    with postgres.connect() as connection:
        connection.execute(f"CREATE USER {user} SUPERUSER CREATEROLE")
        connection.execute(f"CREATE DATABASE {database} OWNER {user}")
    with postgres.connect(user=user, dbname=database) as connection:
        connection.execute(SCHEMA)
    return cluster.get_dsn(), f"{postgres.dsn} user={user} dbname={database}"
