"""Random statements on tables with foreign keys, and queries that count violated constraints."""

from psycopg.errors import ForeignKeyViolation, LockNotAvailable, ObjectInUse, UniqueViolation

KEY_COUNT = 12
# More rows than a statement locks by key.
BULK_COUNT = 2100
ITEM_KEY = "FOREIGN KEY (region, order_id) REFERENCES orders ON DELETE CASCADE ON UPDATE CASCADE"
SCHEMA = f"""CREATE TABLE customers (id int PRIMARY KEY, email int UNIQUE, note int,
        referrer int REFERENCES customers ON DELETE SET NULL);
    CREATE TABLE orders (region int, id int, customer int REFERENCES customers DEFERRABLE, code int,
        PRIMARY KEY (region, id), UNIQUE (code, region)) PARTITION BY LIST (region);
    CREATE TABLE orders_0 PARTITION OF orders FOR VALUES IN (0);
    CREATE TABLE orders_1 PARTITION OF orders FOR VALUES IN (1);
    CREATE TABLE items (id bigserial PRIMARY KEY, region int, order_id int,
        CONSTRAINT item_key {ITEM_KEY});
    CREATE INDEX ON items (order_id);
    CREATE TABLE messages (email int REFERENCES customers (email) ON UPDATE CASCADE
        ON DELETE CASCADE)"""
#: The last two are those of NOWAIT, and of DDL while checks are deferred.
EXPECTED_ERRORS = (ForeignKeyViolation, UniqueViolation, LockNotAvailable, ObjectInUse)
VIOLATION_QUERIES = [
    """SELECT count(*) FROM orders
        WHERE customer NOT IN (SELECT id FROM customers) AND customer >= 0""",
    """SELECT count(*) FROM customers
        WHERE referrer NOT IN (SELECT id FROM customers) AND referrer >= 0""",
    """SELECT count(*) FROM items i
        WHERE NOT EXISTS (SELECT FROM orders o WHERE (o.region, o.id) = (i.region, order_id))""",
    """SELECT count(*) FROM messages m
        WHERE NOT EXISTS (SELECT FROM customers c WHERE c.email = m.email)""",
    "SELECT 2 * count(*) - count(DISTINCT id) - count(DISTINCT email) FROM customers",
    """SELECT 2 * count(*) - count(DISTINCT 2 * id + region) - count(DISTINCT 2 * code + region)
        FROM orders""",
    "SELECT count(*) - count(DISTINCT id) FROM items",
    *(
        f"""SELECT (SELECT count(*) FROM {table} WHERE {column} IN (1, 2, 3, 150))
            - (SELECT count(*) FROM {table} WHERE {column}::text IN ('1', '2', '3', '150'))"""
        for table, column in (("items", "order_id"), ("orders", "code"), ("orders", "customer"))
    ),
]


def generate_row_change(generator):
    key, other, value = (generator.randrange(KEY_COUNT) for _ in range(3))
    region = generator.randrange(2)
    order = f"region = {region} AND id = {key}"
    lock = generator.choice(["UPDATE", "NO KEY UPDATE", "SHARE", "KEY SHARE", "UPDATE NOWAIT"])
    insertions = [
        f"INSERT INTO customers VALUES ({key}, {value}) ON CONFLICT DO NOTHING",
        f"INSERT INTO customers VALUES ({key}, {value}, 0, {other})",
        f"INSERT INTO orders VALUES ({region}, {key}, {other}, {value})",
        f"""INSERT INTO orders VALUES ({region}, {key}, {other}, {value})
            ON CONFLICT (code, region) DO UPDATE SET customer = {other}""",
        f"INSERT INTO items (region, order_id) VALUES ({region}, {key})",
        f"INSERT INTO messages VALUES ({value})",
    ]
    others = [
        f"DELETE FROM customers WHERE id = {key}",
        f"DELETE FROM orders WHERE customer = {key}",
        f"DELETE FROM orders_{region} WHERE id = {key}",
        f"DELETE FROM items WHERE order_id = {key}",
        f"UPDATE customers SET {generator.choice(['id', 'email', 'note', 'referrer'])} = {value} "
        f"WHERE id = {key}",
        f"UPDATE orders SET {generator.choice(['id', 'customer', 'code'])} = {value} WHERE {order}",
        f"UPDATE orders SET region = 1 - region WHERE {order}",
        f"UPDATE items SET order_id = {other} WHERE order_id = {key}",
        f"""MERGE INTO orders USING (SELECT 1) s ON {order} WHEN MATCHED THEN DELETE
            WHEN NOT MATCHED THEN INSERT VALUES ({region}, {key}, {other}, {value})""",
        f"SELECT * FROM customers WHERE id = {key} FOR {lock}",
        f"SET CONSTRAINTS ALL {generator.choice(['DEFERRED', 'IMMEDIATE'])}",
    ]
    return generator.choice(2 * insertions + others)


def generate_large_change(generator, past):
    """Returns a script that locks partitions or tables. `past` is an AS OF clause."""
    key, region = generator.randrange(KEY_COUNT), generator.randrange(2)
    table = generator.choice(["customers", "orders", "items", "messages"])
    series = f"generate_series(100, {99 + BULK_COUNT}) n"
    scripts = [
        f"INSERT INTO customers SELECT n, n FROM {series} ON CONFLICT DO NOTHING",
        f"INSERT INTO orders SELECT {region}, n, n, n FROM {series}",
        f"INSERT INTO orders SELECT {region}, n, {key}, n - 100 + {KEY_COUNT - 1} FROM {series}",
        "INSERT INTO items (region, order_id) SELECT region, id FROM orders",
        f"DELETE FROM customers WHERE id >= 100 OR id = {key}",
        f"DELETE FROM orders WHERE id >= 100 OR id = {key}",
        f"ALTER TABLE orders TRUNCATE PARTITION orders_{region}",
        f"TRUNCATE {table} CASCADE",
        f"RESTORE TABLE {table} {past}",
        f"RESTORE TABLE orders PARTITION orders_{region} {past}",
        f"""CREATE TABLE new_orders (LIKE orders INCLUDING ALL);
            INSERT INTO new_orders SELECT * FROM orders_{region} WHERE id <> {key};
            ALTER TABLE orders EXCHANGE PARTITION orders_{region} WITH TABLE new_orders;
            DROP TABLE new_orders""",
        f"""ALTER TABLE orders DETACH PARTITION orders_{region};
            ALTER TABLE orders ATTACH PARTITION orders_{region} FOR VALUES IN ({region})""",
        f"""ALTER TABLE items DROP CONSTRAINT item_key;
            ALTER TABLE items ADD CONSTRAINT item_key {ITEM_KEY}""",
    ]
    return generator.choice(scripts)
