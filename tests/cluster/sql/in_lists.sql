-- Lists of twelve or more constants are hashed.
SELECT id, quantity IN (-1, 0, 2, 10, 11, 12, 13, 14, 15, 16, 17, 18), quantity NOT IN (-1, 0, 2, 10, 11, 12, 13, 14, 15, 16, 17, 18) FROM lines;
SELECT id, quantity IN (NULL, 0, 2, 10, 11, 12, 13, 14, 15, 16, 17, 18), quantity IN (1, 0, 2, 10, 11, 12, 13, 14, 15, 16, 17, 18) FROM lines;
SELECT id FROM lines WHERE id IN (1, 3, 5, 7, 9, 11, 13, 17, 19, 23, 29, 5000000000) AND id NOT IN (2, 3, 4, 6, 8, 10, 12, 14, 16, 18, 20, 23);
SELECT id, note IN ('', 'fee', 'naïve café', 'Usage: 12 GB ', 'a', 'b', 'c', 'd', 'e', 'f', 'g', 'h') FROM lines;
SELECT id, discount IN (0.750, 1.5, 3, 10, 11, 12, 13, 14, 15, 16, 17, 18), amount / 3 IN (1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12) FROM lines;
SELECT id, billed_on = ANY ('{2025-12-09,2025-12-20,infinity,-infinity,2020-01-01,2020-01-02,2020-01-03,2020-01-04,2020-01-05,2020-01-06,2020-01-07,2020-01-08}') FROM lines;
SELECT value IN (0, 'NaN', 'Infinity', 3, 4, 5, 6, 7, 8, 9, 10, 11) FROM unnest('{-0,0,NaN,-NaN,Infinity,-Infinity,1,NULL}'::float8[]) WITH ORDINALITY t (value, position) ORDER BY position;
SELECT id, ARRAY[quantity] IN ('{1}', '{NULL}', '{}', '{1,2}', '{3}', '{10}', '{11}', '{12}', '{13}', '{14}', '{15}', '{16}') FROM lines;
SELECT count(*) FILTER (WHERE quantity IN (1, 3, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19)), count(*) FILTER (WHERE quantity IN (2, 3, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19)) FROM lines GROUP BY account_id IN (1, 2, 3, 4, 5, 6, 20, 21, 22, 23, 24, 25);
SELECT id, sum((id IN (1, 3, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19))::integer) OVER (ORDER BY id), sum((id IN (2, 4, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19))::integer) OVER (ORDER BY id) FROM accounts;
SELECT a.id, l.id FROM accounts a LEFT JOIN lines l ON l.id IN (a.id) AND a.id + l.quantity IN (1, 3, 5, 7, 9, 11, 13, 15, 17, 19, 21, 23);
-- A list is no join, so CASE guards its operand, and a WITH query that has one can be copied.
SELECT id, CASE WHEN quantity = 0 THEN NULL ELSE 12 / quantity IN (1, 2, 3, 4, 6) END FROM lines;
WITH totals AS (SELECT account_id, sum(amount) AS total FROM lines GROUP BY 1) SELECT * FROM totals WHERE account_id IN (1, 5, 7, 9, 11) UNION ALL SELECT * FROM totals WHERE total > 240 ORDER BY 1 LIMIT 20;
WITH latest AS (SELECT DISTINCT ON (account_id) id, account_id, amount FROM lines ORDER BY account_id, id DESC) SELECT * FROM latest WHERE account_id IN (1, 2, 5, 6, 8) AND amount > (SELECT avg(amount) FROM latest WHERE amount > 0) ORDER BY 1 LIMIT 10;
-- An item with a column does not decide the type in which the other items are compared.
SELECT id + 9007199254740992 IN (9007199254740992, 1, score) FROM lines WHERE id < 3;
SELECT id FROM lines WHERE total IN (123456789012345.678902, score);
SELECT count(*) FROM lines WHERE total NOT IN (total + 0.000001, score);
SELECT 0.1::real IN (0.1, 0.2, score) FROM lines WHERE id = 1;
SELECT 9007199254740993 IN (9007199254740992, 1 + cume_dist() OVER (ORDER BY id)) FROM lines WHERE id = 1;
SELECT 9007199254740993 IN (9007199254740992, 1 + max(id::float8) OVER (ORDER BY id)) FROM lines WHERE id = 1;
SELECT 9007199254740993 IN (9007199254740992, max(1::float8) FILTER (WHERE id > 0) OVER ()) FROM lines WHERE id = 1;
SELECT 9007199254740993 IN (9007199254740992, (rank() OVER (ORDER BY id) IN (SELECT 1))::int::float8) FROM lines WHERE id = 1;
SELECT 9007199254740993 IN (9007199254740992, (rank() OVER (ORDER BY id) IN (SELECT id))::int::float8) FROM lines WHERE id = 1;
SELECT 9007199254740993 IN (9007199254740992, CASE random() WHEN 2 THEN 1 WHEN 3 THEN 2 ELSE cume_dist() OVER (ORDER BY id) END) FROM lines WHERE id = 1;
