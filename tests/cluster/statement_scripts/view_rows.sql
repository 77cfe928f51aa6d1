CREATE SCHEMA stored; SET search_path = stored
CREATE TABLE t (id int PRIMARY KEY, note text, amount int, code text); INSERT INTO t VALUES (1, 'a', 5, 'x'); CREATE TABLE u AS SELECT 1 AS id
CREATE VIEW v1 AS SELECT to_json(t)::text AS document FROM t
CREATE VIEW v2 AS SELECT x.code, to_jsonb(x.*) AS document FROM t x (key, memo) GROUP BY key
CREATE VIEW v3 AS SELECT u.id, jsonb_agg(t) AS documents FROM u LEFT JOIN t ON t.id = u.id GROUP BY u.id
CREATE VIEW v4 AS SELECT j.key FROM (t JOIN u ON to_jsonb(t) ->> 'amount' = '5') j (key)
ALTER TABLE t DROP note
SELECT * FROM v1, v2, v3, v4
ALTER TABLE t DROP code
ALTER TABLE t ALTER amount TYPE text
SELECT * FROM v1, v2, v3, v4
ALTER TABLE t RENAME amount TO total
SELECT * FROM v1, v2, v3
ALTER TABLE t DROP total CASCADE
SELECT * FROM v1, v2, v3
ALTER TABLE t DROP code CASCADE
SELECT * FROM v1, v3
DROP TABLE t
DROP SCHEMA stored CASCADE
