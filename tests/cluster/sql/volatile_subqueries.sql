-- A correlated subquery runs for each outer row, also if its parameters repeat.
SELECT count(DISTINCT (SELECT gen_random_uuid() WHERE l.account_id > 0)) FROM lines l;
SELECT count(DISTINCT r) FROM lines l, LATERAL (SELECT random() AS r WHERE l.quantity IS NULL) t;
SELECT count(DISTINCT r), count(*) FROM lines l LEFT JOIN LATERAL (SELECT random() AS r FROM accounts WHERE id = l.account_id) t ON true;
SELECT count(DISTINCT r) FROM lines l, LATERAL (VALUES (random() + l.account_id), (random())) t (r);
SELECT count(DISTINCT r) FROM lines l, LATERAL (SELECT random() + l.account_id UNION ALL SELECT random() - l.account_id) t (r);
SELECT count(DISTINCT (SELECT id FROM accounts WHERE parent_id = t.k ORDER BY random() LIMIT 1)) FROM (SELECT n % 2 + 1 AS k FROM generate_series(1, 5000) n) t;
SELECT count(*), count(DISTINCT a.id), bool_and(a.parent_id = t.k) FROM (SELECT n % 2 + 1 AS k FROM generate_series(1, 5000) n) t, LATERAL (SELECT * FROM accounts WHERE parent_id = t.k ORDER BY random() LIMIT 2) a;
SELECT count(DISTINCT (SELECT string_agg(chr(65 + (random() * 25)::int), '') FROM generate_series(1, 20) WHERE l.account_id = l.account_id)) FROM lines l;
SELECT count(DISTINCT (SELECT sum(random()) + l.account_id FROM accounts)) FROM lines l;
SELECT count(DISTINCT ARRAY(SELECT random() FROM generate_series(1, l.account_id))) FROM lines l;
SELECT count(DISTINCT (SELECT e FROM unnest(t.a) e ORDER BY random() LIMIT 1)) FROM (SELECT ARRAY[1, 2, 3 + n % 1] AS a FROM generate_series(1, 500) n) t;
SELECT count(*) BETWEEN 4500 AND 5500 FROM (SELECT n % 2 + 1 AS k FROM generate_series(1, 10000) n) t WHERE EXISTS (SELECT FROM accounts WHERE id = t.k AND random() < 0.5);
SELECT count(*) BETWEEN 2000 AND 3000 FROM (SELECT n % 2 + 1 AS k FROM generate_series(1, 10000) n) t WHERE k NOT IN (SELECT id FROM accounts WHERE id <= t.k AND random() < 0.75);
SELECT count(DISTINCT (SELECT count(*) FROM accounts a JOIN accounts b ON a.id = b.id AND random() < 0.5 WHERE a.id <= t.k)) FROM (SELECT n % 1 + 2 AS k FROM generate_series(1, 500) n) t;
SELECT count(DISTINCT (SELECT max((SELECT random() WHERE a.id > 0)) FROM accounts a WHERE a.id <= l.account_id)) FROM lines l;
SELECT count(DISTINCT u.r), count(DISTINCT t.r) FROM lines l, LATERAL (SELECT random() AS r, l.account_id AS k) t, LATERAL (SELECT random() + t.k AS r) u;
SELECT count(DISTINCT r) FROM lines l, LATERAL (SELECT u.r FROM accounts a, LATERAL (SELECT random() + a.id + l.account_id AS r) u WHERE a.id <= l.account_id) t;
SELECT count(DISTINCT r) FROM (SELECT (SELECT random() + account_id) AS r FROM lines GROUP BY account_id, quantity) t;
SELECT id, (SELECT count(*) FROM lines WHERE account_id = a.parent_id AND paid_at < clock_timestamp() + interval '100 years') FROM accounts a;
SELECT a.id, t.* FROM accounts a, LATERAL (SELECT count(*), max(id) FROM lines WHERE account_id = a.parent_id AND random() < 2) t;
SELECT count(DISTINCT id) FROM (SELECT n % 1 + 1 AS k FROM generate_series(1, 500) n) t, LATERAL (SELECT id, row_number() OVER (ORDER BY random()) AS i FROM accounts WHERE parent_id = t.k) a WHERE i = 1;
-- An uncorrelated subquery within it runs once.
SELECT count(DISTINCT (SELECT (SELECT random()) WHERE l.account_id > 0)) FROM lines l;
SELECT count(DISTINCT (SELECT r FROM unnest(ARRAY[random()]) r WHERE l.account_id > 0)) FROM lines l;
-- Functions in FROM.
SELECT count(DISTINCT c) FROM (SELECT count(*) AS c FROM (SELECT n, n % 1 + 3 AS k FROM generate_series(1, 500) n) t, generate_series(0, floor(random() * k)::int) GROUP BY n) u;
SELECT count(DISTINCT c) FROM (SELECT count(*) AS c FROM (SELECT n, n % 1 + 3 AS k FROM generate_series(1, 500) n) t, generate_series(1, 6, 1 + floor(random() * k)::int) GROUP BY n) u;
SELECT bool_and(n IS NOT DISTINCT FROM i) FROM lines, generate_series(1, (random() * account_id)::int) WITH ORDINALITY t (n, i);
SELECT count(DISTINCT r) FROM lines, unnest(ARRAY[random(), account_id + random()]) r;
SELECT count(DISTINCT r) FROM (SELECT ARRAY[n % 1]::float8[] AS a FROM generate_series(1, 500) n) t, unnest(a || random()) r;
-- A random walk.
WITH RECURSIVE walk (n, node) AS (SELECT 0, 1 FROM generate_series(1, 300) UNION ALL SELECT n + 1, (SELECT id FROM accounts WHERE id <> node AND id < 4 ORDER BY random() LIMIT 1) FROM walk WHERE n < 3) SELECT n, count(*), count(DISTINCT node) FROM walk GROUP BY n;
SELECT count(DISTINCT r) FROM lines l, LATERAL (WITH RECURSIVE s (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < l.account_id) SELECT random() AS r FROM s) t;
SELECT count(DISTINCT r) FROM lines l, LATERAL (WITH RECURSIVE s (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < 3) SELECT random() + l.account_id AS r FROM s) t;
WITH w AS (SELECT id, random() AS x FROM accounts) SELECT count(DISTINCT x), count(DISTINCT r) FROM lines l, LATERAL (SELECT x, random() AS r FROM w WHERE id = l.account_id) t;
BEGIN;
UPDATE accounts a SET token = (SELECT gen_random_uuid() FROM accounts WHERE id = a.parent_id);
SELECT count(DISTINCT token) FROM accounts;
UPDATE lines l SET (note, score) = (SELECT gen_random_uuid()::text, random() FROM accounts WHERE id = l.account_id);
SELECT count(DISTINCT note), count(DISTINCT score) FROM lines;
ROLLBACK;
-- An uncorrelated input runs once, also if the generated SQL puts it into a correlated subquery.
SELECT count(DISTINCT r) FROM lines l LEFT JOIN (SELECT id, gen_random_uuid() AS r FROM accounts) a ON a.id = l.account_id AND l.id IN (SELECT id FROM lines WHERE id > 10);
SELECT count(DISTINCT r) FROM lines l LEFT JOIN (SELECT id, gen_random_uuid() AS r FROM accounts) a ON a.id = l.account_id AND a.id = (SELECT l.account_id + a.id * 0) AND clock_timestamp() > '2000-01-01';
SELECT count(DISTINCT (SELECT r FROM md5(random()::text) r WHERE l.account_id > 0)) FROM lines l;
SELECT count(DISTINCT (0.5, id) < (SELECT random(), 1)), count(DISTINCT (0, id - id) IN (SELECT floor(random() * 2), 0)) FROM lines;
-- A volatile join condition runs for each pair of rows, also if it reads no column.
SELECT count(x) BETWEEN 4500 AND 5500 FROM generate_series(1, 10000) LEFT JOIN LATERAL (SELECT 1 AS x) s ON random() < 0.5;
