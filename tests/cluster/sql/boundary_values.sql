-- The scale of a power of ten.
SELECT base, exponent, power(base, exponent) FROM (SELECT 10::numeric ^ n AS base FROM generate_series(-8, 8) n) b, (SELECT n * 0.25 AS exponent FROM generate_series(-9, 9) n) e
-- Invalid dates, times and intervals.
SELECT date_bin(INTERVAL '150000000 days', TIMESTAMP '2026-05-01', TIMESTAMP '2026-01-01')
SELECT date_bin(INTERVAL '100000000 days', TIMESTAMP '2026-05-01', TIMESTAMP '2026-01-01')
SELECT TIME '09:30 Europe/Berlin'
SELECT TIME '2026-07-01 09:30 Europe/Berlin', TIME '09:30 UTC', TIME '09:30 CET', TIME '09:30 Etc/GMT+3'
SELECT INTERVAL '2.5 seconds 7 milliseconds'
SELECT INTERVAL '7 microseconds 2:30:15'
SELECT INTERVAL '1 hour 2:03.5'
SELECT INTERVAL '2 seconds 7 milliseconds', INTERVAL '1 day 2:03.5', INTERVAL '1:02:03.5', INTERVAL 'PT1.5S'
-- Invalid frames and limits.
SELECT count(*) OVER (ORDER BY score RANGE BETWEEN 'NaN' PRECEDING AND 1 FOLLOWING) FROM lines
SELECT count(*) OVER (ORDER BY weight RANGE BETWEEN 1 PRECEDING AND 'NaN' FOLLOWING) FROM lines
SELECT id FROM accounts ORDER BY region FETCH FIRST NULL ROWS WITH TIES
-- A whole row of a table ignores column aliases, unlike one of a subquery.
SELECT to_json(a) FROM accounts a(key, title) WHERE key < 3
SELECT to_json(a) FROM (SELECT id, name FROM accounts) a(key, title) WHERE key < 3
