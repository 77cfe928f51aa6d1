SELECT id, billed_on + 30, billed_on - DATE '2026-01-01', billed_on + INTERVAL '1 month', billed_on - INTERVAL '1 year 2 hours', billed_on + TIME '10:30', created_at - billed_on, paid_at - created_at, paid_at + INTERVAL '1 month 1 day 1 hour' FROM lines;
SELECT id, date_trunc('month', billed_on), date_trunc('week', created_at), date_trunc('quarter', paid_at), date_trunc('hour', paid_at), date_trunc('day', paid_at, 'Asia/Tokyo'), date_trunc('month', billed_on)::date, date_bin('15 minutes', created_at, '2026-01-01') FROM lines;
SELECT id, extract(year FROM billed_on), extract(dow FROM billed_on), extract(week FROM billed_on), extract(isoyear FROM billed_on), extract(epoch FROM billed_on), extract(epoch FROM paid_at), extract(second FROM created_at), extract(hour FROM paid_at), date_part('doy', paid_at), extract(epoch FROM paid_at - created_at) / 3600, extract(month FROM billed_on) / 5 FROM lines;
SELECT extract(hour FROM DATE '2026-01-01');
SELECT date_trunc('fortnight', created_at) FROM lines;
SELECT id, age(created_at, TIMESTAMP '2026-01-31 12:00'), age(paid_at, created_at), age(billed_on, DATE '2024-02-29'), justify_interval(paid_at - created_at), (paid_at - created_at) / 7, (paid_at - created_at) * 1.5 FROM lines;
SELECT id, paid_at AT TIME ZONE 'America/New_York', created_at AT TIME ZONE 'Europe/Berlin', paid_at AT TIME ZONE 'UTC', paid_at::date, paid_at::timestamp, created_at::timestamptz, created_at::time, created_at::timestamp(0), date(created_at) FROM lines;
SELECT id, to_char(billed_on, 'YYYY-MM'), to_char(created_at, 'FMDay, FMDDth Month YYYY HH12:MI:SS.MS AM'), to_char(paid_at, 'IYYY-"W"IW-ID Q Mon DY HH24 TZ OF'), to_char(created_at - TIMESTAMP '2025-01-01', 'DD HH24:MI') FROM lines;
SELECT to_date('2026-02-03', 'YYYY-MM-DD'), to_date('20260203', 'YYYYMMDD'), to_date('3 Feb 26', 'DD Mon YY'), to_date('2026/2', 'YYYY-MM'), to_timestamp('2026-02-03 04:05:06.7 PM', 'YYYY-MM-DD HH12:MI:SS.MS AM'), to_timestamp(1770000000.5);
SELECT to_date('2026-02-30', 'YYYY-MM-DD');
SELECT make_date(2026, 2, 28), make_time(1, 2, 3.5), make_timestamp(2026, 1, 2, 3, 4, 5), make_timestamptz(2026, 7, 2, 3, 4, 5), make_interval(days => 3, mins => 90), INTERVAL '3' DAY, INTERVAL '1.5 months', -INTERVAL '1 day -2 hours';
SELECT make_date(2026, 2, 29);
SELECT DATE '2026-13-01';
SELECT DATE 'soon';
SELECT DATE '2026-01-31' + INTERVAL '1 month', DATE 'infinity' + 1, TIMESTAMP '-infinity' < '2026-01-01', DATE '0044-03-15 BC', isfinite(DATE 'infinity'), INTERVAL '1 month' = INTERVAL '30 days', INTERVAL '1 day -1 hour' < INTERVAL '23.5 hours', TIME '23:00' + INTERVAL '2 hours';
SELECT day::date FROM generate_series(DATE '2026-01-31', DATE '2026-06-01', INTERVAL '1 month') AS day;
SELECT generate_series(TIMESTAMP '2026-03-08', '2026-03-07', '-6 hours');
SELECT id FROM lines WHERE billed_on >= TIMESTAMP '2026-02-01 00:00:01' AND billed_on < date_trunc('month', TIMESTAMPTZ '2026-04-15') AND billed_on <> TIMESTAMP '2026-02-04 12:00';
SELECT id FROM lines WHERE billed_on BETWEEN '2026-01-01' AND '2026-01-31' OR paid_at < '2026-03-10' OR created_at::date = billed_on OR paid_at - created_at > '200 days';
SELECT now() = current_timestamp, current_date = now()::date, localtimestamp = now()::timestamp, now() - INTERVAL '1 hour' < statement_timestamp();
SELECT billed_on + billed_on FROM lines;
SELECT n, date_trunc('month', day), to_char(day, 'FMDay, DD Month YYYY'), extract(week FROM day), day + n / 70, day + INTERVAL '1 month', date_trunc('year', nullif(day, DATE '2027-01-01')) FROM (SELECT n, DATE '2026-01-30' + n / 100 * 7 AS day FROM generate_series(0, 5000) AS n) AS days WHERE n % 3 <> 1;
SELECT id, (created_at, paid_at) OVERLAPS (DATE '2026-02-01', DATE '2026-03-15'), (billed_on, billed_on + 30) OVERLAPS (DATE '2026-02-04', NULL) FROM lines;
-- Equal intervals with different fields are different operands.
SELECT billed_on + INTERVAL '1 month', billed_on + INTERVAL '30 days', paid_at + INTERVAL '24 hours', paid_at + INTERVAL '1 day' FROM lines
SELECT id, sum(amount) OVER (ORDER BY billed_on RANGE '1 month' PRECEDING), sum(amount) OVER (ORDER BY billed_on RANGE '30 days' PRECEDING) FROM lines
SELECT (SELECT DATE '2026-01-31' + term) FROM (VALUES (INTERVAL '1 month'), ('30 days')) AS terms(term)
SELECT date_add(paid_at, '1 month', 'Europe/Berlin'), date_subtract(paid_at, '30 days', 'America/New_York'), date_add(paid_at, '1 day'), date_subtract(paid_at, '1 day') FROM lines
SELECT paid_at AT TIME ZONE '+02', created_at AT TIME ZONE 'UTC-05:30', (billed_on, INTERVAL '1 month') OVERLAPS (created_at, paid_at), (created_at, created_at) OVERLAPS (billed_on, INTERVAL '9 days') FROM lines
