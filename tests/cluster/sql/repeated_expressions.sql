-- COALESCE does not evaluate an argument that it does not need, even a repeated one.
SELECT coalesce(id, note::int), coalesce(account_id, note::int + 1) FROM lines;
SELECT coalesce(id, sqrt(-score)), coalesce(account_id, sqrt(-score) + 1) FROM lines;
SELECT coalesce(billed_on, to_date(note, 'YYYY-MM-DD')), coalesce(billed_on + 1, to_date(note, 'YYYY-MM-DD')) FROM lines;
SELECT coalesce(id, account_id * 2147483647), coalesce(-id, account_id * 2147483647) FROM lines;
SELECT coalesce(id, quantity, total::int), coalesce(-id, total::int, 0), coalesce(rate, total::numeric(5,1)), coalesce(-rate, total::numeric(5,1)) FROM lines;
SELECT sum(coalesce(id, note::int)), max(coalesce(account_id, note::int)) FROM lines;
SELECT coalesce(count(*), max(note)::int), coalesce(min(id), max(note)::int) FROM lines;
SELECT coalesce(quantity, account_id + 1), count(*) FROM lines GROUP BY coalesce(quantity, account_id + 1);
SELECT coalesce(quantity, note::int), coalesce(quantity + 1, note::int) FROM lines;
-- A subquery is one expression in the select list, GROUP BY, HAVING, DISTINCT and ORDER BY.
SELECT count(*), id IN (SELECT parent_id FROM accounts) FROM accounts GROUP BY id IN (SELECT parent_id FROM accounts);
SELECT count(*), id NOT IN (SELECT quantity FROM public.lines WHERE id < 5) FROM accounts a GROUP BY a.id not in (select quantity from lines where lines.id < 5);
SELECT count(*), (SELECT max(quantity) FROM lines WHERE id = a.id) FROM accounts a GROUP BY (SELECT max(quantity) FROM lines WHERE id = a.id);
SELECT count(*), EXISTS (SELECT FROM accounts WHERE parent_id = a.id) FROM accounts a GROUP BY ROLLUP (EXISTS (SELECT FROM accounts WHERE parent_id = a.id));
SELECT count(*), grouping(id > ALL (SELECT 3)) FROM accounts GROUP BY ROLLUP (id > ALL (SELECT 3));
SELECT count(*) FROM accounts GROUP BY id / (SELECT count(*) / 30 FROM lines) HAVING id / (SELECT count(*) / 30 FROM lines) > 0 ORDER BY id / (SELECT count(*) / 30 FROM lines);
SELECT count(*), (id, parent_id) IN (SELECT id, 1 FROM lines) FROM accounts GROUP BY (id, parent_id) IN (SELECT id, 1 FROM lines);
SELECT count(*), (id, parent_id) = (SELECT 3, 1) FROM accounts GROUP BY (id, parent_id) = (SELECT 3, 1);
SELECT count(*), id + (SELECT 1) IN (WITH w AS (SELECT id FROM lines WHERE id < 5) TABLE w) FROM accounts GROUP BY id + (SELECT 1) IN (WITH w AS (SELECT id FROM lines WHERE id < 5) TABLE w);
SELECT count(*), ARRAY(SELECT id FROM lines WHERE id < a.parent_id ORDER BY 1) FROM accounts a GROUP BY ARRAY(SELECT id FROM lines WHERE id < a.parent_id ORDER BY 1);
SELECT DISTINCT id IN (SELECT parent_id FROM accounts) FROM accounts ORDER BY id IN (SELECT parent_id FROM accounts);
SELECT DISTINCT ON ((SELECT name FROM accounts WHERE id = a.parent_id)) id FROM accounts a ORDER BY (SELECT name FROM accounts WHERE id = a.parent_id), id;
SELECT array_agg(DISTINCT (SELECT a.parent_id) ORDER BY (SELECT a.parent_id)) FROM accounts a;
SELECT id IN (SELECT id FROM lines) FROM accounts GROUP BY id IN (SELECT id FROM accounts);
SELECT (SELECT max(id) FROM lines), (SELECT max(id) FROM accounts), (SELECT 't1'), (SELECT 't2'), (SELECT 'a''b'), (SELECT 'ab');
SELECT (SELECT a.id), (SELECT b.id), (SELECT min(x.id - y.id * 2) FROM accounts x, accounts y), (SELECT min(y.id - x.id * 2) FROM accounts x, accounts y) FROM accounts a JOIN accounts b ON b.id = a.parent_id;
SELECT (SELECT random()) = (SELECT random());
-- A string literal that resembles a call is only text.
SELECT id FROM accounts a WHERE EXISTS (SELECT 1 FROM lines WHERE account_id = a.id AND note <> '(random())');
SELECT id, (SELECT name || '''(uuidv4())''(pg_clock_timestamp_') FROM accounts;
SELECT region FROM accounts ORDER BY region || ' OVER (' FETCH FIRST 1 ROW WITH TIES;
SELECT length(name || '(random())') * INTERVAL '1 day' FROM accounts ORDER BY 1;
