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
-- An outer column in a window call over groups, in a grouping set, or in a join condition.
SELECT id, (SELECT sum(count(*) + a.id) OVER () FROM lines) FROM accounts a;
SELECT id, (SELECT sum(count(*) + a.id) OVER () FROM lines WHERE account_id = -a.id) FROM accounts a;
SELECT a.id, t.* FROM accounts a, LATERAL (SELECT quantity, avg(amount), sum(sum(amount) * a.id) OVER (ORDER BY quantity), rank() OVER (PARTITION BY quantity % a.id ORDER BY count(*)) FROM lines WHERE account_id = a.id GROUP BY quantity HAVING count(*) > 1) t;
SELECT a.id, t.* FROM accounts a, LATERAL (SELECT quantity, GROUPING(quantity), max(count(*) + a.id) OVER (PARTITION BY GROUPING(quantity)) FROM lines WHERE account_id = a.id - 5 GROUP BY ROLLUP (quantity)) t;
SELECT a.id, t.* FROM accounts a, LATERAL (SELECT a.id, a.id + 1, quantity, count(*) FROM lines GROUP BY GROUPING SETS (a.id, a.id + 1, quantity, ())) t;
SELECT id, (SELECT count(*) FROM accounts b JOIN LATERAL (SELECT quantity FROM lines WHERE account_id = b.id) l ON l.quantity + b.id = a.id) FROM accounts a;
SELECT id, (SELECT count(*) FROM accounts b JOIN LATERAL generate_series(1, b.id) n ON n < a.id AND b.id <> a.parent_id) FROM accounts a;
SELECT id, (SELECT count(c.id) FROM accounts b LEFT JOIN accounts c ON b.id = c.id + a.id + (SELECT 0)) FROM accounts a;
SELECT id, (SELECT count(c.id) * 100 + count(*) FROM accounts b LEFT JOIN accounts c ON b.id = c.parent_id AND c.id IN (SELECT quantity FROM lines WHERE account_id = a.id)) FROM accounts a;
SELECT a.id, b.id FROM accounts a JOIN LATERAL (SELECT * FROM accounts WHERE parent_id = a.id) b ON b.name || a.name LIKE ANY (ARRAY['A%', a.region]);
BEGIN;
UPDATE accounts a SET is_active = v.x FROM lines l, LATERAL (VALUES (l.note LIKE ANY (ARRAY['f%']))) v (x) WHERE l.id = a.id RETURNING a.id, a.is_active;
DELETE FROM accounts a USING lines l LEFT JOIN LATERAL unnest(ARRAY[l.id > ALL (ARRAY[1, 5])]) u (x) ON l.note LIKE ANY (ARRAY['%e%']) WHERE l.id = a.id RETURNING a.id, u.x;
ROLLBACK;
SELECT id FROM accounts WHERE (name LIKE ANY (ARRAY['A%']), id) IN (SELECT true, 6);
SELECT a.id FROM accounts a WHERE EXISTS (SELECT 1 FROM lines l WHERE l.id IN ('1.5', a.id::numeric(12, 2)));
SELECT (SELECT d IN ('2026-01-02 06:00', t) FROM (VALUES (date '2026-01-02')) i (d)) FROM (VALUES (timestamp '2026-03-01'), ('2026-01-02'), (NULL)) o (t);
SELECT d FROM (VALUES (timestamp '2026-03-01')) o (t), LATERAL (SELECT d FROM (VALUES (date '2026-01-02')) i (d) WHERE d NOT IN ('2026-01-02 06:00', t, d + 1)) s;
SELECT (SELECT d IN ('2026-01-02 06:00', greatest(t, d)) FROM (VALUES (date '2026-01-02')) i (d)) FROM (VALUES (timestamp '2026-03-01')) o (t);
