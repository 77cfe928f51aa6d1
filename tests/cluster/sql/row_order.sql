-- An aggregate, ARRAY, DISTINCT ON and LIMIT read a sorted subquery in order, also in parallel.
CREATE TABLE events (id integer PRIMARY KEY, account_id integer, priority integer, note text)
INSERT INTO events SELECT n, n % 500, n::bigint * 7919 % 1000003, 'e' || n FROM generate_series(1, 300000) n
SELECT md5(string_agg(note, ',')) FROM (SELECT note FROM events ORDER BY priority) e
SELECT md5(array_agg(id)::text) FROM (SELECT id, priority FROM events ORDER BY 2 DESC) e
SELECT md5(json_agg(e)::text) FROM (SELECT id, note FROM events ORDER BY priority DESC) e
SELECT md5(json_object_agg(note, id)::text) FROM (SELECT * FROM (SELECT * FROM events ORDER BY priority) e WHERE id % 3 > 0) f
WITH e AS (SELECT * FROM events ORDER BY priority) SELECT account_id, md5(string_agg(note, ',')) FROM e GROUP BY account_id
WITH e AS MATERIALIZED (SELECT id FROM events ORDER BY priority) SELECT md5(array_agg(id)::text), (SELECT count(*) FROM e) FROM e
SELECT md5(string_agg(note, ',')) FROM (SELECT note FROM events UNION SELECT 'x' ORDER BY 1 DESC) e
SELECT md5(ARRAY(SELECT id FROM (SELECT id FROM events ORDER BY priority) e)::text)
SELECT DISTINCT ON (account_id) account_id, id FROM (SELECT * FROM events ORDER BY account_id, priority DESC) e
SELECT a.id, md5((SELECT json_agg(e) FROM (SELECT id FROM events WHERE account_id = a.id ORDER BY priority DESC) e)::text) FROM accounts a
SELECT a.id, md5(ARRAY(SELECT * FROM (SELECT id FROM events WHERE account_id = a.id ORDER BY priority) e)::text) FROM accounts a
SELECT a.id, l.* FROM accounts a LEFT JOIN LATERAL (SELECT string_agg(note, ',') FROM (SELECT note FROM events WHERE account_id = a.id ORDER BY priority LIMIT 5 OFFSET 1) e) l ON true
SELECT a.id, (SELECT id FROM (SELECT id FROM events WHERE account_id = a.id ORDER BY priority) e WHERE id % 7 = 0 LIMIT 1) FROM accounts a
SELECT e.id, (SELECT name FROM accounts WHERE id = e.account_id) FROM (SELECT * FROM events ORDER BY priority DESC LIMIT 5000) e LIMIT 7
-- So does a window without ORDER BY.
SELECT sum(id * n) FROM (SELECT id, row_number() OVER (PARTITION BY account_id) AS n FROM (SELECT * FROM events ORDER BY account_id, priority) e) w
SELECT a.id, w.* FROM accounts a, LATERAL (SELECT id, row_number() OVER (), lag(id) OVER (), last_value(id) OVER (), sum(id) OVER (ROWS 2 PRECEDING), count(*) OVER (), rank() OVER () FROM (SELECT id FROM events WHERE account_id = a.id ORDER BY priority) e) w WHERE a.id < 4
SELECT md5(json_agg(w)::text) FROM (SELECT id, count(*) OVER () FROM (SELECT id FROM events ORDER BY priority) e) w
SELECT id, element, row_number() OVER (PARTITION BY id), array_agg(element) OVER (PARTITION BY id) FROM accounts, unnest(ARRAY[id, 30, 10]) element
-- The sort key may be hidden, NULL, a computed numeric, an aggregate or a window function.
SELECT array_agg(id) FROM (SELECT id FROM accounts ORDER BY credit DESC NULLS LAST, id) a
SELECT array_agg(id), json_agg(a) FROM (SELECT id, credit / 7 AS share FROM accounts ORDER BY share NULLS FIRST, id DESC) a
SELECT array_agg(share) FROM (SELECT DISTINCT credit / 7 AS share FROM accounts ORDER BY 1 DESC) a
SELECT string_agg(region, ',') FILTER (WHERE region <> 'East') FROM (SELECT region FROM accounts GROUP BY region ORDER BY sum(credit), region) a
SELECT array_agg(id) FROM (SELECT id FROM accounts ORDER BY row_number() OVER (ORDER BY name)) a
SELECT array_agg(id) FROM (SELECT id FROM accounts a ORDER BY (SELECT count(*) FROM lines WHERE account_id = a.id), id DESC) a
SELECT array_agg(DISTINCT parent_id), array_agg(id ORDER BY id) FROM (SELECT * FROM accounts ORDER BY name) a
SELECT array_agg(1) FROM (SELECT FROM accounts ORDER BY name) a
SELECT * FROM (SELECT id FROM accounts ORDER BY name) a(key) LEFT JOIN LATERAL (SELECT amount FROM lines WHERE account_id = key ORDER BY id LIMIT 1) l ON key > 2
-- The elements of a correlated set-returning function keep their order.
SELECT id, array_agg(element) FROM accounts, unnest(ARRAY[id, 30, 10, 20]) element GROUP BY id
SELECT array_agg(element) FROM accounts, unnest(ARRAY[id, 30, 10]) element
SELECT array_agg(a.id) FROM accounts a LEFT JOIN LATERAL (SELECT amount FROM lines WHERE account_id = a.id ORDER BY amount LIMIT 1) l ON true
SELECT id, string_agg(upper(letter), '') FROM accounts CROSS JOIN LATERAL string_to_table(name, NULL) letter GROUP BY id
SELECT id, array_agg(n) FROM accounts, generate_series(id, id + 3) n GROUP BY id
SELECT id, array_agg(n) FROM accounts, generate_series(0, CASE WHEN id % 2 = 0 THEN 9 ELSE -9 END, CASE WHEN id % 2 = 0 THEN 2 ELSE -2 END) n GROUP BY id
SELECT id, array_agg(x || y), array_agg(n) FROM accounts, unnest(ARRAY[name, 'b', 'a'], ARRAY['z', region]) WITH ORDINALITY u(x, y, n) GROUP BY id
SELECT id, ARRAY(SELECT x FROM unnest(ARRAY[3, 2, id, 1]) x WHERE x NOT IN (SELECT id * 2 FROM accounts)) FROM accounts
SELECT count(*) FROM events WHERE id <> (SELECT x FROM unnest(ARRAY[NULL, id, 4, 1]) x WHERE x IS NOT NULL LIMIT 1)
DROP TABLE events
-- With ON CONFLICT, RETURNING follows the order of the proposed rows.
CREATE TABLE tags (id integer PRIMARY KEY, label text)
INSERT INTO tags SELECT n, 'stored' FROM generate_series(1, 60, 3) n
INSERT INTO tags SELECT n, 'first' FROM generate_series(1, 30) n ORDER BY md5(n::text) ON CONFLICT DO NOTHING RETURNING id
INSERT INTO tags SELECT n, 'second' FROM generate_series(20, 70) n ORDER BY md5(n::text) ON CONFLICT (id) DO UPDATE SET label = excluded.label RETURNING *, old.label
INSERT INTO tags SELECT * FROM (VALUES (90, 'a'), (5, 'b'), (80, 'c'), (7, 'd')) v ORDER BY 2 ON CONFLICT (id) DO UPDATE SET label = tags.label || excluded.label WHERE tags.id <> 5 RETURNING id, (SELECT name FROM accounts WHERE id = tags.id)
SELECT * FROM tags
DROP TABLE tags
