-- Each result is the same for all random values, except with a probability below 10^-9.
-- The operand of IN is evaluated once.
SELECT count(*) FROM lines WHERE floor(random() * 2)::integer IN (0, 1);
SELECT count(*) FROM lines WHERE floor(random() * 2)::integer NOT IN (0, 1);
SELECT count(*) FROM lines WHERE floor(random() * 2)::integer = ANY (ARRAY[0, 1]);
SELECT bool_and(is_found) FROM (SELECT floor(random() * 3)::integer IN (0, 1, 2) AS is_found FROM lines) t;
-- A volatile condition samples the rows of its own query level.
SELECT min(line_count), max(line_count) FROM (SELECT count(*) OVER (PARTITION BY n % 2) AS line_count FROM generate_series(1, 1000) n) t WHERE random() < 0.5;
SELECT min(line_count) FROM (SELECT count(*) AS line_count FROM generate_series(1, 1000) n GROUP BY n % 100 HAVING random() < 0.5 + (n % 100) * 0) t;
SELECT count(*) BETWEEN 10 AND 90 FROM (SELECT DISTINCT n % 100 FROM generate_series(1, 5000) n) t WHERE random() < 0.5;
SELECT count(*) FROM (SELECT id FROM lines EXCEPT SELECT id FROM lines) t WHERE random() < 0.5;
SELECT count(*) BETWEEN 300 AND 700 FROM (SELECT generate_series(1, 1000) FROM accounts WHERE id = 1) t WHERE random() < 0.5;
SELECT count(*) BETWEEN 2000 AND 3000 FROM generate_series(1, 10000) n WHERE random() < 0.5 AND random() < 0.5;
SELECT count(*) BETWEEN 300 AND 700, min(a.id), max(a.id) FROM accounts a, generate_series(1, 1000) n WHERE a.id = 3 AND random() < 0.5 + n * 0;
WITH numbers AS MATERIALIZED (SELECT generate_series(1, 10000) AS n) SELECT (SELECT count(*) BETWEEN 4500 AND 5500 FROM numbers WHERE random() < 0.5), (SELECT count(*) BETWEEN 4500 AND 5500 FROM numbers WHERE random() < 0.5);
-- A sample of groups is written with whole totals.
CREATE TABLE sampled_totals (id integer PRIMARY KEY, line_count bigint);
BEGIN;
WITH totals AS (SELECT n, count(*) OVER (PARTITION BY n % 2) AS line_count FROM generate_series(1, 1000) n) INSERT INTO sampled_totals SELECT * FROM totals WHERE random() < 0.5 LIMIT 20;
SELECT DISTINCT line_count FROM sampled_totals;
ROLLBACK;
DROP TABLE sampled_totals;
-- A volatile WITH query runs once.
WITH RECURSIVE token AS (SELECT gen_random_uuid() AS value), steps (step, value) AS (SELECT 0, NULL::uuid UNION ALL SELECT step + 1, token.value FROM steps, token WHERE step < 5) SELECT count(DISTINCT value) FROM steps;
WITH token AS (SELECT gen_random_uuid() AS value) SELECT count(DISTINCT value) FROM accounts a, LATERAL (SELECT value FROM token WHERE a.id > 0) t;
-- Each call is evaluated by itself, and once. The bounds are over ten standard deviations wide.
SELECT count(*) BETWEEN 4000 AND 6000 FROM generate_series(1, 20000) a JOIN generate_series(1, 20000) b ON a = b AND random() < 0.5 AND random() < 0.5;
SELECT count(*) BETWEEN 9000 AND 11000 FROM generate_series(1, 20000) a JOIN generate_series(1, 1) b ON a * 0 + 0.5 >= b * random();
SELECT count(*) BETWEEN 9000 AND 11000 FROM (SELECT a FROM generate_series(1, 20000) a WHERE random() < 0.5 INTERSECT SELECT generate_series(1, 20000)) t;
SELECT count(*) BETWEEN 42000 AND 45500 FROM generate_series(1, 100000) WHERE CASE WHEN random() < 0.5 THEN 1 END = CASE WHEN random() > 0.5 THEN 1 END OR (CASE WHEN random() < 0.5 THEN 1 END IS NULL AND CASE WHEN random() > 0.5 THEN 1 END IS NULL);
SELECT count(*) BETWEEN 54000 AND 58500 FROM generate_series(1, 100000) WHERE random() BETWEEN 0.25 AND 0.75;
SELECT count(*) FILTER (WHERE is_inside) BETWEEN 54000 AND 58500 FROM (SELECT random() BETWEEN 0.25 AND 0.75 AS is_inside FROM generate_series(1, 100000)) t;
SELECT count(*) BETWEEN 73000 AND 77000 FROM generate_series(1, 100000) n WHERE (random() < 0.5)::integer IN (n % 2, 1 - n % 2);
