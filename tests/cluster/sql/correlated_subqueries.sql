-- Two join conditions read one of the two outer columns.
SELECT a.id FROM accounts a WHERE a.id IN (SELECT x FROM (SELECT coalesce(a.id, 0), a.parent_id FROM accounts b JOIN accounts c ON b.id = c.parent_id WHERE a.id = b.id) t (x, y));
-- An uncorrelated subquery over a WITH query, within a correlated one.
WITH w AS (SELECT * FROM accounts) SELECT count(*) FROM w x LEFT JOIN accounts y ON x.id <= y.id AND x.parent_id IN (SELECT id FROM w);
WITH w AS (SELECT * FROM accounts) SELECT id, (SELECT count(*) FROM accounts y WHERE x.id <= y.id AND y.id > ALL (SELECT parent_id FROM w WHERE id > 3)) FROM w x;
-- An empty set gives no row.
SELECT id FROM accounts WHERE id < 9 AND EXISTS (SELECT generate_series(2, parent_id));
-- Comparisons with the elements of an array read outer columns and subqueries.
SELECT id FROM accounts a WHERE EXISTS (SELECT 1 FROM lines WHERE account_id = a.id AND a.region LIKE ANY (ARRAY['no%', 'E%']));
SELECT id, (SELECT count(*) FILTER (WHERE quantity >= ALL (ARRAY[a.parent_id, 0])) || ' ' || count(amount < ANY (CASE a.id % 3 WHEN 0 THEN ARRAY[a.credit] WHEN 1 THEN '{}' END)) FROM lines WHERE account_id = a.id) FROM accounts a;
SELECT id, (SELECT min(id) + 3 FROM lines) > ANY (ARRAY[id, parent_id]) FROM accounts;
-- Outer columns in the condition of an outer join, and in a window call.
SELECT id, (SELECT count(*) || ' ' || count(b.id) FROM lines l LEFT JOIN accounts b ON b.id = l.quantity AND b.region = a.region WHERE l.account_id = a.id) FROM accounts a;
SELECT id, (SELECT count(*) || ' ' || count(b.id) FROM accounts b RIGHT JOIN lines l ON b.id = l.quantity AND b.credit > a.credit) FROM accounts a;
SELECT a.id, t.* FROM accounts a, LATERAL (SELECT sum(l.id + a.parent_id) OVER (ORDER BY l.id * a.id) FROM lines l WHERE account_id = a.id AND l.id < 50) t;
SELECT id, (SELECT sum(id + 1) OVER ()) FROM accounts;
SELECT id, v.*, n FROM accounts a, LATERAL (VALUES (a.region LIKE ANY (ARRAY['n%']))) v, generate_series(1, (a.id > ALL (ARRAY[0, 1]))::integer) n;
SELECT id, (SELECT array_remove(ARRAY[l.id, 1, NULL], a.parent_id) FROM lines l WHERE l.id = a.id), array_remove(array_remove(CASE WHEN id > 1 THEN ARRAY[region, 'x'] END, NULL), 'x') FROM accounts a;
