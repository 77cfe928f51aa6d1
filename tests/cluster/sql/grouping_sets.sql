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
-- A value and its cast are two keys.
SELECT region, region::varchar, count(*) FROM accounts GROUP BY GROUPING SETS (region, region::varchar);
SELECT name, name::text, GROUPING(name, name::text), count(name) FROM accounts GROUP BY CUBE (name, name::text);
SELECT credit, credit::numeric, count(*) FROM accounts GROUP BY ROLLUP (credit::numeric, credit);
-- A constant key is NULL in its own select item, and in equal sort and window keys.
SELECT 5, 5 + 1, 5, count(*), sum(5) OVER () FROM lines GROUP BY ROLLUP (1) HAVING count(*) > 5;
SELECT 5, 5, GROUPING(5), count(*) FROM lines GROUP BY ROLLUP (2);
SELECT 'all', region, coalesce(region, 'all'), count(*) FROM accounts GROUP BY ROLLUP (1, 2);
SELECT date '2027-01-01', quantity, count(*) FROM lines GROUP BY ROLLUP (1, 2) HAVING max(billed_on) < date '2027-01-01';
SELECT 2 + 3, 2 + 3, rank() OVER (ORDER BY 2 + 3), count(*) OVER (PARTITION BY 2 + 3) FROM lines GROUP BY CUBE (2 + 3, quantity);
SELECT (SELECT 5), (SELECT 5) + 1, 1.5, 1.5 * 2 FROM lines GROUP BY CUBE ((SELECT 5), 3);
SELECT GROUPING(2 + 3) FROM lines GROUP BY ROLLUP (2 + 3) ORDER BY 2 + 3 DESC;
SELECT DISTINCT 2 + 3 FROM lines GROUP BY CUBE (2 + 3, quantity);
-- An outer column can be a key, and is an ordinary value if every set has it.
SELECT a.id, t.* FROM accounts a, LATERAL (SELECT a.id, coalesce(a.id, 0), quantity, count(*) FROM lines WHERE account_id = a.id + 5 GROUP BY ROLLUP (a.id, quantity)) t;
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
-- An explicit cast differs from a comparison of two types.
SELECT billed_on::timestamp > created_at, billed_on > created_at, count(*) FROM lines GROUP BY ROLLUP (billed_on::timestamp > created_at, billed_on > created_at);
SELECT billed_on::timestamptz > paid_at, billed_on > paid_at, count(*) FROM lines GROUP BY CUBE (1, 2);
-- An expression denotes the first select item that equals it.
SELECT account_id x, account_id y FROM lines GROUP BY ROLLUP (account_id, x);
SELECT account_id x, account_id y FROM lines GROUP BY account_id, y;
-- An implicit cast of a column that the primary key determines matches a key.
SELECT upper(name), name::text, region FROM accounts GROUP BY id, ROLLUP (name::text);
-- An implicit cast matches a key only where PostgreSQL adds that cast.
SELECT name, upper(name), name = 'bolt1', concat(name), CASE name WHEN 'bolt1' THEN 1 END, (SELECT upper(name)), max(upper(name)) FROM accounts GROUP BY CUBE (name, name::text);
SELECT count(*) OVER (PARTITION BY upper(name)) FROM accounts GROUP BY name, ROLLUP (name::text);
SELECT count(*) FILTER (WHERE name > 'a') OVER () FROM accounts GROUP BY name, ROLLUP (name::text);
SELECT name FROM accounts GROUP BY name, ROLLUP (name::text) HAVING upper(name) IS NULL;
SELECT upper(name), name::text FROM accounts GROUP BY CUBE (name::text, upper(name));
SELECT id + 1.5, id::numeric(10,2), id + 5000000000, id < 5000000000, coalesce(id, 5000000000) FROM accounts GROUP BY id, CUBE (id::numeric, id::bigint);
SELECT credit + 1, credit::numeric + 1 FROM accounts GROUP BY credit, CUBE (credit::numeric, credit::numeric + 1);
SELECT billed_on + quantity, weight * interval '1 day', weight + score FROM lines GROUP BY id, CUBE (quantity::int, weight::float8);
SELECT rtrim(name), concat(name::text), name IN ('bolt1', 'x') FROM accounts GROUP BY name, CUBE (rtrim(name), concat(name), name::text IN ('bolt1', 'x'));
-- The casts of inlined functions, and merged casts between text and varchar, also match.
SELECT opened_on || 'x', date_part('year', opened_on), extract(year FROM opened_on) FROM accounts GROUP BY id, CUBE (opened_on::text, opened_on::timestamp);
SELECT length(name), upper(region::varchar) FROM accounts GROUP BY id, CUBE (length(name::varchar), region::varchar);
SELECT (SELECT credit + 1), name IN (SELECT 'bolt1') FROM accounts GROUP BY id, CUBE ((SELECT credit::numeric + 1), name::varchar IN (SELECT 'bolt1'));
-- An IN list matches a key although its item is an outer column that is also a key.
SELECT t.* FROM accounts, LATERAL (SELECT region IN (region, 'x') FROM lines GROUP BY region, ROLLUP (region IN (region, 'x'))) t;
-- A column of JOIN USING that has a cast matches the keys that contain it.
SELECT name, upper(name), id, id + 1 FROM accounts LEFT JOIN (SELECT note AS name, id FROM lines) l USING (name, id) GROUP BY CUBE (name, upper(name), id, id + 1);
SELECT name, name::text, (SELECT name) FROM accounts LEFT JOIN (SELECT note AS name FROM lines) l USING (name) GROUP BY id, ROLLUP (name::text);
SELECT id, a.id, l.id FROM accounts a JOIN lines l USING (id) GROUP BY CUBE (id, a.id, l.id);
-- The cast that a simple CASE adds does not merge with a cast of its operand.
SELECT CASE region WHEN 'north' THEN 1 END FROM accounts GROUP BY region, ROLLUP (CASE region::varchar WHEN 'north' THEN 1 END);
-- The cast of an IN operand changes the type of a list of constants and outer columns.
SELECT t.* FROM lines l, LATERAL (SELECT name IN (l.note, 'x') FROM accounts GROUP BY name, ROLLUP (name::text IN (l.note, 'x'))) t WHERE l.id < 3;
