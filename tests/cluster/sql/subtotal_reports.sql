-- Common reports with subtotals. Their keys share columns, and none may be refused.
SELECT extract(year FROM billed_on), extract(month FROM billed_on), extract(day FROM billed_on), sum(amount) FROM lines GROUP BY ROLLUP (1, 2, 3);
SELECT coalesce(extract(year FROM billed_on)::int, 0), coalesce(EXTRACT(MONTH FROM l.billed_on), 0), sum(amount) FROM lines l GROUP BY ROLLUP (extract(year FROM billed_on), extract(month FROM billed_on));
SELECT date_trunc('year', billed_on), date_trunc('month', billed_on) AS month, billed_on, sum(amount) FROM lines GROUP BY ROLLUP (date_trunc('year', billed_on), month, billed_on) ORDER BY 1, month, billed_on;
SELECT to_char(date_trunc('month', billed_on), 'YYYY-MM'), to_char(billed_on, 'DD'), count(*) FROM lines GROUP BY ROLLUP (date_trunc('month', billed_on), billed_on);
SELECT coalesce(to_char(billed_on, 'YYYY'), 'all'), coalesce(to_char(billed_on, 'YYYY-MM'), 'all'), coalesce(billed_on::text, 'all'), sum(amount) FROM lines GROUP BY ROLLUP (to_char(billed_on, 'YYYY'), to_char(billed_on, 'YYYY-MM'), billed_on);
SELECT date_trunc('month', billed_on)::date, billed_on, CASE WHEN GROUPING(billed_on) = 1 THEN 'total' ELSE billed_on::text END, count(*) FROM lines GROUP BY ROLLUP (1, 2);
SELECT CAST(created_at AS date), extract(hour FROM created_at), created_at, count(*) FROM lines GROUP BY ROLLUP (created_at::date, extract(hour FROM created_at), created_at);
SELECT date_trunc('month', created_at)::date, created_at::date, count(*) FROM lines GROUP BY ROLLUP (1, 2) HAVING created_at::date > '2026-02-01' OR created_at::date IS NULL;
SELECT CASE WHEN amount < 0 THEN 'refund' WHEN amount < 500 THEN 'small' ELSE 'large' END size, CASE WHEN amount > 0 THEN 'debit' END side, sum(amount) FROM lines GROUP BY CUBE (size, side);
SELECT amount > 0, amount > 1000, amount IS NULL, amount BETWEEN 5 AND 50, count(*) FROM lines GROUP BY CUBE (1, 2, 3, 4);
SELECT paid_at IS NULL, paid_at > created_at, CASE WHEN paid_at IS NULL THEN 'open' ELSE 'paid' END, count(*) FROM lines GROUP BY CUBE (1, 2) HAVING NOT paid_at IS NULL OR count(*) > 40;
SELECT id / 100, id / 10, id % 10, count(*) FROM lines GROUP BY ROLLUP (1, 2, 3);
SELECT left(name, 1), upper(name), coalesce(name, 'all'), count(*) FROM accounts GROUP BY ROLLUP (left(name, 1), name);
SELECT coalesce(region, 'none'), region, coalesce(region, 'all'), sum(credit) FROM accounts GROUP BY GROUPING SETS ((coalesce(region, 'none'), region), (coalesce(region, 'none')), ());
SELECT date_trunc('month', billed_on), billed_on, rank() OVER (PARTITION BY date_trunc('month', billed_on), GROUPING(billed_on) ORDER BY sum(amount)) FROM lines GROUP BY ROLLUP (date_trunc('month', billed_on), billed_on);
SELECT 'report' label, 2, round(sum(credit), 2), region FROM accounts GROUP BY label, 2, ROLLUP (region);
SELECT 'all' label, region, sum(credit) FROM accounts GROUP BY ROLLUP (label, region) ORDER BY label, region COLLATE "C", 3;
SELECT a.id, name, upper(region), date_trunc('month', billed_on), sum(amount) FROM accounts a JOIN lines ON account_id = a.id GROUP BY a.id, ROLLUP (4);
SELECT (SELECT region FROM accounts WHERE id = account_id), account_id, count(*) FROM lines GROUP BY ROLLUP ((SELECT region FROM accounts WHERE id = account_id), account_id);
SELECT extract(year FROM billed_on) || '-Q' || extract(quarter FROM billed_on), to_char(billed_on, 'Mon'), count(*) FROM lines GROUP BY ROLLUP (1, 2);
-- Keys that differ only in one constant argument.
SELECT substr(name, 1, 1), substr(name, 1, 2), substr(name, 2, 1), count(*) FROM accounts GROUP BY ROLLUP (1, 2, 3);
SELECT split_part(note, ',', 1), split_part(note, ',', 2), count(*) FROM lines GROUP BY ROLLUP (1, 2);
SELECT rtrim(name, '0123456789'), name, count(*) FROM accounts GROUP BY ROLLUP (1, 2);
SELECT billed_on < current_date + 30000, billed_on < current_date + 60000, count(*) FROM lines GROUP BY ROLLUP (1, 2);
SELECT paid_at < now() - interval '100 years', paid_at < now() + interval '100 years', count(*) FROM lines GROUP BY CUBE (1, 2);
