-- Some lines have the quantity 0. An earlier condition keeps the division from seeing them.
SELECT id FROM lines WHERE quantity > 0 AND 100 / quantity > account_id;
SELECT id FROM lines WHERE quantity > 0 AND amount / quantity > discount;
SELECT id FROM lines WHERE discount > 0 AND amount / discount > total;
SELECT id FROM lines WHERE score > 0 AND ln(score) > weight;
SELECT id FROM lines WHERE quantity BETWEEN 1 AND 3 AND 100 / quantity IN (50, 100);
SELECT id FROM (SELECT id, 100 / quantity AS share FROM lines WHERE quantity <> 0) t WHERE share > 30;
SELECT l.id FROM lines l JOIN accounts a ON a.id = l.account_id WHERE l.quantity > 0 AND 100 / l.quantity > l.account_id;
SELECT account_id FROM lines GROUP BY 1 HAVING min(abs(quantity)) > 0 AND 100 / min(abs(quantity)) > count(*);
-- The same holds for the operand of a long IN list.
SELECT id FROM lines WHERE quantity <> 0 AND 100 / quantity IN (20, 25, 50, 1, 2, 3);
SELECT id FROM lines WHERE CASE WHEN quantity = 0 THEN false ELSE 100 / quantity IN (20, 25, 50, 1, 2, 3) END;
SELECT id, coalesce(nullif(quantity = 0, false), 100 / quantity NOT IN (1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 25)) FROM lines;
SELECT id FROM (SELECT id, 100 / quantity AS share FROM lines WHERE quantity > 0) t WHERE share IN (1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 25);
-- And for the cast of each element of an array.
SELECT id FROM lines WHERE id < 4 AND ARRAY[id * 10000]::smallint[] <> ARRAY[quantity];
SELECT id FROM lines WHERE quantity > 0 AND ARRAY[CASE WHEN quantity > 0 THEN '1' ELSE 'x' END]::int[] = ARRAY[account_id];
SELECT n FROM (VALUES (1, '1'), (0, 'x')) t (n, s) WHERE n > 0 AND ARRAY[s]::int[] = ARRAY[n];
SELECT n FROM (VALUES (1, ARRAY['1']), (0, ARRAY['x'])) t (n, s) WHERE n > 0 AND cardinality(s::int[]) = n;
-- The conditions of a subquery precede those on its computed columns.
SELECT id FROM (SELECT id, right(name, 2)::int AS n FROM accounts WHERE name ~ '\d\d$') t WHERE n IN (10, 12);
SELECT id FROM (SELECT id, right(name, 2)::int AS n FROM accounts WHERE name ~ '\d\d$') t WHERE n IS NOT NULL;
WITH t AS (SELECT id, ARRAY[right(name, 2)]::int[] AS a FROM accounts WHERE name ~ '\d\d$') SELECT id FROM t WHERE a && ARRAY[11];
SELECT l.id FROM lines l JOIN (SELECT id, right(name, 2)::int AS n FROM accounts WHERE name ~ '\d\d$') t ON t.id = l.account_id WHERE n < 11 OR n > 11;
-- A guard that calls a function keeps its position.
SELECT id FROM lines WHERE abs(quantity) > 0 AND amount / quantity > discount;
SELECT id FROM lines WHERE abs(quantity) > 0 AND 100 / quantity > 30 AND 100 / (100 / quantity - 25) = 4;
SELECT id FROM accounts WHERE trim(right(name, 2), '0123456789') = '' AND right(name, 2)::int > parent_id;
SELECT l.id FROM lines l JOIN accounts a ON a.id = l.account_id WHERE abs(l.quantity) > 0 AND 100 / l.quantity > l.account_id;
SELECT quantity FROM lines GROUP BY 1 HAVING sum(quantity::bigint) > 0 AND sum(amount) / sum(quantity::bigint) > max(discount);
SELECT id FROM (SELECT id, 100 / quantity AS share FROM lines WHERE abs(quantity) > 0) t WHERE share IN (20, 50);
-- PostgreSQL evaluates a cheap guard first, even if it is written last.
SELECT id FROM accounts WHERE right(name, 2)::int > 10 AND name ~ '\d\d$';
SELECT id FROM accounts WHERE right(name, 2)::int > 10 AND name SIMILAR TO '%1[0-9]';
SELECT id FROM accounts WHERE right(name, 2)::int > 10 AND name ILIKE '%1_';
SELECT id FROM accounts WHERE right(name, 2)::int > 10 AND name !~* '\D\d$';
SELECT id FROM accounts WHERE right(name, 2)::int > 10 AND regexp_like(name, '\d\d$');
SELECT id FROM accounts WHERE right(name, 2)::int + 1 > 10 AND upper(name) IN ('ACME12', 'x');
SELECT id FROM lines WHERE amount / quantity BETWEEN 1 AND 500 AND abs(quantity) IN (1, 2);
-- A guard also runs first on a WITH query that has several readers.
WITH w AS (SELECT * FROM lines) SELECT (SELECT count(*) FROM w WHERE quantity > 0 AND amount / quantity > account_id), (SELECT count(*) FROM w WHERE quantity = 0);
WITH w AS (SELECT * FROM lines) SELECT id FROM w WHERE quantity <> 0 AND id / quantity > account_id AND id < 90 UNION ALL SELECT id FROM w WHERE abs(quantity) > 0 AND 100 / quantity > id;
WITH w AS (SELECT billed_on, coalesce(paid_at::date::text, '') paid FROM lines OFFSET 0) SELECT (SELECT count(*) FROM w WHERE paid <> '' AND paid::date > billed_on), (SELECT count(*) FROM w WHERE paid = '');
