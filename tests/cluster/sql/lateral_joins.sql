-- A cross product of the first two items would exceed the memory budget.
SELECT i.n, a.n, latest.id FROM generate_series(1, 30000) i (n) JOIN generate_series(1, 30000) a (n) ON a.n = i.n LEFT JOIN LATERAL (SELECT id FROM lines WHERE account_id = i.n ORDER BY id DESC LIMIT 1) latest ON true ORDER BY 1 LIMIT 20;
SELECT count(a.n), count(latest.id) FROM generate_series(1, 30000) i (n) CROSS JOIN generate_series(1, 30000) a (n) LEFT JOIN LATERAL (SELECT id FROM lines WHERE account_id = i.n ORDER BY id DESC LIMIT 1) latest ON true WHERE a.n = i.n;
-- The right input of the comma is a join, both of whose inputs read the left one.
SELECT a.id, b.id, c.* FROM accounts a, LATERAL (SELECT id, parent_id FROM accounts WHERE id = a.parent_id) b CROSS JOIN unnest(ARRAY[a.id, 1], ARRAY[a.parent_id]) c (x, y) WHERE a.id > 1;
SELECT a.id, b.*, c.* FROM accounts a, unnest(ARRAY[a.id, 1], ARRAY[a.id]) b (x, y) JOIN LATERAL (SELECT id FROM accounts WHERE id = a.parent_id) c ON true;
SELECT count(*), sum(d.x) FROM accounts a, accounts b CROSS JOIN unnest(ARRAY[b.parent_id, 1], ARRAY[b.parent_id]) c (x, y) LEFT JOIN unnest(ARRAY[a.id, 1], ARRAY[c.y]) d (x, y) ON true;
-- An expression above a LATERAL unnest reads outer columns.
SELECT sum(n) FROM (SELECT id, parent_id, ARRAY[id, id + 1] AS items FROM accounts) a, LATERAL (SELECT id AS n FROM unnest(items)) t;
SELECT sum(n) FROM (SELECT id, parent_id, ARRAY[id, id + 1] AS items FROM accounts) a, LATERAL (SELECT n + parent_id AS n FROM (SELECT n FROM unnest(items) n) u) t;
SELECT n FROM (SELECT id, parent_id, ARRAY[id, id + 1] AS items FROM accounts) a, LATERAL (SELECT id AS n, items FROM (SELECT unnest(items)) u) t;
SELECT * FROM (SELECT id, parent_id, ARRAY[id, id + 1] AS items FROM accounts) a, LATERAL (SELECT unnest(items) + id) t;
SELECT id, t.* FROM (SELECT id, parent_id, ARRAY[id, id + 1] AS items FROM accounts) a, LATERAL (SELECT items[n], ordinal FROM unnest(items) WITH ORDINALITY u (n, ordinal)) t;
