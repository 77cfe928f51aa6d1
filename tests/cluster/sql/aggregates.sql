SELECT count(*), count(amount), sum(quantity), sum(account_id), sum(id), sum(amount), sum(total), sum(weight), sum(score) FROM lines;
SELECT avg(quantity), avg(account_id), avg(id), avg(amount), avg(total), avg(weight), avg(score), avg(amount / 3), avg(DISTINCT quantity) FROM lines;
SELECT min(amount), max(amount / 7), min(note), max(billed_on), min(created_at), max(paid_at), max(paid_at - created_at), min(name) FROM lines JOIN accounts ON accounts.id = account_id;
SELECT count(*), sum(amount), avg(amount), max(amount), coalesce(sum(amount), 0), array_agg(id), string_agg(note, ','), sum(amount / 3), stddev(amount) FROM lines WHERE id < 0;
SELECT account_id, sum(amount * rate), round(avg(amount), 2), sum(amount) / count(*), sum(amount * quantity * (1 - rate)), 100 * sum(discount) / nullif(sum(amount), 0) FROM lines GROUP BY account_id;
SELECT account_id, sum(CASE WHEN id > 110 THEN amount ELSE 0 END), avg(coalesce(discount, 0)), sum(amount) FILTER (WHERE quantity > 5), count(DISTINCT quantity), count(DISTINCT (quantity, discount)) FROM lines GROUP BY 1;
SELECT account_id, avg(amount) AS mean FROM lines GROUP BY account_id HAVING avg(amount) > 500 AND count(*) > 1 ORDER BY mean DESC;
SELECT date_trunc('month', billed_on) AS month, extract(year FROM billed_on), sum(amount) FROM lines GROUP BY month, 2 ORDER BY 1;
SELECT quantity + 1, (quantity + 1) * 2, count(*) FROM lines GROUP BY quantity + 1;
SELECT coalesce(discount, -1) AS discount, count(*) FROM lines GROUP BY coalesce(discount, -1) ORDER BY 1;
SELECT a.id, a.name, a.credit, sum(l.amount) FROM accounts a LEFT JOIN lines l ON l.account_id = a.id GROUP BY a.id;
SELECT region, is_active, sum(credit), grouping(region, is_active) FROM accounts GROUP BY ROLLUP (region, is_active);
SELECT region, credit / 1000 > 0, count(*) FROM accounts GROUP BY CUBE (region, 2);
SELECT region, credit / 3, count(*) FROM accounts GROUP BY GROUPING SETS ((region), (credit / 3), ());
SELECT count(*) FROM accounts GROUP BY ();
SELECT 1 FROM accounts HAVING count(*) > 1;
SELECT region, string_agg(name, ', ' ORDER BY id DESC), array_agg(credit ORDER BY id), array_agg(name ORDER BY name), bool_and(is_active), bool_or(is_active), bit_or(id) FROM accounts GROUP BY region;
SELECT string_agg(DISTINCT region, '|'), array_agg(DISTINCT parent_id), array_agg(opened_on ORDER BY credit / 3, id) FROM accounts;
SELECT stddev(amount), variance(amount), var_pop(quantity), stddev_pop(id), round(stddev(score)::numeric, 9) FROM lines;
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY amount), percentile_disc(0.9) WITHIN GROUP (ORDER BY amount DESC), mode() WITHIN GROUP (ORDER BY quantity), percentile_cont(0.3) WITHIN GROUP (ORDER BY paid_at - created_at) FROM lines;
SELECT sum(paid_at - created_at), avg(paid_at - created_at) FROM lines;
SELECT name, count(*) FROM accounts;
SELECT name FROM accounts GROUP BY region;
SELECT id FROM accounts WHERE count(*) > 1;
SELECT sum(count(*)) FROM accounts;
SELECT sum(name) FROM accounts;
SELECT id FROM accounts GROUP BY 5;
SELECT id, sum(amount) OVER (PARTITION BY account_id ORDER BY billed_on, id), avg(amount) OVER (PARTITION BY account_id), amount / sum(amount) OVER (), count(*) OVER () FROM lines;
SELECT id, row_number() OVER w, rank() OVER w, dense_rank() OVER (ORDER BY quantity), ntile(4) OVER w, percent_rank() OVER w, cume_dist() OVER w FROM lines WINDOW w AS (ORDER BY amount / 3 DESC, id);
SELECT id, lag(amount) OVER w, lead(amount, 2, 0) OVER w, amount - lag(amount, 1) OVER w, first_value(note) OVER w, last_value(billed_on) OVER w, nth_value(id, 2) OVER w FROM lines WINDOW w AS (PARTITION BY account_id ORDER BY id);
SELECT id, sum(amount / 3) OVER (ORDER BY id ROWS BETWEEN 2 PRECEDING AND 1 FOLLOWING), max(amount / 3) OVER (ORDER BY id ROWS 3 PRECEDING), sum(coalesce(discount, 0)) OVER (ORDER BY id ROWS 1 PRECEDING EXCLUDE CURRENT ROW) FROM lines;
SELECT id, sum(amount) OVER (ORDER BY billed_on RANGE INTERVAL '30 days' PRECEDING), count(*) OVER (ORDER BY quantity RANGE BETWEEN 1 PRECEDING AND 1 FOLLOWING), count(*) OVER (ORDER BY discount DESC RANGE 0.5 PRECEDING), count(*) OVER (ORDER BY paid_at RANGE '1 week' PRECEDING), count(*) OVER (ORDER BY quantity GROUPS 1 PRECEDING) FROM lines;
SELECT account_id, sum(sum(amount)) OVER (ORDER BY account_id), rank() OVER (ORDER BY avg(amount)) FROM lines GROUP BY account_id;
SELECT id FROM lines WHERE row_number() OVER () = 1;
SELECT rank() FROM lines;
SELECT sum(amount / quantity) FILTER (WHERE quantity <> 0), avg(100 / quantity) FILTER (WHERE quantity > 0), sum(coalesce(discount, 0)) FILTER (WHERE id < 3) FROM lines;
SELECT id, sum(amount / 3) OVER w, stddev(amount) OVER w, max(rate / 7) OVER w, sum(weight) OVER w, min(paid_at - created_at) OVER w FROM lines WINDOW w AS (PARTITION BY account_id)
SELECT id, sum(id) OVER (ROWS UNBOUNDED PRECEDING), lag(id) OVER (), lead(id) OVER (), first_value(id) OVER () FROM (SELECT 1 AS id UNION ALL SELECT 2 UNION ALL SELECT 3) AS ids
SELECT id, first_value(id) OVER (ROWS 1 PRECEDING), lag(id, 200, 3) OVER (), lead(id) OVER (), sum(id) OVER (ROWS CURRENT ROW) FROM (SELECT id FROM lines ORDER BY billed_on, id) AS ids
SELECT a.id, a.name, l.billed_on - a.opened_on, count(*) FROM accounts a JOIN lines l ON l.account_id = a.id GROUP BY a.id, l.billed_on - a.opened_on
-- A correlated query without input rows still has the group of the empty grouping set.
SELECT id, (SELECT 1 FROM (SELECT sum(amount) FROM lines WHERE account_id = a.id * 2) AS total), (SELECT a.id FROM lines WHERE account_id = a.id * 2 HAVING true), (SELECT 1 IN (max(id), 1) FROM lines WHERE account_id = a.id * 2) FROM accounts a
SELECT id, (SELECT grouping(quantity) FROM lines WHERE account_id = a.id * 2 GROUP BY ROLLUP (quantity) ORDER BY 1 DESC LIMIT 1) FROM accounts a
SELECT corr(amount, quantity), covar_pop(amount, id), covar_samp(amount, id), regr_slope(amount, id), regr_intercept(amount, id), regr_r2(amount, id), regr_count(amount, id), regr_avgx(amount, id), regr_avgy(amount, id), regr_sxx(score, id), regr_syy(score, id), regr_sxy(score, id) FROM lines GROUP BY account_id
SELECT corr(id, 1), regr_r2(1, id), regr_slope(id, 1), covar_samp(id, id) FILTER (WHERE id = 1), regr_count(id, NULL), corr(id, 10 / quantity) FILTER (WHERE quantity <> 0) FROM lines
SELECT percentile_cont(ARRAY[0.9, NULL, 0.5]) WITHIN GROUP (ORDER BY amount), percentile_disc(ARRAY[0, 0.25]) WITHIN GROUP (ORDER BY discount) FROM lines GROUP BY quantity
-- The total is a chunk with one constant key, which must not affect how later keys are partitioned.
SELECT id, count(*) FROM (SELECT id FROM lines GROUP BY ROLLUP (quantity, id) UNION ALL SELECT id FROM lines) AS ids GROUP BY id
SELECT id, count(*) OVER (ORDER BY quantity RANGE BETWEEN 2 PRECEDING AND 0 PRECEDING), count(*) OVER (ORDER BY discount DESC RANGE BETWEEN 0.0 FOLLOWING AND 1 FOLLOWING), count(*) OVER (ORDER BY billed_on RANGE BETWEEN INTERVAL '0 days' FOLLOWING AND '9 days' FOLLOWING) FROM lines
SELECT id, count(*) OVER (ORDER BY billed_on RANGE BETWEEN '1 month' PRECEDING AND '1 day' PRECEDING), count(*) OVER (ORDER BY score RANGE BETWEEN 0.5 FOLLOWING AND 2 FOLLOWING), count(*) OVER (ORDER BY rate RANGE BETWEEN 1 PRECEDING AND 0.01 PRECEDING), count(*) OVER (ORDER BY quantity RANGE BETWEEN 3 PRECEDING AND 1 PRECEDING) FROM lines
SELECT id, count(*) OVER (ORDER BY id ROWS BETWEEN 3 FOLLOWING AND 1 FOLLOWING), count(*) FILTER (WHERE is_active) OVER (ORDER BY id RANGE BETWEEN 1 PRECEDING AND 4 PRECEDING), count(*) FILTER (WHERE is_active) OVER (ORDER BY id) FROM accounts
SELECT sum(id) OVER (ORDER BY id ROWS NULL::integer PRECEDING) FROM accounts
SELECT sum(id) OVER (ORDER BY opened_on RANGE nullif(INTERVAL '1 day', '1 day') PRECEDING) FROM accounts
SELECT sum(1e308::float8) FROM accounts
SELECT sum(3e38::real) FROM accounts GROUP BY region
SELECT avg(1e308::float8) OVER (ORDER BY id) FROM accounts
SELECT stddev(id * 1e200::float8) FROM accounts
SELECT covar_pop(id, id * 1e200::float8) FROM accounts
SELECT sum(x), avg(x), var_pop(x), regr_sxx(x, x), regr_avgx(1, x) FROM (VALUES (1::float8), ('Infinity'), (2)) t (x)
SELECT id, sum(id) OVER (PARTITION BY region, region), sum(id) OVER (PARTITION BY region, is_active) FROM accounts
SELECT count(DISTINCT md5(joined)) FROM (SELECT string_agg(repeat((n / 10)::text, 4), ',') OVER (PARTITION BY n / 10) AS joined FROM generate_series(1, 150000) n) t
SELECT id, string_agg(note, nullif(id % 3, 0)::text) OVER (ORDER BY id ROWS 40 PRECEDING) FROM lines
