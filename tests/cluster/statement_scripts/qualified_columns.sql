CREATE SCHEMA live; CREATE SCHEMA archive; SET search_path = live
CREATE TABLE live.t (id int PRIMARY KEY CHECK (live.t.id > 0), n int); CREATE TABLE archive.t (id int PRIMARY KEY)
INSERT INTO live.t VALUES (1, 10), (2, 20), (3, 30); INSERT INTO archive.t VALUES (2)
SELECT id FROM t WHERE EXISTS (SELECT FROM archive.t WHERE archive.t.id = live.t.id)
SELECT (SELECT archive.t.id FROM t WHERE id = 1), (SELECT live.t.id FROM t WHERE id = 1) FROM archive.t WHERE id = 2
SELECT (SELECT live.t.id FROM t WHERE id = 1), (SELECT live.t.id FROM live.t t WHERE id = 1) FROM live.t WHERE id = 3
SELECT (SELECT live.t.n FROM archive.t), (SELECT to_json(live.t.*)::text FROM archive.t) FROM t WHERE id = 3
SELECT (SELECT archive.t.* FROM live.t LIMIT 1), (WITH t AS (SELECT 9 AS id) SELECT archive.t.id FROM t) FROM archive.t
SELECT pg_catalog.pg_tables.schemaname::text FROM pg_tables WHERE pg_catalog.pg_tables.schemaname = 'archive'
SELECT live.t.id FROM archive.t
DELETE FROM t WHERE archive.t.id = 2
SELECT live.pg_tables.tablename FROM pg_tables
SELECT live.other.id FROM live.t other
INSERT INTO t VALUES (1) ON CONFLICT (id) DO UPDATE SET n = live.t.n + 1 RETURNING live.t.n
DELETE FROM live.t WHERE EXISTS (SELECT FROM archive.t WHERE archive.t.id = live.t.id) RETURNING live.t.*
CREATE VIEW v AS SELECT live.t.id AS key, live.t.* FROM live.t WHERE live.t.id > 1; ALTER TABLE t RENAME TO renamed
SELECT live.v.key, live.v.n FROM v
DROP SCHEMA live, archive CASCADE
