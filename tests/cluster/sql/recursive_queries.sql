-- A subquery that reads an array, within a correlated recursive query.
SELECT root.id, tree.* FROM accounts root, LATERAL (WITH RECURSIVE walk(id, path) AS (SELECT root.id, ARRAY[root.id] UNION ALL SELECT a.id, path || ARRAY[a.id] FROM walk JOIN accounts a ON a.parent_id = walk.id WHERE NOT EXISTS (SELECT 1 FROM unnest(path) u(visited) WHERE visited = a.id)) SELECT * FROM walk) tree;
SELECT root.id, tree.* FROM accounts root, LATERAL (WITH RECURSIVE walk(id, path) AS (SELECT root.id, ARRAY[root.id] UNION ALL SELECT a.id, path || ARRAY[a.id] FROM walk JOIN accounts a ON a.parent_id = walk.id WHERE (SELECT count(*) FROM unnest(path) u(visited) WHERE visited + a.id > 10) < 2) SELECT * FROM walk) tree;
SELECT root.id, tree.* FROM accounts root, LATERAL (WITH RECURSIVE walk(id, path) AS (SELECT root.id, ARRAY[root.id] UNION ALL SELECT a.id, path || ARRAY[a.id] FROM walk JOIN accounts a ON a.parent_id = walk.id WHERE a.id % 4 NOT IN (SELECT unnest(path))) SELECT * FROM walk) tree;
SELECT root.id, tree.* FROM accounts root, LATERAL (WITH RECURSIVE walk(id, path) AS (SELECT root.id, ARRAY[root.id] UNION ALL SELECT a.id, path || ARRAY[a.id] FROM walk JOIN accounts a ON a.parent_id = walk.id WHERE (SELECT visited + a.id FROM unnest(path) u(visited) ORDER BY 1 DESC LIMIT 1) % 3 > 0) SELECT * FROM walk) tree;
SELECT root.id, tree.* FROM accounts root, LATERAL (WITH RECURSIVE walk(id, path) AS (SELECT root.id, ARRAY[root.id] UNION ALL SELECT a.id, path || ARRAY[a.id] FROM walk JOIN accounts a ON a.parent_id = walk.id, LATERAL (SELECT sum(visited) + a.id AS total FROM unnest(path) u(visited)) s WHERE total % 3 > 0) SELECT * FROM walk) tree;
SELECT root.id, (WITH RECURSIVE walk(id, path) AS (SELECT root.id, ARRAY[root.id] UNION ALL SELECT a.id, path || ARRAY[a.id] FROM walk JOIN accounts a ON a.parent_id = walk.id WHERE NOT EXISTS (SELECT 1 FROM unnest(path) u(visited) WHERE visited * 4 = a.id)) SELECT sum(id) FROM walk) FROM accounts root;
SELECT id, (WITH RECURSIVE walk(step, base, value) AS (SELECT 0, a.parent_id, a.id UNION ALL SELECT step + 1, (SELECT w.base + items[1]), value FROM (SELECT walk.*, ARRAY[value] items FROM walk WHERE step < 1) w) SELECT base FROM walk WHERE step = 1) FROM accounts a;
SELECT id, (WITH RECURSIVE walk(step, total) AS (SELECT 1, 0 UNION ALL SELECT step + 1, total + (SELECT items[step]) FROM walk WHERE step < 3) SELECT max(total) FROM walk) FROM (SELECT id, ARRAY[id % 2, parent_id] items FROM accounts) a;
CREATE TABLE tree_sizes (id integer PRIMARY KEY, size bigint);
INSERT INTO tree_sizes SELECT root.id, (WITH RECURSIVE walk(id, path) AS (SELECT root.id, ARRAY[root.id] UNION ALL SELECT a.id, path || ARRAY[a.id] FROM walk JOIN accounts a ON a.parent_id = walk.id WHERE NOT EXISTS (SELECT 1 FROM unnest(path) u(visited) WHERE visited * 4 = a.id)) SELECT count(*) FROM walk) FROM accounts root RETURNING *;
UPDATE tree_sizes root SET size = (WITH RECURSIVE walk(id, path) AS (SELECT root.id, ARRAY[root.id] UNION ALL SELECT a.id, path || ARRAY[a.id] FROM walk JOIN accounts a ON a.parent_id = walk.id WHERE NOT EXISTS (SELECT 1 FROM unnest(path) u(visited) WHERE visited * 3 = a.id)) SELECT count(*) FROM walk) RETURNING *;
-- An item of WITH RECURSIVE can refer to a later one, which hides a table of that name.
WITH RECURSIVE ids AS (SELECT id FROM lines), lines AS (SELECT 99 id) SELECT id FROM ids;
WITH ids AS (SELECT id FROM lines), lines AS (SELECT 99 id) SELECT id FROM ids;
WITH RECURSIVE ids AS (SELECT id FROM public.lines), lines AS (SELECT max(id) FROM ids) SELECT * FROM lines;
WITH RECURSIVE a AS (SELECT n + 1 AS n FROM c), b AS (SELECT 1 n), c AS (SELECT n * 5 AS n FROM b) SELECT * FROM a, b, c;
WITH RECURSIVE total AS (SELECT sum(n) FROM series), series(n) AS (SELECT n FROM seed UNION ALL SELECT n + 1 FROM series WHERE n < (TABLE bound)), seed(n) AS (VALUES (2)), bound AS (SELECT 5) TABLE total;
WITH RECURSIVE a AS (SELECT sum(id) FILTER (WHERE id IN (TABLE lines)) FROM accounts), lines AS (SELECT 3) TABLE a;
WITH RECURSIVE a AS (SELECT id FROM accounts ORDER BY id LIMIT (SELECT count(*) FROM lines)), lines AS (SELECT 3) TABLE a;
WITH RECURSIVE a AS (SELECT x.id FROM accounts x JOIN accounts y ON x.id = y.id + (SELECT count(*) FROM lines)), lines AS (SELECT 3) TABLE a;
WITH RECURSIVE a AS (SELECT sum(id) OVER w FROM accounts WINDOW w AS (ORDER BY id ROWS (SELECT count(*) FROM lines) PRECEDING)), lines AS (SELECT 3) TABLE a;
WITH RECURSIVE a AS (SELECT * FROM generate_series(1, (SELECT count(*) FROM lines))), lines AS (SELECT 3) TABLE a;
WITH RECURSIVE a AS (WITH b AS (SELECT 1 n) TABLE b), b AS (SELECT n + 1 FROM a) TABLE b;
WITH RECURSIVE a AS (WITH b AS (SELECT n + 1 FROM b) TABLE b), b AS (SELECT 1 n) TABLE a;
SELECT id, (WITH RECURSIVE a AS (SELECT max(id) FROM lines), lines AS (SELECT x.id * 2 AS id) TABLE a) AS doubled FROM accounts x;
WITH RECURSIVE ids AS (SELECT id FROM accounts), accounts AS (SELECT 2 id) DELETE FROM tree_sizes WHERE id IN (TABLE ids) RETURNING id;
WITH RECURSIVE ids AS (SELECT id FROM accounts), accounts AS (SELECT 2 id) INSERT INTO tree_sizes SELECT id, 0 FROM ids RETURNING id;
WITH RECURSIVE a AS (TABLE lines), lines AS (TABLE a) TABLE a;
WITH RECURSIVE a AS (SELECT 1), a AS (SELECT 2) TABLE a;
DROP TABLE tree_sizes;
-- The recursive query reads no outer column, but the subquery around it does.
SELECT a.id, (SELECT count(coalesce(t.n, a.id)) FROM (WITH RECURSIVE r (n, level, path) AS (SELECT g, 0, ARRAY[g] FROM generate_series(1, 5) g UNION ALL SELECT n + 1, level + 1, path || ARRAY[n * 2] FROM r WHERE level < 3 AND NOT EXISTS (SELECT FROM unnest(r.path) u (v) WHERE u.v = r.n + 1)) SELECT n FROM r) t) FROM accounts a
-- A reference in ORDER BY, LIMIT or OFFSET makes a query recursive, and so is an error.
WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT 2 ORDER BY (SELECT max(n) FROM r)) TABLE r;
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT 2 LIMIT (SELECT max(n) FROM r)) TABLE r;
WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT 2 OFFSET (SELECT count(*) FROM r, r s)) TABLE r;
WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT r.n FROM r, r s LIMIT 1) TABLE r;
WITH RECURSIVE r (n) AS (SELECT 1 ORDER BY (SELECT max(n) FROM r)) TABLE r;
WITH RECURSIVE r (n) AS (SELECT 1 EXCEPT SELECT 2 LIMIT (SELECT max(n) FROM r)) TABLE r;
WITH RECURSIVE r (n) AS (WITH w AS (TABLE r) SELECT 1 UNION SELECT 2) TABLE r;
-- LIMIT and EXISTS end an unbounded recursion at the last row that they need.
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r) SELECT EXISTS (SELECT FROM r WHERE n = 12);
WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT n + 1 FROM r) SELECT id FROM accounts WHERE NOT EXISTS (SELECT FROM r WHERE n = 1);
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r) SELECT EXISTS (SELECT FROM r WHERE n = 12), EXISTS (SELECT FROM r WHERE n = 13);
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r) SELECT n FROM r WHERE n IN (3, 5, 8) LIMIT 2 OFFSET 1;
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r) SELECT (SELECT n FROM r WHERE n * 2 = 24 LIMIT 1);
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r) SELECT n, lead(n) OVER () FROM (SELECT n FROM r WHERE n < 4 LIMIT 3) t WHERE n > 1;
-- A recursive term must process the rows of each iteration by themselves.
WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT (SELECT max(n) FROM r)) TABLE r;
WITH RECURSIVE r (n) AS (SELECT 1 UNION (SELECT 2 LIMIT (SELECT max(n) FROM r))) TABLE r;
WITH RECURSIVE r (n) AS (SELECT 1 UNION (SELECT 2 ORDER BY (SELECT max(n) FROM r))) TABLE r;
WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT max(n) FROM r) TABLE r;
WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT id FROM accounts LEFT JOIN r ON n = id) TABLE r;
WITH RECURSIVE r (n) AS (SELECT 1 UNION (SELECT 2 EXCEPT TABLE r)) TABLE r;
WITH RECURSIVE r (n) AS (SELECT 1 UNION (WITH w AS (TABLE r) SELECT 2)) TABLE r;
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL (WITH w AS (TABLE r) SELECT a.n + b.n FROM w a, w b WHERE a.n < 9)) TABLE r;
WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT id FROM r LEFT JOIN accounts ON n = parent_id) TABLE r;
WITH RECURSIVE r (n) AS (SELECT 1 UNION (SELECT id FROM accounts INTERSECT SELECT n + 1 FROM r EXCEPT SELECT 5)) TABLE r;
WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT max(n) FROM (TABLE r) t) TABLE r;
