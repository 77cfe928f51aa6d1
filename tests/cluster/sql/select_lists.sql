-- A star of an outer query.
SELECT id FROM accounts a WHERE EXISTS (SELECT a.* FROM lines WHERE account_id = a.id AND quantity = 6);
SELECT t.* FROM accounts a, LATERAL (SELECT a.*) t;
SELECT t.* FROM accounts a, LATERAL (SELECT a.*, count(*) FROM lines WHERE account_id = a.id) t;
SELECT t.* FROM (SELECT id FROM accounts) a, LATERAL (SELECT a.*, quantity, count(*) FROM lines WHERE account_id = a.id GROUP BY 1, 2) t;
SELECT t.* FROM (SELECT id FROM accounts) a, LATERAL (SELECT DISTINCT a.*, quantity FROM lines WHERE account_id = a.id ORDER BY 1, 2 LIMIT 2) t;
SELECT t.* FROM accounts b LEFT JOIN (SELECT id, name FROM accounts) a ON a.id = b.parent_id, LATERAL (SELECT * FROM (SELECT a.*) inner_query) t;
SELECT (SELECT a.* FROM (SELECT 5 AS five) a), (SELECT (SELECT a.*)) FROM (SELECT id FROM accounts) a;
SELECT (SELECT a.*), count(*) FROM (SELECT parent_id FROM accounts) a GROUP BY parent_id;
SELECT (SELECT a.*), count(*) FROM (SELECT parent_id FROM accounts) a;
SELECT a.id, l.id FROM (SELECT id FROM accounts) a LEFT JOIN lines l ON l.id IN (SELECT a.* WHERE l.quantity > 2);
SELECT (SELECT missing.*) FROM accounts a;
SELECT (SELECT *) FROM accounts a;
SELECT * FROM accounts a, (SELECT a.*) t;
-- The name of a subquery's column.
SELECT (SELECT * FROM (SELECT max(id) AS newest FROM accounts) t), (SELECT t.* FROM (VALUES (1)) t), (SELECT * FROM generate_series(1, 1));
SELECT (SELECT * FROM (SELECT 1 AS one) t)::text, (SELECT (SELECT * FROM (SELECT 2 AS two) t)), (SELECT * FROM (SELECT ARRAY[3] AS items) t)[1];
SELECT (SELECT * FROM (SELECT 1 AS one) t UNION SELECT 1), (WITH w(two) AS (SELECT 2) TABLE w), CASE WHEN false THEN 1 ELSE (SELECT * FROM (SELECT 3 AS three) t) END;
SELECT negated FROM (SELECT (SELECT * FROM (SELECT -a.id AS negated) t) FROM accounts a ORDER BY negated LIMIT 3) t;
-- A set-returning function expands the sorted rows.
SELECT id, unnest(ARRAY[1, 2, 3, 4, 5]) FROM lines ORDER BY id LIMIT 7;
SELECT id, unnest(ARRAY[5, 1, 4, 2, 3]) FROM lines ORDER BY id DESC LIMIT 9 OFFSET 3;
SELECT id, generate_series(40, 1, -1) FROM lines ORDER BY -id;
SELECT id, generate_series(1, id % 4), unnest(ARRAY['b', 'a']) FROM accounts ORDER BY name;
SELECT region, count(*), generate_series(count(*), 0, -1) FROM accounts GROUP BY region ORDER BY region LIMIT 10;
SELECT id, rank() OVER (ORDER BY name), regexp_split_to_table(name, '') FROM accounts ORDER BY 2 LIMIT 20;
SELECT quantity, unnest(ARRAY[3, 1, 2]) FROM lines ORDER BY quantity LIMIT 50;
SELECT id, unnest(ARRAY[3, 1, 2]) AS element FROM accounts ORDER BY element, id LIMIT 15;
SELECT DISTINCT region, unnest(ARRAY[3, 1, 3]) FROM accounts ORDER BY 1, 2;
SELECT id, unnest(CASE WHEN id % 3 = 0 THEN ARRAY[2, 1] WHEN id % 3 = 1 THEN ARRAY[]::int[] END) FROM accounts ORDER BY id;
SELECT a.id, t.* FROM accounts a, LATERAL (SELECT id, unnest(ARRAY[5, 1, 4, 2, 3]) FROM lines WHERE account_id = a.id ORDER BY id LIMIT 7) t;
SELECT ARRAY(SELECT unnest(ARRAY[id, 0, -id]) FROM accounts ORDER BY name);
SELECT generate_series(5, 1, -1) ORDER BY now() LIMIT 3;
CREATE TABLE elements (id bigint, element integer);
INSERT INTO elements SELECT id, unnest(ARRAY[5, 1, 4, 2, 3]) FROM lines ORDER BY id LIMIT 7 RETURNING *;
UPDATE elements e SET element = t.element + 1 FROM (SELECT 1 AS one) o, LATERAL (SELECT o.*, 5 AS element) t WHERE e.id = t.one RETURNING e.*;
DELETE FROM elements e WHERE EXISTS (SELECT e.* FROM accounts WHERE id = e.element + 7) RETURNING *;
DROP TABLE elements;
SELECT DISTINCT ON (region) region, NULL FROM accounts UNION ALL SELECT 'x', 1;
