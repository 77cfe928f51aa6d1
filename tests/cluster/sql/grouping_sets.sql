-- A key that a correlation or a join makes equal to another key is still NULL in the sets that omit it.
SELECT a.id, t.* FROM accounts a, LATERAL (SELECT account_id, sum(amount) FROM lines WHERE account_id = a.id GROUP BY ROLLUP (account_id)) t;
SELECT a.id, t.* FROM accounts a, LATERAL (SELECT account_id, quantity, count(*) FROM lines WHERE account_id = a.id GROUP BY CUBE (account_id, quantity)) t;
SELECT a.id, t.* FROM accounts a, LATERAL (SELECT account_id, quantity, count(*) FROM lines WHERE account_id = a.id GROUP BY GROUPING SETS (account_id, quantity)) t;
SELECT a.id, t.* FROM accounts a LEFT JOIN LATERAL (SELECT parent_id, count(*) FROM accounts WHERE parent_id IS NOT DISTINCT FROM a.parent_id GROUP BY ROLLUP (parent_id)) t ON true;
SELECT sum(t.total) FROM accounts a JOIN LATERAL (SELECT account_id, sum(amount) total FROM lines WHERE account_id = a.id GROUP BY ROLLUP (account_id)) t ON t.account_id = a.id;
SELECT id, (SELECT count(account_id) FROM (SELECT account_id FROM lines WHERE account_id = a.id GROUP BY ROLLUP (account_id)) t) FROM accounts a;
SELECT id FROM accounts a WHERE EXISTS (SELECT FROM lines WHERE account_id = a.id GROUP BY ROLLUP (account_id) HAVING account_id IS NULL AND count(*) > 9);
SELECT a.id, l.account_id, count(*) FROM accounts a JOIN lines l ON l.account_id = a.id GROUP BY ROLLUP (a.id, l.account_id);
SELECT a.id, l.account_id, count(*) FROM accounts a JOIN lines l ON l.account_id = a.id GROUP BY GROUPING SETS (a.id, l.account_id);
SELECT x, y, count(*) FROM (SELECT account_id AS x, account_id AS y FROM lines) t GROUP BY CUBE (x, y);
CREATE TABLE subtotals (account_id integer, line_count bigint);
INSERT INTO subtotals SELECT t.* FROM accounts a, LATERAL (SELECT account_id, count(*) FROM lines WHERE account_id = a.id GROUP BY ROLLUP (account_id)) t RETURNING *;
MERGE INTO subtotals s USING (SELECT t.* FROM accounts a, LATERAL (SELECT account_id, count(*) FROM lines WHERE account_id = a.id GROUP BY ROLLUP (account_id)) t) t ON s.account_id = t.account_id WHEN MATCHED THEN UPDATE SET line_count = line_count + t.count;
SELECT * FROM subtotals;
DROP TABLE subtotals;
-- Each empty grouping set gives a row.
SELECT 'total' FROM lines GROUP BY GROUPING SETS ((), ());
SELECT 'total' FROM lines WHERE id < 0 GROUP BY GROUPING SETS ((), (), ()), GROUPING SETS ((), ());
SELECT count(*) FROM (SELECT 1 FROM lines GROUP BY GROUPING SETS ((), ())) t;
SELECT count(*) FROM lines WHERE false GROUP BY GROUPING SETS ((), ());
SELECT quantity, count(*) FROM lines WHERE id < 0 GROUP BY GROUPING SETS (ROLLUP (quantity), CUBE (quantity));
SELECT 1 GROUP BY GROUPING SETS ((), ());
SELECT (SELECT count(*) FROM lines GROUP BY GROUPING SETS ((), ())) FROM accounts;
-- A constant key is NULL in its own select item, and in an equal sort key.
SELECT GROUPING(2 + 3) FROM lines GROUP BY ROLLUP (2 + 3) ORDER BY 2 + 3 DESC;
SELECT DISTINCT 2 + 3 FROM lines GROUP BY CUBE (2 + 3, quantity);
-- An outer column can be a key, and is an ordinary value if every set has it.
SELECT a.id, t.* FROM accounts a, LATERAL (SELECT a.id + 1, count(*) FROM lines GROUP BY ROLLUP (a.id + 1) ORDER BY 1 DESC LIMIT 1) t;
SELECT a.id, t.* FROM accounts a, LATERAL (SELECT quantity, sum(a.id) OVER () FROM lines GROUP BY a.id, ROLLUP (quantity) HAVING a.id > 3) t;
-- Equivalent forms of CASE are different keys.
SELECT CASE quantity WHEN 1 THEN 1 ELSE 0 END, CASE WHEN quantity = 1 THEN 1 ELSE 0 END, GROUPING(CASE quantity WHEN 1 THEN 1 ELSE 0 END, CASE WHEN quantity = 1 THEN 1 ELSE 0 END), count(*) FROM lines GROUP BY GROUPING SETS (CASE quantity WHEN 1 THEN 1 ELSE 0 END, CASE WHEN quantity = 1 THEN 1 ELSE 0 END);
SELECT CASE quantity WHEN 1 THEN 1 ELSE 0 END + 1, CASE WHEN quantity = 1 THEN 1 ELSE 0 END + 1, sum(CASE quantity WHEN 1 THEN 1 ELSE 0 END) FROM lines GROUP BY CUBE (quantity, CASE quantity WHEN 1 THEN 1 ELSE 0 END + 1);
SELECT nullif(account_id, 1), CASE WHEN account_id = 1 THEN NULL::int ELSE account_id END FROM lines GROUP BY ROLLUP (nullif(account_id, 1), CASE WHEN account_id = 1 THEN NULL::int ELSE account_id END);
SELECT a.id, t.* FROM accounts a, LATERAL (SELECT CASE WHEN id > a.id THEN discount ELSE 0.1 END, array_agg(id ORDER BY id) FROM lines WHERE account_id = a.id GROUP BY ROLLUP (1)) t;
-- A primary key determines the other columns of its table only if every set contains it.
SELECT a.id, a.name, a.credit, quantity, count(*) FROM accounts a JOIN lines ON account_id = a.id GROUP BY a.id, ROLLUP (quantity);
SELECT a.*, quantity, sum(amount) FROM accounts a RIGHT JOIN lines ON account_id = a.id GROUP BY GROUPING SETS ((quantity, a.id), (a.id)) HAVING region IS DISTINCT FROM 'north';
SELECT name, region, upper(region), parent_id, rank() OVER (PARTITION BY region ORDER BY credit) FROM accounts GROUP BY id, CUBE (upper(region), parent_id);
SELECT name, (SELECT count(*) FROM lines WHERE account_id = a.parent_id) FROM accounts a GROUP BY id, ROLLUP (region);
SELECT t.* FROM accounts a, LATERAL (SELECT a.id, note, quantity FROM lines WHERE account_id = a.id GROUP BY lines.id, ROLLUP (a.id, quantity)) t;
SELECT name FROM accounts GROUP BY ROLLUP (id);
SELECT name FROM accounts GROUP BY GROUPING SETS (id, region);
SELECT GROUPING(name) FROM accounts GROUP BY id, ROLLUP (region);
-- An expression denotes the first select item that equals it.
SELECT account_id x, account_id y FROM lines GROUP BY ROLLUP (account_id, x);
SELECT account_id x, account_id y FROM lines GROUP BY account_id, y;
-- An implicit cast matches a key only where PostgreSQL adds that cast.
SELECT upper(name), name::text FROM accounts GROUP BY CUBE (name::text, upper(name));
-- An IN list matches a key although its item is an outer column that is also a key.
SELECT t.* FROM accounts, LATERAL (SELECT region IN (region, 'x') FROM lines GROUP BY region, ROLLUP (region IN (region, 'x'))) t;
-- A column of JOIN USING that has a cast matches the keys that contain it.
SELECT name, upper(name), id, id + 1 FROM accounts LEFT JOIN (SELECT note AS name, id FROM lines) l USING (name, id) GROUP BY CUBE (name, upper(name), id, id + 1);
SELECT id, a.id, l.id FROM accounts a JOIN lines l USING (id) GROUP BY CUBE (id, a.id, l.id);
-- A determined column keeps its value beside its cast to another type.
SELECT opened_on FROM accounts GROUP BY id, ROLLUP (opened_on::text);
-- The comparison of one field is not a part of a row comparison that can match a key.
SELECT (id, parent_id) < (5, 1) FROM accounts GROUP BY ROLLUP (parent_id, id < 5);
-- A subquery in FROM lifts each restriction on keys.
SELECT name, upper(name), label FROM (SELECT name, name::text label FROM accounts) t GROUP BY CUBE (name, label);
SELECT label, coalesce(region, 'all'), count(*) FROM (SELECT 'all' label, region FROM accounts) t GROUP BY ROLLUP (label, region);
SELECT t.* FROM accounts a, LATERAL (SELECT coalesce(k, 0), count(*) OVER (PARTITION BY k) FROM (SELECT a.id k FROM lines) s GROUP BY ROLLUP (k) HAVING k IS NULL OR k > 5) t;
SELECT n, c FROM generate_series(1, 3) n, LATERAL (SELECT count(*) c WHERE n > 1 GROUP BY GROUPING SETS ((), ())) l;
SELECT n, l.* FROM generate_series(0, 3) n, LATERAL (SELECT id % 2, GROUPING(id % 2), sum(id), count(*) OVER () FROM lines WHERE id <= n GROUP BY ROLLUP (id % 2), GROUPING SETS ((), ())) l;
SELECT n, ARRAY(SELECT count(*) FROM lines WHERE id <= n GROUP BY GROUPING SETS ((), id, (), ()) HAVING count(*) <> 2 ORDER BY 1 LIMIT 4) FROM generate_series(0, 3) n;
SELECT (SELECT count(*) FROM lines WHERE id > n GROUP BY GROUPING SETS ((), ())) FROM generate_series(1, 3) n;
SELECT t.* FROM accounts a, LATERAL (SELECT count(*) FROM lines WHERE account_id = -a.id GROUP BY GROUPING SETS ((), ROLLUP (quantity))) t;
