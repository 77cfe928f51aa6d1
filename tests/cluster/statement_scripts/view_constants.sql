CREATE SCHEMA stored; SET search_path = stored
CREATE TYPE state AS ENUM ('open'); CREATE DOMAIN "It's" AS int NOT NULL; CREATE TABLE t AS SELECT 1 AS id; CREATE TABLE u AS SELECT 1 AS id
CREATE VIEW v1 AS SELECT 'state'::regtype::text, (regtype 'state[]')::text AS a, CAST('"It''s"' AS regtype)::text AS b, 'int4'::regtype::text AS c
CREATE VIEW v2 AS SELECT pg_relation_size('t') > 0 AS a, pg_catalog.pg_total_relation_size(('stored.t')) > 0 AS b FROM (u JOIN u x ON pg_table_size('t') > 0) j
CREATE TABLE w (a text DEFAULT 'state'::regtype::text, b text CHECK (b <> 'state'::regtype::text))
CREATE VIEW v3 AS SELECT 'missing'::regtype::text
CREATE VIEW v3 AS SELECT pg_relation_size('missing')
SELECT * FROM v1, v2
ALTER TYPE state RENAME TO status; ALTER DOMAIN "It's" RENAME TO amount; ALTER TABLE t RENAME TO "T's"
CREATE TYPE state AS ENUM (); CREATE TABLE t (id int)
SELECT * FROM v1, v2
INSERT INTO w DEFAULT VALUES RETURNING a
INSERT INTO w (b) VALUES ('status')
SET search_path = public; SELECT 1
SELECT * FROM stored.v1, stored.v2
SET search_path = stored; DROP TYPE state; DROP TABLE t
DROP TYPE status
DROP TABLE "T's"
ALTER TABLE "T's" ADD note text; ALTER TABLE "T's" DROP id
DROP TYPE status CASCADE; DROP TABLE "T's" CASCADE
INSERT INTO w DEFAULT VALUES RETURNING a
SELECT count(*) FROM pg_views WHERE schemaname = 'stored'
DROP SCHEMA stored CASCADE
