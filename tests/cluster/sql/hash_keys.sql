-- A join on a constant, an array and a column with NULLs.
SELECT count(*) FROM (SELECT 5 AS tag, ARRAY[1] AS items, quantity FROM lines) l JOIN (SELECT 5 AS tag, ARRAY[1] AS items, parent_id FROM accounts) a ON l.tag = a.tag AND l.items = a.items AND l.quantity = a.parent_id;
SELECT (SELECT count(*) FROM unnest(items) p JOIN unnest(items) q ON p = q) FROM (SELECT ARRAY[id, parent_id, 7, id] AS items FROM accounts WHERE id = 1) t;
-- Different expressions with equal values are different keys of a grouping set.
SELECT parent_id + 0, parent_id, parent_id * 1, count(*) FROM accounts GROUP BY GROUPING SETS ((parent_id + 0), (parent_id), (parent_id * 1));
SELECT parent_id, +parent_id, count(*) FROM accounts GROUP BY GROUPING SETS ((parent_id), (+parent_id));
-- mode counts all NaNs as one value, and takes the first of equally frequent values.
SELECT mode() WITHIN GROUP (ORDER BY value), mode() WITHIN GROUP (ORDER BY value::real) FROM unnest('{NaN,NaN,NaN,1,1,NULL,NULL,NULL,NULL}'::float8[]) value;
SELECT account_id, mode() WITHIN GROUP (ORDER BY score), mode() WITHIN GROUP (ORDER BY weight DESC), mode() WITHIN GROUP (ORDER BY NULL::real) FROM lines GROUP BY ROLLUP (account_id);
