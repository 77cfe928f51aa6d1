-- A window adds floats in the order of its frame, which decides the last digits.
SELECT id, sum(score / 7) OVER w, avg(score / 7) OVER w, sum(weight / 7::real) OVER w, avg(weight / 7::real) OVER w FROM lines WINDOW w AS (ORDER BY id);
SELECT id, stddev(score / 7) OVER w, var_pop(weight) OVER w, covar_pop(score / 7, weight) OVER w, regr_count(score, weight) OVER w FROM lines WINDOW w AS (ORDER BY id DESC ROWS BETWEEN 40 PRECEDING AND 30 FOLLOWING);
SELECT id, sum(score / 7) FILTER (WHERE quantity > 0) OVER (PARTITION BY id % 2 ORDER BY id ROWS BETWEEN 1 FOLLOWING AND UNBOUNDED FOLLOWING) FROM lines;
SELECT id, sum(score / 7) OVER (ORDER BY id RANGE BETWEEN 50 PRECEDING AND 50 FOLLOWING EXCLUDE CURRENT ROW), sum(score / 7) OVER (ORDER BY id GROUPS UNBOUNDED PRECEDING EXCLUDE TIES) FROM lines;
SELECT id, sum(score) OVER (PARTITION BY account_id ORDER BY id ROWS BETWEEN 2 PRECEDING AND 4 PRECEDING), sum(score) OVER (PARTITION BY account_id ORDER BY id ROWS BETWEEN 4 PRECEDING AND 2 PRECEDING) FROM lines;
SELECT id, sum(0.1::float8) OVER w, sum(NULL::float8) OVER w, regr_sxy(score, score) OVER w FROM lines WINDOW w AS (ORDER BY id);
SELECT n, sum(1 / n::float8) OVER (ORDER BY n), sum(1 / n::float8) OVER (), sum(1 / n::float8) OVER (ORDER BY n ROWS 100 PRECEDING) FROM generate_series(1, 5000) n;
SELECT a.id, t.* FROM accounts a, LATERAL (SELECT sum(score / a.id) OVER (ORDER BY id) FROM lines WHERE id > a.id) t;
SELECT id, min(v) OVER w, max(v) OVER w, max(v::real) OVER w FROM (SELECT id, CASE WHEN id % 50 = 0 THEN 'NaN' ELSE score * 0 END v FROM lines) t WINDOW w AS (ORDER BY id ROWS 40 PRECEDING);
-- Each sum of squares decides by itself whether a correlation is NULL.
SELECT corr(y, x) OVER w, regr_r2(y, x) OVER w FROM (VALUES (1, 1, 'NaN'::float8), (2, 'NaN'::float8, 1), (3, 1e-105, 1e-105), (3, 2e-105, 2e-105)) t (k, y, x) WINDOW w AS (PARTITION BY k);
