CREATE SCHEMA row_checks; SET search_path = row_checks; CREATE TYPE stage AS ENUM ('new', 'done'); CREATE DOMAIN code AS char(3) CHECK (VALUE <> 'x')
CREATE TABLE t (id serial PRIMARY KEY, "Amount" numeric(8,2) CHECK ("Amount"::text <> '1.50'), wide numeric(30,4) CHECK (wide > 0.0001), c code CHECK (c LIKE '___'), s stage CHECK (s > 'new'), a numeric(4,1)[] CHECK (a[1] < 2), n int CHECK (CASE WHEN n = 0 THEN true ELSE 10 / n > 1 END), v varchar(5) CHECK (v = '' OR v::int > 0), j jsonb CHECK (j ? 'k'), i interval CHECK (i <> '1 day'))
INSERT INTO t DEFAULT VALUES
INSERT INTO t VALUES (100, 1.51, 0.0002, 'a', 'done', '{1.94}', 0, '', '{"k": 1}', '25 hours')
INSERT INTO t ("Amount") VALUES (1.5)
INSERT INTO t (wide) VALUES (0.00014)
INSERT INTO t (c) VALUES ('x ')
INSERT INTO t (s) VALUES ('new')
INSERT INTO t (a) VALUES ('{1.95}')
INSERT INTO t (n) VALUES (10)
INSERT INTO t (v) VALUES ('a')
INSERT INTO t (j) VALUES ('{}')
INSERT INTO t (i) VALUES ('24 hours')
UPDATE t SET "Amount" = "Amount" - 0.01 WHERE id = 100
UPDATE t SET "Amount" = "Amount" - 0.01
CREATE TABLE simple (amount numeric(8,2) CHECK (amount > 1.49), c code, n int CHECK (n = 0 OR 10 / n > 1))
INSERT INTO simple VALUES (1.5, 'a', 0)
INSERT INTO simple VALUES (1.494, 'a', 0)
INSERT INTO simple VALUES (NULL, 'x', 0)
INSERT INTO simple VALUES (NULL, NULL, 6)
CREATE DOMAIN digits AS text CHECK (VALUE = '' OR VALUE::int > 0); CREATE TABLE guarded (id int PRIMARY KEY, n int CHECK (n = 0 OR 10 / n > 1), d digits, s text CHECK (s ~ '^[0-9]+$' AND s::int > 0))
INSERT INTO guarded VALUES (1, 0, '', '1'), (2, 1, '1', NULL), (3, NULL, NULL, '2')
INSERT INTO guarded VALUES (1, 0, '', '1'), (4, 0, '', '1') ON CONFLICT (id) DO UPDATE SET n = 0
INSERT INTO guarded VALUES (1, 10, '', '1') ON CONFLICT (id) DO NOTHING
INSERT INTO guarded VALUES (5, 0, '', 'x'), (6, 0, '', '1')
INSERT INTO guarded SELECT g, g % 3, repeat('1', g % 2), '1' FROM generate_series(10, 100000) g
ALTER TABLE guarded ADD CHECK (NOT (n <> 0 AND 10 / n < 0)), ADD CHECK (id > 0 AND (abs(n) = 0 OR 10 / n > 1))
SELECT d::text::digits FROM guarded WHERE id < 10 ORDER BY id
SELECT count(*) FROM guarded WHERE NOT (n = 0 OR 10 / n > 5)
CREATE TABLE closed (n int, CHECK (false))
INSERT INTO closed VALUES (1)
CREATE TABLE shifted (n smallint CHECK (n << 15 < 0)); INSERT INTO shifted VALUES (1)
ALTER TABLE shifted ALTER n TYPE int
DROP SCHEMA row_checks CASCADE
