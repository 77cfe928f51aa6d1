-- Aggregates, ARRAY and LIMIT read the inputs of UNION ALL, and the rows of VALUES, in the order in which they are written.
SELECT array_agg(id) FROM ((SELECT id FROM accounts ORDER BY id DESC) UNION ALL (SELECT id + 100 FROM accounts ORDER BY name, id)) t;
SELECT string_agg(line, ',') FROM (SELECT 'header' UNION ALL VALUES ('b'), ('a') UNION ALL (SELECT name FROM accounts ORDER BY credit, id) UNION ALL SELECT 'footer') t (line);
SELECT ARRAY(SELECT generate_series(9, 1, -1) UNION ALL ((SELECT credit FROM accounts ORDER BY id DESC LIMIT 3) UNION ALL SELECT NULL));
(SELECT id FROM accounts ORDER BY id DESC) UNION ALL (SELECT -id FROM accounts ORDER BY id) LIMIT 3 OFFSET 1;
WITH w AS (SELECT -1 AS id UNION ALL (SELECT id FROM accounts ORDER BY id DESC)) SELECT id, row_number() OVER () FROM w;
SELECT id, (SELECT 7 FROM accounts WHERE id = a.id + 1 UNION ALL SELECT -a.id LIMIT 1) FROM accounts a;
SELECT ARRAY(SELECT a.id UNION ALL SELECT 7 UNION ALL SELECT a.id + 1) FROM accounts a;
SELECT array_agg(x) FROM (SELECT id FROM accounts ORDER BY id) a, LATERAL (VALUES (a.id), (7), (a.id + 1)) t (x);
SELECT array_agg(x) FROM (SELECT id FROM accounts ORDER BY id) a, LATERAL (SELECT -a.id UNION ALL SELECT a.id) t (x);
SELECT id, (VALUES (a.id), (7), (-a.id) LIMIT 1 OFFSET 2), ARRAY(VALUES (a.name), ('x'), (a.region)) FROM accounts a;
SELECT t.* FROM accounts a, LATERAL (VALUES (a.name, 1.5), (a.name, a.credit)) t;
SELECT * FROM ((SELECT name, credit FROM accounts ORDER BY id) UNION ALL SELECT name, credit FROM accounts) t;
SELECT count(*) FROM ((SELECT FROM accounts ORDER BY id) UNION ALL SELECT) t;
SELECT * FROM ((SELECT id FROM accounts ORDER BY id) UNION ALL SELECT 1, 2) t;
SELECT * FROM ((SELECT id FROM accounts ORDER BY id) UNION ALL SELECT '5') t;
SELECT string_agg(id::text, ','), string_agg(id::text, ',' ORDER BY id) FILTER (WHERE id > 1) FROM (SELECT id FROM lines WHERE id < 9 ORDER BY id DESC) sorted;
