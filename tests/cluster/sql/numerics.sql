SELECT 1, 2147483648, -2147483648, 9223372036854775808, 1.50, .5, 1e3, 1.5e-3, 0x1F, 1_000, -0.0;
SELECT 7 / 2, -7 / 2, 7 % -2, 7::smallint / 2::smallint, 7::bigint / 2, 7 / 2.0, 2 ^ 10, 2.0 ^ 10, 1 << 4, 6 # 3, ~5, @ -3;
SELECT 1 / 0;
SELECT 1 % 0;
SELECT 1.0 / 0;
SELECT 1::float8 / 0;
SELECT amount / (quantity - quantity) FROM lines;
SELECT 2147483647 + 1;
SELECT 32767::smallint + 1::smallint;
SELECT 9223372036854775807 * 2;
SELECT (-2147483648) / -1;
SELECT abs(-2147483648);
SELECT 1e308::float8 * 10;
SELECT 1 / 3.0, 10 / 3.0, 100000 / 3.0, 1 / 30000.0, 0 / 7.0, 12345678901234567890.123 / 0.007, -2 / 3.000000000000000000000000;
SELECT 123456789012345678901234567890123456789012.5 * 2, 1e40 + 1, 1e-40 + 1;
SELECT 0.1 + 0.2 = 0.3, 1.0 = 1.00, 1 / 2.0 = 0.5, 1 / 3.0 < 0.34, -1 / 3.0 < -0.33, 2 = 4 / 2.0;
SELECT id, amount + discount, amount - 1, amount * rate, amount * quantity * (1 - rate), amount * amount, total * total, -amount, abs(amount) FROM lines;
SELECT id, amount / nullif(quantity, 0), amount / 3, total / amount, amount % 7.5, div(amount, 3), mod(quantity, 3) FROM lines;
SELECT id, round(amount), round(amount, 2), round(amount, 6), round(amount, -2), trunc(amount, 1), floor(amount), ceil(amount), sign(amount), round(amount, quantity) FROM lines;
SELECT id, round(amount * rate / 12, 2), (amount / 7)::numeric(10,3), (amount / 7)::integer, amount::integer, amount::numeric(8,1), amount::numeric, amount::float8, amount::real, amount::text FROM lines;
SELECT round(2.5), round(-2.5), round(2.5::float8), round(5), 2.5::integer, 2.5::float8::integer, 9.995::numeric(4,2), 0.5::numeric(1,0);
SELECT 9.995::numeric(3,2);
SELECT amount::numeric(3,1) FROM lines;
SELECT total::integer FROM lines;
SELECT '12x'::numeric;
SELECT '1.5'::integer;
SELECT 1.1::float8::numeric, 1.1::real::numeric, 1e20::float8::numeric, 0.1::real::float8, ' 42 '::integer, '1.500'::numeric, true::integer, 2::boolean;
SELECT id, coalesce(discount, 0), coalesce(amount, discount, 0), amount - coalesce(discount, 0), coalesce(discount, 0) * rate, coalesce(discount, 0) + 1, -coalesce(discount, 1) FROM lines;
SELECT id, CASE WHEN quantity > 3 THEN amount WHEN quantity > 1 THEN discount ELSE 0 END, CASE WHEN quantity > 3 THEN amount / 3 ELSE 1.5 END FROM lines;
SELECT id, greatest(amount, 0), least(amount, discount, 100), nullif(discount, 0), greatest(quantity, 2), greatest(amount / 3, discount) FROM lines;
SELECT id FROM lines WHERE amount > 100.00005 AND amount <= 3000 / 7.0 AND rate <> 1 / 3.0;
SELECT id FROM lines WHERE rate < 1e30 AND rate > -1e30 AND discount = 3 / 4.0;
SELECT id FROM lines WHERE discount IN (0.75, 1.500, 3, 9 / 4.0) OR amount / 3 BETWEEN 10 AND 50;
SELECT id, amount / 3 AS third FROM lines ORDER BY third DESC, id;
SELECT round(amount / 500, quantity) AS bucket, count(*) FROM lines WHERE quantity = 0 GROUP BY 1 ORDER BY 1;
SELECT count(*), count(DISTINCT x) FROM (VALUES (1), (1.0), (1.00), (2.5), (-2.50), (-2.5), (0), (0.0)) AS t(x);
SELECT round(x, 3), count(*) FROM (VALUES (1), (1.0), (1.00), (2.5), (2.50), (NULL)) AS t(x) GROUP BY x;
SELECT x FROM (VALUES (10), (9.5), (-10), (-9.5), (0), (0.001), (-0.001), (1e30), (-9.55), (9.55)) AS t(x) ORDER BY x;
SELECT count(*) FROM (SELECT 1.0 UNION SELECT 1.00 UNION SELECT 2 / 2.0) AS t;
SELECT round(x, 2) FROM (SELECT discount / 1 FROM lines INTERSECT SELECT rate * 10 FROM lines) AS t(x);
SELECT round(x, 2) FROM (SELECT discount / 1 FROM lines EXCEPT ALL SELECT quantity FROM lines) AS t(x);
SELECT a.id, b.id FROM lines a JOIN lines b ON a.discount / 2 = b.discount;
SELECT sqrt(2.0), sqrt(1e10), exp(1.0), ln(2.0), ln(1.0001), log(100.0), log(2, 1024.0), power(1.05, 12), power(1.05, -3), power(2.0, 0.5), 1.01 ^ 365;
SELECT scale(1.500), min_scale(1.500), trim_scale(1.500), width_bucket(5.35, 0.024, 10.06, 5), gcd(12, 18), lcm(4, 6);
SELECT sqrt(-1.0);
SELECT ln(0.0);
SELECT id, weight * 2, weight + weight, weight * rate, score / 3, score + amount, sqrt(abs(score)), floor(score), weight = 0.25, score::numeric FROM lines;
SELECT id, to_char(amount, 'FM999,999,990.00'), to_char(amount, '9999.99'), to_char(amount, 'S0000.0'), to_char(amount, '$9G999D99PR'), to_char(amount, '999MI'), to_char(id, 'FM0000'), to_char(rate, '9.99'), to_char(discount, 'FM99.99') FROM lines;
SELECT id, total::real, total::float8 * 3, total::real::float8 FROM lines;
SELECT id FROM lines WHERE quantity <> 0 AND amount / quantity > 100 AND 10 / quantity < 9;
SELECT * FROM (SELECT id, amount / quantity AS price FROM lines WHERE quantity <> 0) AS t WHERE price > 100;
SELECT id, CASE WHEN quantity = 0 THEN 0 ELSE amount / quantity END, CASE WHEN quantity <> 0 THEN amount / quantity END, coalesce(nullif(quantity = 0, false)::integer, 7 / quantity), coalesce(nullif(quantity = 0, false)::integer, 7 / quantity + 1) FROM lines;
SELECT round(a / b, 2), (a / b)::numeric(30,20), round(a / b) FROM (VALUES (1, 8), (-1, 8), (1, -3), (5, 2), (4999999999999999999, 1000000000000000000), (999999999, 200000000)) AS t(a, b);
SELECT round(0.1249999999999999999999 / 1, 2), round(12499999999999999999999 / 100000000000000000000000, 2);
-- Type modifiers
SELECT amount, +amount, amount::numeric, 1.5, 1.5::numeric(4,2), round(amount, 4), nullif(amount, 0) FROM lines
SELECT coalesce(amount, amount), coalesce(amount, 0), greatest(amount, amount), least(amount, NULL), CASE WHEN id > 1 THEN amount END, CASE WHEN id > 1 THEN amount ELSE amount END FROM lines
SELECT amount, (SELECT amount FROM lines WHERE id = 1), ARRAY[amount], (ARRAY[amount])[1], min(amount), max(amount), sum(amount), sum(id) FROM lines GROUP BY amount
WITH t AS (SELECT amount, amount + 1 AS computed FROM lines) SELECT * FROM t a FULL JOIN t b USING (amount, computed)
SELECT amount, amount, amount FROM lines UNION SELECT amount, amount + 0, NULL FROM lines
VALUES (1::numeric(4,2), 1::numeric(4,2), 'a'::varchar(3)), (2::numeric(4,2), 2.00, 'b'::varchar(3))
SELECT 0.1::real IN (0.1, rate), 0.1::real IN (0.1, 0.2), 0.1::real IN (0.1), 0.1 IN (0.1::real, 1), 16777217 IN (weight, 16777216), '5' IN (id, note) FROM lines
SELECT power(0.1, 100.0), -3e-45 * 1e-30, 1e-60 + 0, exp(-1234.5), 0e-70 + 0, 1 / 1e60
SELECT width_bucket(score, 0, 3, 5), width_bucket(weight, 3, 1, 4), width_bucket(id, 0, 100, 7), width_bucket(score, -1e308, 1e308, 4) FROM lines
SELECT n, 10 ^ (n / 2.0), 100 ^ (n * 0.5), 0.01 ^ (n * 0.5), power(1000, n / 3.0) FROM generate_series(-12, 12) n;
