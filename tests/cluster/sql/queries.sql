SELECT * FROM accounts ORDER BY region, credit DESC, id;
SELECT * FROM lines ORDER BY discount DESC NULLS LAST, note NULLS FIRST, id LIMIT 50 OFFSET 5;
SELECT ID, Name AS "Mixed Case", a.region Alias, id + 1, id::text, 'x'::varchar(3), '1'::int, (SELECT 1 AS one), CASE WHEN true THEN 1 END, CASE WHEN true THEN 1 ELSE id END, coalesce(id, 0), ARRAY[id], EXISTS (SELECT 1), true, NULL, 'text', trim(name), DATE '2026-01-01' FROM ACCOUNTS A;
SELECT 1 AS a, 2 AS a, 3 AS "A", 4 value, 5 at, 6 AS select;
SELECT "ID" FROM accounts;
SELECT id FROM missing;
SELECT id FROM accounts, lines;
SELECT missing.id FROM accounts;
SELECT accounts.id FROM accounts a;
SELECT 1 FROM accounts, accounts;
SELECT id AS x, x + 1 FROM accounts;
SELECT id AS x FROM accounts WHERE x = 1;
SELECT id FROM accounts WHERE name = 1;
SELECT id FROM accounts WHERE id = 'one';
SELECT id FROM accounts WHERE id;
SELECT CASE WHEN true THEN 1 ELSE name END FROM accounts;
SELECT id::uuid FROM accounts;
SELECT missing_function(1);
SELECT 1 +;
SELECT 1 < 2 < 3;
FROM accounts;
SELECT * EXCLUDE (id) FROM accounts;
SELECT id FROM accounts LIMIT -1;
SELECT id FROM accounts ORDER BY id OFFSET 10 ROWS FETCH FIRST ROW ONLY;
SELECT id FROM accounts ORDER BY -id LIMIT NULL;
SELECT a.id, l.id FROM accounts a JOIN lines l ON l.account_id = a.id AND l.amount > 1500;
SELECT a.id, l.id FROM accounts a FULL JOIN lines l ON l.account_id = a.id AND l.id < 20 WHERE coalesce(l.id, 0) < 25;
SELECT * FROM accounts a LEFT JOIN (SELECT account_id AS id, sum(amount) FROM lines WHERE id < 6 GROUP BY 1) t USING (id);
SELECT * FROM (SELECT id, name FROM accounts) a NATURAL FULL JOIN (SELECT id, note FROM lines WHERE id BETWEEN 10 AND 15) l;
SELECT c.id, p.name FROM accounts c RIGHT JOIN accounts p ON c.parent_id = p.id CROSS JOIN (VALUES (1), (2)) v;
SELECT j.* FROM (accounts JOIN lines USING (id)) AS j WHERE j.id < 3;
SELECT a.id, t.* FROM accounts a LEFT JOIN LATERAL (SELECT id, amount FROM lines WHERE account_id = a.id ORDER BY amount DESC, id LIMIT 2) t ON true;
SELECT a.id, n FROM accounts a, generate_series(1, a.parent_id) n;
SELECT id, (SELECT avg(amount) FROM lines WHERE account_id = a.id), ARRAY(SELECT id FROM lines WHERE account_id = a.id AND id < 40 ORDER BY id DESC) FROM accounts a;
SELECT id FROM lines l WHERE amount > (SELECT avg(amount) FROM lines WHERE account_id = l.account_id);
SELECT (SELECT id FROM accounts);
SELECT (SELECT id, name FROM accounts);
SELECT id, id IN (SELECT parent_id FROM accounts), id NOT IN (SELECT parent_id FROM accounts), credit > ALL (SELECT amount / 3 FROM lines WHERE id < 9), NOT EXISTS (SELECT FROM lines WHERE account_id = a.id AND id < 5), name LIKE ANY (SELECT 'b%') FROM accounts a;
SELECT id, (id, parent_id) IN ((3, 1), (1, 1)), (parent_id, id) > (2, 7), (parent_id, id) <= (2, 7), (id, parent_id) IN (SELECT account_id, quantity FROM lines), (region, credit) IS NOT NULL FROM accounts;
SELECT id, id = ANY (ARRAY[1, 2, NULL]), id <> ALL ('{1,2}'), parent_id = ANY ('{}'), id > ALL (ARRAY[parent_id, 3]), name ILIKE ANY (ARRAY['A%', '%x%']), credit = ANY (ARRAY[49.4, 1 / 3.0]), id = ANY (NULL::int[]), 2 = ANY (ARRAY[id, parent_id]) FROM accounts;
SELECT id, is_active IS TRUE, is_active IS NOT FALSE, is_active IS UNKNOWN, NOT is_active, is_active AND NULL, is_active OR id > 6, region IS DISTINCT FROM 'north', id BETWEEN SYMMETRIC 9 AND 3, id NOT IN (1, NULL), CASE region WHEN 'north' THEN 1 WHEN NULL THEN 2 END FROM accounts;
SELECT DISTINCT region, is_active FROM accounts ORDER BY 1, 2;
SELECT DISTINCT discount / 3 FROM lines ORDER BY discount / 3;
SELECT DISTINCT ON (account_id) account_id, id, amount FROM lines ORDER BY account_id, amount DESC, id;
SELECT DISTINCT ON (account_id) id FROM lines ORDER BY amount;
SELECT DISTINCT region FROM accounts ORDER BY id;
SELECT id, credit FROM accounts UNION ALL SELECT id, amount FROM lines WHERE id < 4 UNION ALL SELECT NULL, '1.5' ORDER BY 2, 1;
SELECT parent_id FROM accounts UNION SELECT quantity FROM lines EXCEPT SELECT 2 INTERSECT SELECT 2;
SELECT quantity FROM lines INTERSECT ALL SELECT parent_id FROM accounts;
(SELECT id FROM accounts ORDER BY id DESC LIMIT 2) UNION ALL (SELECT id FROM lines ORDER BY id LIMIT 2) ORDER BY id LIMIT 3;
SELECT 1 UNION SELECT 1, 2;
SELECT id FROM accounts UNION SELECT name FROM accounts;
VALUES (1, 'a', NULL), (2.5, NULL, DATE '2026-01-01') ORDER BY 1 DESC;
TABLE accounts;
WITH totals(account, amount) AS (SELECT account_id, sum(amount) FROM lines GROUP BY 1), best AS MATERIALIZED (SELECT max(amount) FROM totals) SELECT account, amount / max FROM totals, best;
WITH accounts AS (SELECT id FROM accounts WHERE id < 3) SELECT * FROM (WITH inner_query AS (SELECT * FROM accounts) SELECT * FROM inner_query) t;
WITH RECURSIVE tree AS (SELECT id, name::text AS path, 0 AS depth FROM accounts WHERE parent_id IS NULL UNION ALL SELECT a.id, path || '/' || a.name, depth + 1 FROM accounts a JOIN tree ON a.parent_id = tree.id) SELECT * FROM tree;
WITH RECURSIVE balance(month, amount) AS (VALUES (0, 1000.00) UNION ALL SELECT month + 1, amount * 1.01 - 50 FROM balance WHERE month < 24) SELECT * FROM balance;
WITH RECURSIVE cycle(n) AS (SELECT 1 UNION SELECT n % 5 + 1 FROM cycle) SELECT * FROM cycle;
SELECT * FROM generate_series(10, 1, -4) WITH ORDINALITY;
SELECT * FROM unnest(ARRAY[1, 2, 3], ARRAY['a', 'b']) WITH ORDINALITY AS t(number, letter);
SELECT generate_series(1, 3), unnest(ARRAY[1.5, 2]), * FROM generate_series(0.5, 1.2, 0.5);
SELECT * FROM generate_series(1, 3, 0);
SELECT (ARRAY[1, 2])[2], (ARRAY[1, 2])[-1], cardinality(ARRAY[1, NULL]), array_length('{}'::int[], 1), ARRAY[1] || 2, ARRAY['a'] || '{b}', array_to_string(ARRAY[1.5, NULL], ',', '-'), array_position(ARRAY['a', 'b'], 'b'), ARRAY[1, 2] @> ARRAY[2], ARRAY[1, 2] = ARRAY[1, 2], ARRAY['a b', NULL, ''];
SELECT id FROM accounts WHERE token = md5('3')::uuid OR token < '2fffffff-0000-0000-0000-000000000000';
WITH RECURSIVE numbers(n) AS (WITH seed AS (SELECT 1) SELECT * FROM seed UNION ALL SELECT n + 1 FROM numbers WHERE n < 3) SELECT * FROM numbers;
SELECT count(CASE floor(random() * 2) WHEN 0 THEN 'a' WHEN 1 THEN 'b' END), min(nullif(floor(random() * 2), 0)), min(greatest(round(random()::numeric), 0.5)), max(least(0.5, round(random()::numeric))) FROM lines;
SELECT rate * NULL, -NULL::numeric(4,1), (NULL::numeric(4,1)[])[1], NULL::int[]::text[], NULL::int[] || 1, array_remove(NULL::int[], 1), greatest(NULL::date, NULL), NULL::int + 1, md5(NULL), sha256(NULL), array_position(NULL::int[], 1), NULL LIKE 'a', NULL::int[] && ARRAY[1], 1.5 = ANY (NULL::numeric[]) FROM lines WHERE id = 1;
SELECT sum(NULL::numeric), avg(NULL::int), max(NULL), min(NULL::numeric(4,1)), string_agg(NULL, ','), array_agg(NULL::int), string_agg(name, NULL ORDER BY id), count(NULL), percentile_disc(NULL::float8) WITHIN GROUP (ORDER BY credit) FROM accounts;
SELECT id, lag(id, NULL) OVER (ORDER BY id), lag(id, -1) OVER (ORDER BY id), lead(credit, parent_id) OVER (ORDER BY id), sum(id) OVER (ORDER BY NULL::int) FROM accounts;
SELECT NOT (id = 3), count(*) FROM accounts GROUP BY id = 3;
SELECT (id > 2 AND id < 9), 'x', count(*) FROM accounts GROUP BY id > 2 AND id < 9, 2;
SELECT (SELECT max(id) FROM lines WHERE amount / 3 < a.credit / 2), count(*) FROM accounts a GROUP BY credit;
SELECT (SELECT count(*) FROM lines WHERE amount > t.third) FROM (SELECT credit / 3 AS third FROM accounts) t GROUP BY third;
SELECT a.id, l.id FROM accounts a FULL JOIN lines l ON a.credit / 2 = l.discount;
SELECT a.id, l.id FROM accounts a LEFT JOIN lines l ON l.account_id = a.id AND l.amount = (SELECT max(amount) FROM lines WHERE account_id = a.id);
SELECT a.id, t.x FROM accounts a LEFT JOIN (SELECT 1 AS id, 'x' AS x) t USING (id);
SELECT DISTINCT 'x', NULL FROM accounts ORDER BY 1;
SELECT id FROM accounts ORDER BY (SELECT sum(amount) FROM lines WHERE account_id = accounts.id), id;
SELECT count(*) FROM accounts ORDER BY sum(credit) / 3;
SELECT id FROM accounts ORDER BY id OFFSET 9;
SELECT CASE WHEN id > 1 THEN generate_series(1, 2) END FROM lines;
SELECT coalesce(generate_series(1, 2), 0);
-- Subqueries that are correlated through an inequality.
SELECT id, EXISTS (SELECT FROM lines b WHERE b.account_id = a.account_id AND b.discount <> a.discount) FROM lines a
SELECT id FROM lines a WHERE EXISTS (SELECT FROM lines b WHERE b.account_id = a.account_id AND b.discount IS DISTINCT FROM a.discount)
SELECT id FROM accounts a WHERE id > ANY (SELECT account_id FROM lines WHERE account_id >= a.parent_id + 2)
SELECT a.id, l.id FROM accounts a LEFT JOIN lines l ON l.account_id = a.id AND NOT EXISTS (SELECT FROM lines m WHERE m.account_id = a.id AND m.billed_on > l.billed_on)
SELECT a.id, l.id FROM accounts a LEFT JOIN LATERAL (SELECT id FROM lines WHERE account_id = a.id ORDER BY id LIMIT 2) l ON a.is_active
SELECT num_nulls(amount, discount, NULL), num_nonnulls(note, 1) FROM lines
SELECT (ARRAY[1, 2, 3, 4])[quantity:3], (ARRAY['a', 'b', 'c'])[:quantity], (string_to_array(note, ','))[2:], (ARRAY[rate])[quantity - 2:quantity - 1] FROM lines
SELECT id, (account_id, quantity) = (SELECT account_id, quantity FROM lines WHERE id = 3), (id, rate) < (SELECT 50, credit FROM accounts WHERE id = quantity) FROM lines
SELECT quantity FROM lines ORDER BY quantity DESC NULLS LAST FETCH FIRST 3 ROWS WITH TIES
SELECT count(*), sum(id) FROM (SELECT id FROM lines ORDER BY discount / 3 FETCH FIRST 45 ROWS WITH TIES) AS ids
SELECT count(*) FROM lines GROUP BY account_id ORDER BY 1 OFFSET 2 FETCH NEXT ROW WITH TIES
SELECT quantity FROM lines UNION ALL SELECT id FROM accounts ORDER BY 1 OFFSET 3 FETCH FIRST 0 ROWS WITH TIES
SELECT a.id, l.id FROM accounts a, LATERAL (SELECT id FROM lines WHERE account_id = a.id ORDER BY discount DESC FETCH FIRST 2 ROWS WITH TIES) AS l
SELECT id FROM lines FETCH FIRST 2 ROWS WITH TIES
SELECT a.id, l.id FROM accounts a LEFT JOIN lines l ON l.account_id=a.id AND l.id IN (SELECT max(id) FROM lines WHERE account_id=a.id)
SELECT id, parent_id = nullif(id / 4, 1) OR (parent_id IS NULL AND nullif(id / 4, 1) IS NULL) FROM accounts
SELECT count(*) FILTER (WHERE NOT (a.region = b.region OR (a.region IS NULL AND b.region IS NULL))) FROM accounts a JOIN accounts b ON a.parent_id = b.parent_id OR (a.parent_id IS NULL AND b.parent_id IS NULL)
SELECT count(*) FROM generate_series(1, 1500) x, generate_series(1, 1500) y WHERE y BETWEEN x - 2 AND x + 2 AND y % 5 >= x % 4 AND y % 3 <= x % 7
SELECT id, (SELECT count(*) FROM (SELECT id FROM lines WHERE account_id = a.id ORDER BY id OFFSET 2) t), (SELECT max(id) FROM (SELECT id FROM lines WHERE account_id = a.id ORDER BY id LIMIT 3 OFFSET 2) t) FROM accounts a
WITH RECURSIVE regions AS (SELECT region FROM accounts UNION SELECT 'north'), both_sides AS (SELECT * FROM regions UNION ALL (SELECT * FROM regions UNION SELECT 'x')) SELECT * FROM both_sides
SELECT a.id, t.* FROM accounts a, LATERAL (WITH own AS (SELECT * FROM lines WHERE account_id = a.id), later AS (SELECT * FROM own WHERE id > 20) SELECT id, EXISTS (SELECT FROM later WHERE later.note = own.note AND later.id < own.id) FROM own) t
SELECT id, (WITH RECURSIVE path AS (SELECT a.id UNION ALL SELECT id / 2 FROM path WHERE id > 1) SELECT sum((SELECT count(*) FROM path q WHERE q.id < p.id)) FROM path p) FROM accounts a
SELECT count(*) FROM (SELECT floor(random() * 4) AS bucket FROM generate_series(1, 5000) GROUP BY 1) t WHERE bucket < 2
SELECT id, (WITH RECURSIVE w AS (SELECT id, parent_id AS n FROM accounts UNION ALL SELECT id, n + 1 FROM w WHERE n < 4) SELECT count(*) FROM w x WHERE x.n = a.parent_id AND x.n IN (SELECT y.n + y.id FROM w y WHERE y.n <> x.id)) FROM accounts a
SELECT a.id, l.id FROM accounts a LEFT JOIN lines l ON a.id = l.account_id AND a.is_active AND l.quantity > 2 AND a.credit < l.amount
SELECT a.id, l.id FROM accounts a FULL JOIN lines l ON l.account_id = a.id AND a.region <> 'north' AND l.note IS NOT NULL
SELECT a.id, b.id FROM accounts a LEFT JOIN accounts b ON a.parent_id = b.id AND a.parent_id IS NOT NULL AND a.credit + b.credit > 0
SELECT l.id, a.id FROM lines l LEFT JOIN accounts a ON a.id = l.account_id AND l.quantity <> 0 AND 10 / l.quantity > 1 AND 10 / l.quantity < a.id
