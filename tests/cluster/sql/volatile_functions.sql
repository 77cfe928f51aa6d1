-- Each result is certain, or its bounds are at least 10 standard deviations from the mean.
-- A random condition selects result rows, not the input rows of an aggregate, DISTINCT or a join.
SELECT min(row_count) FROM (SELECT count(*) AS row_count FROM generate_series(1, 20000) n GROUP BY n % 1000 HAVING random() < 0.5) g
SELECT min(row_count) FROM (SELECT k, count(*) AS row_count FROM (SELECT n % 1000 AS k FROM generate_series(1, 20000) n) s GROUP BY k HAVING random() + k * 0 < 0.5 AND k > 3) g
SELECT count(*) BETWEEN 330 AND 670 FROM (SELECT DISTINCT n % 1000 FROM generate_series(1, 20000) n) d WHERE random() < 0.5
SELECT count(*) BETWEEN 330 AND 670 FROM (SELECT DISTINCT ON (n % 1000) n % 1000 FROM generate_series(1, 20000) n) d WHERE gen_random_uuid()::text < '8'
SELECT count(*) BETWEEN 330 AND 670 FROM (SELECT n FROM generate_series(1, 1000) n EXCEPT SELECT 0) e WHERE floor(random() * 4)::integer IN (0, 1)
SELECT count(DISTINCT a), count(DISTINCT b) FROM generate_series(1, 100) a, generate_series(1, 100) b WHERE random() < 0.5
SELECT count(DISTINCT a.id) FROM accounts a JOIN (SELECT n % 3 + 1 AS id FROM generate_series(1, 600) n) b ON a.id = b.id WHERE random() < 0.5
-- An operand is evaluated once for each row.
SELECT count(*) FROM generate_series(1, 2000) WHERE floor(random() * 2)::integer IN (0, 1)
SELECT count(*) FROM generate_series(1, 2000) WHERE floor(random() * 2)::numeric NOT IN (0, 1)
SELECT count(*) FROM generate_series(1, 2000) WHERE floor(random() * 2)::integer = ANY (ARRAY[0, 1])
SELECT count(*) BETWEEN 4500 AND 5500 FROM generate_series(1, 10000) WHERE random() < ALL (ARRAY[0.5, 0.5])
SELECT DISTINCT cardinality(array_remove(ARRAY[1, 1, 1], floor(random() * 2)::integer)) FROM generate_series(1, 2000)
SELECT DISTINCT CASE WHEN random() < 0.5 THEN ARRAY[1] END || NULL::integer[] FROM generate_series(1, 2000)
SELECT count(n + 1) FILTER (WHERE random() < 0.5) BETWEEN 4500 AND 5500 FROM generate_series(1, 10000) n
SELECT avg(n - n + 3) FILTER (WHERE random() < 0.5) FROM generate_series(1, 10000) n
SELECT avg(CASE WHEN random() < 0.5 THEN 7 END), avg(nullif(floor(random() * 2), 0)), avg(CASE WHEN random() < 0.5 THEN 1.25 END) FROM generate_series(1, 10000)
SELECT n % 3, avg(CASE WHEN random() < 0.5 THEN INTERVAL '2 hours' END), avg(CASE WHEN random() < 0.5 THEN 5::bigint END) FROM generate_series(1, 3000) n GROUP BY 1
SELECT avg(random()), avg((random() * 9)::integer) FROM accounts WHERE id < 0
SELECT avg(random()) BETWEEN 0.45 AND 0.55, avg(DISTINCT floor(random() * 3)) FROM generate_series(1, 10000)
SELECT array_agg(n ORDER BY key) = array_agg(n ORDER BY n), min(substr(key::text, 15, 1)), max(substr(key::text, 15, 1)) FROM (SELECT n, uuidv7() AS key FROM generate_series(1, 1000) n) t;
-- One value for each batch of 2,048 rows would give 49.
SELECT count(DISTINCT clock_timestamp()) > 100 FROM generate_series(1, 100000);
-- A volatile value that the generated SQL reads several times is computed once.
SELECT count(*), count(DISTINCT k), sum(c) FROM (SELECT floor(random() * 3)::numeric AS k, count(*) AS c FROM generate_series(1, 500) GROUP BY 1) t;
SELECT count(*), count(DISTINCT k) FROM (SELECT floor(random() * 3) * interval '1 day' AS k FROM generate_series(1, 500) GROUP BY ROLLUP (1)) t;
SELECT DISTINCT avg(nullif(floor(random() * 2), 0)) OVER () FROM generate_series(1, 500);
SELECT DISTINCT avg(n / n) FILTER (WHERE n <> 0 AND random() < 0.5) OVER (PARTITION BY random() < 0.5) FROM generate_series(0, 500) n;
SELECT account_id, avg(count(*) + floor(random())) OVER (ORDER BY account_id) FROM lines GROUP BY 1;
SELECT bool_and(c = e) FROM (SELECT c, count(*) OVER (ORDER BY r RANGE 0.1 PRECEDING) AS e FROM (SELECT random() AS r, count(*) OVER (ORDER BY random() RANGE 0.1 PRECEDING) AS c FROM lines) t) u;
SELECT bool_and(a = b AND a = c) FROM (SELECT row_number() OVER w AS a, rank() OVER w AS b, count(*) OVER (ORDER BY random()) AS c FROM lines WINDOW w AS (ORDER BY random())) t;
SELECT mode() WITHIN GROUP (ORDER BY floor(random() * 1.1)) FROM generate_series(1, 500);
SELECT array_agg(r) = array_agg(r ORDER BY r) FROM (SELECT random()::numeric AS r FROM lines ORDER BY r) t;
SELECT array_agg(r) = array_agg(r ORDER BY r) FROM (SELECT count(*) * random()::numeric AS r FROM lines GROUP BY account_id ORDER BY r) t;
SELECT DISTINCT floor(random() * 3)::numeric FROM generate_series(1, 500) ORDER BY 1;
SELECT count(*) > 1, max(k) FROM (SELECT floor(random() * 3) AS k FROM generate_series(1, 500) ORDER BY 1 FETCH FIRST ROW WITH TIES) t;
SELECT count(*) FROM (SELECT id FROM lines ORDER BY rank() OVER (ORDER BY quantity) FETCH FIRST ROW WITH TIES) t;
SELECT bool_and(n IS NOT DISTINCT FROM i) FROM generate_series(1, 1 + (random() * 99)::integer) WITH ORDINALITY t (n, i);
SELECT count(*) BETWEEN 4500 AND 5500 FROM generate_series(1, 10000) n WHERE (floor(random() * 2), n) <= (0, (SELECT 10000));
SELECT id, (floor(random()), parent_id, id) > (0, 1, 4), (nullif(floor(random()), 0), id) < (0, 5) FROM accounts;
SELECT count(*) FROM lines WHERE (id, account_id) IN (SELECT id, account_id FROM lines ORDER BY random() LIMIT 5);
SELECT count(*) FROM lines WHERE (id, account_id) = (SELECT id, account_id FROM lines ORDER BY random() LIMIT 1);
SELECT id, (0, parent_id) IN (SELECT floor(random()), 2), (0, parent_id) <> ALL (SELECT floor(random()), 2), (0, id) IN (SELECT random(), 1 WHERE false) FROM accounts;
