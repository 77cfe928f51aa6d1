-- An outer join whose condition has both a column of an outer query and a subquery.
WITH t (n) AS (VALUES (1), (2), (3)) SELECT (SELECT count(v.n) FROM t v RIGHT JOIN t u ON u.n = v.n + t.n + (SELECT 0)) FROM t;
WITH a AS (TABLE accounts) SELECT id, (SELECT count(*) || ':' || count(l.id) FROM lines l RIGHT JOIN accounts b ON b.id = l.account_id AND l.quantity < a.id - (SELECT min(id) FROM accounts)) FROM a;
WITH a AS (TABLE accounts) SELECT id, (SELECT count(*) || ':' || sum(l.id) FROM lines l JOIN accounts c ON c.id = l.account_id RIGHT JOIN accounts b ON b.id = c.parent_id AND l.quantity IN (SELECT id FROM accounts WHERE id < a.id)) FROM a;
WITH a AS (TABLE accounts) SELECT id, (SELECT count(*) || ':' || sum(l.id + c.id) FROM accounts b LEFT JOIN (lines l JOIN accounts c ON c.id = l.account_id) ON b.id = c.parent_id AND l.quantity = a.id + (SELECT 0)) FROM a;
WITH a AS (TABLE accounts) SELECT id, (SELECT count(*) || ':' || count(c.id) FROM accounts b LEFT JOIN (lines l LEFT JOIN accounts c ON c.id = l.account_id) ON l.id = b.id + a.id AND EXISTS (SELECT FROM accounts WHERE id = l.quantity + b.id)) FROM a;
WITH a AS (TABLE accounts) SELECT a.id, t.* FROM a, LATERAL (SELECT b.id, c.name, d.id FROM accounts c RIGHT JOIN (accounts b JOIN accounts d ON d.id = b.parent_id) ON c.id = b.id + a.id + (SELECT 1) WHERE b.id > 4) t;
WITH a AS (TABLE accounts) SELECT id, ARRAY(SELECT n || ':' || coalesce(m, 0) FROM generate_series(1, 9) m RIGHT JOIN generate_series(1, 3) n ON m = n * a.id + (SELECT 1) ORDER BY n) FROM a;
-- A subquery in a term that compares no value of one input with one of the other, or beside such a term.
SELECT a.id, l.id FROM accounts a LEFT JOIN lines l ON l.account_id = a.id AND a.id = (SELECT min(account_id) FROM lines);
SELECT a.id, l.id FROM accounts a LEFT JOIN lines l ON l.account_id = a.id AND (SELECT count(*) > 0 FROM lines);
SELECT a.id, l.id FROM accounts a LEFT JOIN lines l ON l.account_id = a.id AND NOT EXISTS (SELECT FROM lines);
SELECT a.id, l.id FROM accounts a LEFT JOIN lines l ON a.id > 1 AND l.account_id = a.id + (SELECT 1);
SELECT a.id, l.id FROM accounts a LEFT JOIN lines l ON l.account_id + a.id = (SELECT 4);
SELECT a.id, l.id FROM accounts a LEFT JOIN lines l ON l.account_id = a.id AND a.id < (SELECT max(id) FROM accounts b WHERE b.parent_id = a.id);
-- A constant term leaves the hash join. All pairs of these rows would take hours.
SET statement_timeout = '60s';
SELECT count(b) FROM generate_series(1, 300000) a LEFT JOIN generate_series(1, 300000) b ON a = b + (SELECT 1) AND 1 = 1;
SELECT count(b) FROM generate_series(1, 300000) a LEFT JOIN generate_series(1, 300000) b ON a = b + (SELECT 1) AND 1 = 0;
RESET statement_timeout;
