-- Each call evaluates its own volatile argument.
SELECT sum(random()) = sum(random()), avg(random()) = avg(random()), max(random()) FILTER (WHERE id > 1) = max(random()) FILTER (WHERE id > 1) FROM accounts;
SELECT count(DISTINCT total) FROM (SELECT ARRAY[sum(random()), sum(random()), sum(random())] AS totals FROM accounts) t, unnest(totals) total;
SELECT array_agg(n ORDER BY random()) = array_agg(n ORDER BY random()) FROM generate_series(1, 100) n;
SELECT sum(random()) OVER () = sum(random()) OVER () FROM accounts;
SELECT lag(random()) OVER (ORDER BY id) = lag(random()) OVER (ORDER BY id) FROM accounts;
SELECT count(random()), count(random()), count(*) FILTER (WHERE random() < 2 OR id = 1), count(*) FILTER (WHERE random() < 2 OR id = 1) FROM accounts;
SELECT array_agg(total) = array_agg(total ORDER BY total) FROM (SELECT sum(random()) AS total FROM generate_series(1, 100) n GROUP BY n ORDER BY sum(random())) t;
-- An overflow in an argument is an error.
SELECT sum(id + 2147483647) FROM accounts;
SELECT sum(32767::smallint + quantity) FROM lines;
SELECT sum(id + 9223372036854775807) FROM lines;
SELECT sum(id + 1) FROM lines;
-- FILTER guards sort keys too.
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY id / quantity) FILTER (WHERE quantity > 0), percentile_disc(0.5) WITHIN GROUP (ORDER BY amount / quantity) FILTER (WHERE quantity > 0), mode() WITHIN GROUP (ORDER BY 6 / quantity) FILTER (WHERE quantity > 0) FROM lines;
SELECT string_agg(note, ',' ORDER BY amount / quantity, id) FILTER (WHERE quantity > 0) FROM lines WHERE id < 40;
SELECT string_agg(DISTINCT (6 / quantity)::text, ',' ORDER BY (6 / quantity)::text) FILTER (WHERE quantity > 0), array_agg(DISTINCT quantity * 1.5 ORDER BY quantity * 1.5 DESC) FILTER (WHERE id > 3) FROM lines;
SELECT mode() WITHIN GROUP (ORDER BY 5 DESC), mode() WITHIN GROUP (ORDER BY 'a'::text), mode() WITHIN GROUP (ORDER BY -5.5::float8) FROM accounts;
