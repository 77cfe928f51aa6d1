CREATE SCHEMA outputs; SET search_path = outputs
CREATE DOMAIN d AS numeric(6,2) DEFAULT 7 CHECK (VALUE > 0); CREATE TABLE t (id int PRIMARY KEY, n d); INSERT INTO t VALUES (1, 2)
CREATE VIEW v AS SELECT n, n::numeric(6,2) AS plain, count(*) FROM t JOIN (SELECT 1 AS id) s USING (id) GROUP BY t.id
CREATE TABLE copied AS WITH w AS (TABLE v) SELECT * FROM (TABLE w) s
SELECT attname::text, format_type(atttypid, atttypmod), atthasdef FROM pg_attribute WHERE attrelid IN ('v'::regclass, 'copied'::regclass) AND attnum > 0 ORDER BY 1
INSERT INTO copied VALUES (0, 1)
INSERT INTO copied (plain) VALUES (0) RETURNING *
ALTER TABLE t ALTER n TYPE numeric(6,2)
ALTER DOMAIN d RENAME TO renamed; ALTER TABLE t ADD later int
TABLE v
DROP DOMAIN renamed CASCADE
TABLE v
DROP SCHEMA outputs CASCADE
