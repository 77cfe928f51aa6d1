-- A WINDOW clause is analyzed even if no call uses it.
SELECT 1 FROM accounts WINDOW w AS (ORDER BY count(*));
SELECT 1 FROM accounts WHERE id < 0 WINDOW w AS (PARTITION BY max(id));
SELECT row_number() OVER () FROM accounts WINDOW w AS (ORDER BY count(*));
SELECT (SELECT 1 FROM lines WHERE account_id = a.id WINDOW w AS (ORDER BY count(*))) FROM accounts a;
SELECT region FROM accounts GROUP BY region WINDOW w AS (ORDER BY count(*));
SELECT region FROM accounts GROUP BY region WINDOW w AS (ORDER BY id);
SELECT id FROM accounts WINDOW w AS (ORDER BY count(*));
SELECT id FROM accounts WINDOW w AS (ORDER BY missing);
SELECT id FROM accounts WINDOW w AS (ORDER BY rank() OVER ());
SELECT id FROM accounts WINDOW w AS (missing);
SELECT id FROM accounts WINDOW w AS (), w AS ();
SELECT id, rank() OVER v FROM accounts WINDOW w AS (PARTITION BY region), v AS (w ORDER BY id);
