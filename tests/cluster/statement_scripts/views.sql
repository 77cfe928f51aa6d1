CREATE SCHEMA shown; CREATE SCHEMA earlier; SET search_path = shown
CREATE TABLE t (id int PRIMARY KEY, name varchar(8), total numeric(8,2), spare int); CREATE TABLE u (id int PRIMARY KEY, t_id int, note text)
INSERT INTO t VALUES (1, 'a', 1.5), (2, 'b', 2.5), (3, NULL, -1); INSERT INTO u VALUES (1, 2, 'x'), (4, 3, 'y')
CREATE VIEW positive AS SELECT id, name, total * 2 AS doubled, 'text' AS constant FROM t WHERE total > 0
CREATE VIEW positive AS SELECT 1
CREATE VIEW everything AS TABLE u
CREATE VIEW joined (a, b) AS SELECT*FROM"u"JOIN positive p USING (id)
CREATE VIEW natural_join AS SELECT note FROM u NATURAL JOIN t
CREATE VIEW grouped AS SELECT t.id, name, count(note) FROM t LEFT JOIN u AS x (k) ON t_id = t.id GROUP BY t.id
CREATE VIEW correlated AS WITH c AS (SELECT u.* FROM u) SELECT id FROM t WHERE EXISTS (SELECT * FROM c, u WHERE c.t_id = t.id AND name = 'b')
CREATE VIEW constants AS VALUES (1, 'a') UNION ALL SELECT 2, relname FROM pg_class WHERE relname = 'positive'
CREATE VIEW earlier.activity AS SELECT pid FROM pg_stat_get_activity(NULL)
SELECT count(*) FROM earlier.activity WHERE pid = pg_backend_pid()
CREATE VIEW repeated AS SELECT id, id FROM t
CREATE VIEW surplus (a, b) AS SELECT 1
CREATE VIEW absent AS SELECT * FROM absent
CREATE VIEW parameter AS SELECT $1::int
CREATE VIEW change AS DELETE FROM t RETURNING id
SELECT * FROM positive ORDER BY id
SELECT * FROM positive WHERE id = 3
SELECT u.id, p.* FROM u LEFT JOIN positive p ON p.id = t_id WHERE u.id = 4
SELECT * FROM constants ORDER BY 1
SELECT * FROM joined, natural_join, correlated, grouped ORDER BY grouped.id
WITH t AS (SELECT 9 AS id) SELECT count(*) FROM positive
SET TIME ZONE 'Asia/Tokyo'; CREATE VIEW deadline AS SELECT timestamptz '2026-01-01 00:00' AS at; SET TIME ZONE 'UTC'
SELECT at::text FROM deadline
CREATE TABLE earlier.t (id int); SET search_path = earlier, shown
SELECT count(*) FROM positive
SET search_path = shown; PREPARE stored AS SELECT * FROM everything ORDER BY id
ALTER TABLE u ADD name text DEFAULT 'new', ADD total int; ALTER TABLE t ADD note text, DROP spare
EXECUTE stored
SELECT * FROM joined, natural_join, correlated, grouped ORDER BY grouped.id
ALTER TABLE u RENAME id TO former_id; ALTER TABLE u RENAME t_id TO id; ALTER TABLE t RENAME TO swapped; ALTER TABLE u RENAME TO t; ALTER TABLE swapped RENAME TO u
EXECUTE stored
ALTER VIEW positive RENAME name TO label; ALTER VIEW positive RENAME TO credited
SELECT * FROM joined, natural_join, correlated, grouped ORDER BY grouped.id
SELECT label FROM credited WHERE id = 2
DROP TABLE u
DROP VIEW credited
DROP TABLE credited
DROP VIEW u
DROP VIEW IF EXISTS absent
ALTER TABLE u DROP total
ALTER TABLE u DROP CONSTRAINT t_pkey
ALTER TABLE credited ADD extra int
ALTER VIEW u RENAME TO other
CREATE INDEX ON credited (id)
TRUNCATE credited
COPY credited TO STDOUT
CREATE OR REPLACE VIEW credited AS SELECT id FROM u
CREATE OR REPLACE VIEW everything AS SELECT 1::bigint AS id, 1 AS t_id, '' AS note
CREATE OR REPLACE VIEW u AS SELECT 1
CREATE OR REPLACE VIEW everything AS SELECT 7 AS id, 1 AS t_id, '' AS note
EXECUTE stored
BEGIN; CREATE OR REPLACE VIEW everything AS SELECT *, 1 AS extra FROM everything
SELECT * FROM everything
ROLLBACK; DEALLOCATE stored
COMMENT ON VIEW credited IS 'Credits'; COMMENT ON COLUMN credited.label IS 'Label'
COMMENT ON TABLE credited IS 'Credits'
SELECT relkind, obj_description(oid, 'pg_class'), col_description(oid, 2) FROM pg_class WHERE oid = 'credited'::regclass
SELECT attname, format_type(atttypid, atttypmod), attnotnull FROM pg_attribute WHERE attrelid = 'credited'::regclass ORDER BY attnum
CREATE TABLE copied (key) AS SELECT id, label, constant FROM credited
CREATE TABLE IF NOT EXISTS copied AS SELECT 1, 'a', 'b'
CREATE TABLE copied AS SELECT 1
CREATE TABLE unfilled AS TABLE u WITH NO DATA
CREATE TABLE literals AS (VALUES (1, NULL), (2, 'b')) WITH DATA
CREATE TABLE limited AS WITH c AS (TABLE u) SELECT id FROM c ORDER BY id DESC LIMIT 1
CREATE TABLE failed AS SELECT 1 / (id - 3) AS ratio FROM u
CREATE TABLE failed (a, b) AS SELECT 1
CREATE TABLE failed AS SELECT id, id FROM u
SELECT *, (SELECT count(*) FROM unfilled), to_regclass('failed')::text FROM copied, literals, limited ORDER BY key, column1
SELECT attname, format_type(atttypid, atttypmod), attnotnull FROM pg_attribute WHERE attrelid = 'unfilled'::regclass AND attnum > 0 ORDER BY attnum
ALTER TABLE u DROP total CASCADE
SELECT viewname FROM pg_views WHERE schemaname = 'shown' ORDER BY 1
ALTER TABLE u DROP CONSTRAINT t_pkey CASCADE; CREATE VIEW earlier.outside AS TABLE correlated
DROP VIEW correlated, earlier.outside
CREATE VIEW earlier.outside AS TABLE deadline; DROP TABLE t CASCADE
SELECT table_name::text FROM information_schema.views WHERE table_schema IN ('shown', 'earlier') ORDER BY 1
DROP SCHEMA shown CASCADE
SELECT * FROM earlier.outside
DROP SCHEMA earlier CASCADE
