CREATE SCHEMA stored; SET search_path = stored
CREATE TABLE a (id int PRIMARY KEY, memo text, name text); CREATE TABLE b (id int, total int); CREATE TABLE c (id int, code text)
INSERT INTO a VALUES (1, 'memo', 'ada'); INSERT INTO b VALUES (1, 500); INSERT INTO c VALUES (1, 'x'); CREATE VIEW b_view AS SELECT id FROM b
CREATE VIEW v1 AS SELECT j.who, j.amount FROM (ONLY a JOIN b USING (id)) AS j (key, note, who, amount)
CREATE VIEW v2 AS SELECT to_jsonb(j) AS document FROM (b JOIN c USING (id)) j
CREATE VIEW v3 AS SELECT "J".z FROM ((a x LEFT JOIN b ON b.id = x.id) JOIN (SELECT id AS other FROM c) s ON other = b.id) "J" (u, v, w, y, z)
CREATE VIEW v4 AS SELECT j.z, (SELECT jsonb_agg(k.*) FROM (b NATURAL JOIN c) AS k) AS documents FROM (b_view CROSS JOIN c) j (x, y, z)
CREATE VIEW v5 AS SELECT a.name, to_jsonb(c) AS document FROM (a JOIN c ON a.id = c.id) GROUP BY a.id, 2
CREATE TABLE d AS SELECT 1 AS "select"; CREATE VIEW v6 AS SELECT j.w FROM (a JOIN d ON d.select = a.id) j (t, u, v, w)
ALTER TABLE a ADD pin int DEFAULT 1234; ALTER TABLE b ADD secret int DEFAULT 99; ALTER TABLE c ADD secret int DEFAULT 98
CREATE OR REPLACE VIEW b_view AS SELECT id, total FROM b
SELECT * FROM v1, v2, v3, v4, v5, v6
ALTER TABLE a DROP memo; ALTER TABLE a RENAME name TO owner
SELECT * FROM v1, v2, v3, v4, v5, v6
DROP SCHEMA stored CASCADE
