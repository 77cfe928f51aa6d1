CREATE SCHEMA outputs; SET search_path = outputs
CREATE DOMAIN d AS numeric(6,2) DEFAULT 7 CHECK (VALUE > 0); CREATE TABLE t (id int PRIMARY KEY, n d); INSERT INTO t VALUES (1, 2)
CREATE VIEW v AS SELECT n, n::numeric(6,2) AS plain, count(*) FROM t JOIN (SELECT 1 AS id) s USING (id) GROUP BY t.id
CREATE TABLE copied AS WITH w AS (TABLE v) SELECT * FROM (TABLE w) s
SELECT attname::text, format_type(atttypid, atttypmod), atthasdef FROM pg_attribute WHERE attrelid IN ('v'::regclass, 'copied'::regclass) AND attnum > 0 ORDER BY 1
INSERT INTO copied VALUES (0, 1)
INSERT INTO copied (plain) VALUES (0) RETURNING *
CREATE VIEW computed AS SELECT 1::d AS a, n::d::numeric AS b, coalesce(n, 1::d) AS c, coalesce(n, 1) AS e, CASE WHEN id > 0 THEN n ELSE n END AS f, CASE WHEN id > 0 THEN n END AS g, (SELECT t.n) AS h, greatest(n, n) AS i, coalesce(n, n)::numeric(6,2) AS j, n + 0 AS k, (random() + 1)::d AS l, sum(n)::d AS m FROM t GROUP BY id
CREATE TABLE combined AS SELECT n AS same, n AS mixed, n AS untyped FROM t UNION SELECT 3::d, 3, NULL
CREATE TABLE listed AS VALUES (1::d, 1::d), (2::d, 2)
CREATE TABLE recursed AS WITH RECURSIVE r (n, depth) AS (SELECT n, 0 FROM t UNION ALL SELECT n, depth + 1 FROM r WHERE depth < 2) TABLE r
SELECT attrelid::regclass::text, attname::text, format_type(atttypid, NULL) FROM pg_attribute WHERE attrelid IN ('computed'::regclass, 'combined'::regclass, 'listed'::regclass, 'recursed'::regclass) AND attnum > 0 ORDER BY 1, 2
INSERT INTO combined VALUES (0)
CREATE TABLE bounded (n d) PARTITION BY RANGE (n)
CREATE TABLE bounded_1 PARTITION OF bounded FOR VALUES FROM (0) TO (5)
CREATE TABLE bounded_2 PARTITION OF bounded FOR VALUES FROM (5) TO (MAXVALUE); DROP TABLE bounded
CREATE TABLE generated (n int, g d GENERATED ALWAYS AS (n / 4.0) STORED); INSERT INTO generated VALUES (7)
ALTER TABLE generated ALTER g TYPE int
ALTER TABLE generated ALTER g TYPE d
TABLE generated
ALTER TABLE t ALTER n TYPE numeric(6,2)
ALTER DOMAIN d RENAME TO renamed; ALTER TABLE t ADD later int
TABLE v
DROP DOMAIN renamed CASCADE
TABLE v
DROP SCHEMA outputs CASCADE
