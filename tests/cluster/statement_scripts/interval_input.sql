SELECT '1 ago'::interval
SELECT '1 day 2 ago'::interval
SELECT '1.5-1'::interval
SELECT '1 day 1:00 ago'::interval::text, '1-2 ago'::interval::text
