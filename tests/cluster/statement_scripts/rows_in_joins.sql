CREATE SCHEMA stored; SET search_path = stored
CREATE TABLE t (id int PRIMARY KEY, note text, amount int); CREATE TABLE u (id int, code text); INSERT INTO t VALUES (1, 'a', 5); INSERT INTO u VALUES (1, 'x'), (2, 'y')
CREATE VIEW v1 AS SELECT d FROM (t JOIN LATERAL (SELECT to_jsonb(t) d) l ON true) j
CREATE VIEW v2 AS SELECT j.key, j.document FROM (t JOIN LATERAL (SELECT to_jsonb(t.*) d) l ON true) AS j (key, memo, total, document)
CREATE VIEW v3 AS SELECT to_jsonb(j) AS document FROM (u JOIN LATERAL (SELECT to_jsonb(u) d) l ON true) j WHERE id = 1
CREATE VIEW v4 AS SELECT k.z, k.key FROM ((t JOIN LATERAL (SELECT to_jsonb(t) d) l ON true) j (a, b, c, z) FULL JOIN u x (a) USING (a)) k (key) WHERE key = 1
CREATE VIEW v5 AS SELECT j.w FROM (SELECT 1 AS one) o, (ONLY t JOIN LATERAL (SELECT to_jsonb(t) || jsonb_build_object('one', one) d) l ON true) j (x, y, z, w)
CREATE VIEW v6 AS SELECT count(*) AS row_count FROM (t JOIN u ON to_jsonb(t) ? 'added') "J" (a)
CREATE VIEW v7 AS SELECT (SELECT e FROM (t CROSS JOIN to_jsonb(t) d) j (a, b, c, e) WHERE a = u.id) AS document FROM u WHERE id = 1
CREATE VIEW v8 AS SELECT j.z FROM (u LEFT JOIN t ON t.id = u.id CROSS JOIN LATERAL (SELECT to_jsonb(t) z) l) j ORDER BY code
CREATE TABLE p (key int PRIMARY KEY, name text); INSERT INTO p VALUES (1, 'ada'); CREATE VIEW v9 AS SELECT j.name, count(*) FROM (p JOIN u ON key <= id) j GROUP BY j.key
SELECT j.b, count(*) FROM (p JOIN u ON key <= id) j (a, b) GROUP BY a
SELECT j.code FROM (p JOIN u ON key <= id) j GROUP BY key
SELECT p.name FROM (p JOIN u ON key <= id) j
SELECT * FROM v1, v2, v3, v4, v5, v6, v7
ALTER TABLE t ADD added int DEFAULT 7; ALTER TABLE u ADD added int DEFAULT 8; ALTER TABLE p ADD added int
SELECT * FROM v8, v9 ORDER BY z
SELECT * FROM v1, v2, v3, v4, v5, v6, v7
ALTER TABLE t DROP note; ALTER TABLE t ALTER amount TYPE text; ALTER TABLE t RENAME id TO number
SELECT * FROM v1, v2, v3, v4, v5, v6, v7
ALTER TABLE u DROP id
CREATE VIEW outer_rows AS SELECT u.id, to_jsonb(t) AS document FROM u LEFT JOIN t ON t.number = u.id
CREATE VIEW outer_groups AS SELECT u.id, jsonb_agg(t) AS documents, count(t) FROM t FULL JOIN u ON t.number = u.id GROUP BY u.id
CREATE TABLE k (id int PRIMARY KEY); CREATE VIEW grouped AS SELECT to_jsonb(k) FROM k GROUP BY id
ALTER TABLE k DROP CONSTRAINT k_pkey
ALTER TABLE t DROP CONSTRAINT t_pkey; ALTER TABLE t ALTER number DROP NOT NULL; INSERT INTO t VALUES (NULL, NULL, NULL)
SELECT * FROM outer_rows ORDER BY id
SELECT * FROM outer_rows WHERE id = 2
SELECT * FROM outer_groups ORDER BY id
SELECT u.id, (SELECT to_jsonb(t) FROM (SELECT 1) o LEFT JOIN t ON number IS NOT DISTINCT FROM nullif(u.id, 1)), (SELECT to_jsonb(x)) FROM u LEFT JOIN t x ON x.number = u.id ORDER BY 1
SELECT to_jsonb(t) FROM u LEFT JOIN t ON true GROUP BY t.number, t.amount, t.added
DROP SCHEMA stored CASCADE
