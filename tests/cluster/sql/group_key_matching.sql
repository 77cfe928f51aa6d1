-- Expressions match the keys of GROUP BY and the items of the select list by structure.
SELECT upper(name) FROM accounts GROUP BY name::text
SELECT credit + 1 FROM accounts GROUP BY credit::numeric
SELECT parent_id BETWEEN 1 AND 3 AND is_active FROM accounts GROUP BY parent_id BETWEEN 1 AND 3 AND is_active
SELECT nullif(parent_id, 1), count(*) FROM accounts GROUP BY nullif(parent_id, 1)
SELECT parent_id = ANY (ARRAY[1, 2]), count(*) FROM accounts GROUP BY parent_id = ANY (ARRAY[1, 2])
SELECT credit, count(*) FROM accounts FULL JOIN (SELECT 1.5 AS credit) t USING (credit) GROUP BY credit
SELECT (SELECT a.name), to_json(a) FROM accounts a GROUP BY id
SELECT region, parent_id, GROUPING(region, parent_id) FROM accounts GROUP BY CUBE (region, parent_id), region
SELECT array_agg(DISTINCT (SELECT a.parent_id) ORDER BY (SELECT a.parent_id)) FROM accounts a
SELECT string_agg(DISTINCT name, ',' ORDER BY name DESC) FROM accounts
SELECT DISTINCT credit + 1 FROM accounts ORDER BY credit + 1
SELECT credit + 1.0 FROM accounts GROUP BY credit + 1.00
-- A key that contains another key keeps its value in the sets that omit the inner one.
SELECT CASE WHEN paid_at - created_at > interval '30 days' THEN 'late' ELSE 'on time' END, paid_at - created_at, count(*) FROM lines WHERE id < 40 GROUP BY ROLLUP (CASE WHEN paid_at - created_at > interval '30 days' THEN 'late' ELSE 'on time' END, paid_at - created_at);
SELECT coalesce(credit, 0) >= 100, coalesce(credit, 0), count(*) FROM accounts GROUP BY ROLLUP (coalesce(credit, 0) >= 100, coalesce(credit, 0));
SELECT coalesce(credit, 0), coalesce(credit, 0) * extract(month FROM opened_on), count(*) FROM accounts GROUP BY coalesce(credit, 0), coalesce(credit, 0) * extract(month FROM opened_on);
