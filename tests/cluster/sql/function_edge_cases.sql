-- With text operands, substring is the SIMILAR form.
SELECT substring('98765' FROM '2' FOR '3'), substring('98765', '2', '3'), substring('98765' FROM 2 FOR '3'), substring('98765' FROM '2' FOR 3), substr('98765', '2', '3'), substring('98765' FOR '3');
SELECT substring('abc' FROM 'a' FOR '##');
SELECT substring(name FROM '%1_' FOR '#'), substring(name, region, '') FROM accounts;
-- The largest and the smallest interval stand for the infinities.
SELECT make_interval(months => 2147483647, days => 2147483647) + interval '9223372036854775807 microseconds';
SELECT make_interval(months => 2147483647, days => 2147483647) + interval '9223372036854775806 microseconds';
SELECT make_interval(months => -2147483648, days => -2147483648) - interval '9223372036854775807 microseconds' - interval '1 microsecond';
SELECT -(make_interval(months => -2147483647, days => -2147483647) - interval '9223372036854775807 microseconds');
SELECT sum(part) FROM (VALUES (make_interval(months => 2147483647, days => 2147483647)), (interval '9223372036854775807 microseconds')) t(part);
-- The abbreviation of a time zone with a fixed offset.
SET TIME ZONE 5.5;
SELECT to_char(timestamptz '2025-01-01', 'TZ tz OF TZH:TZM');
SET TIME ZONE -3;
SELECT to_char(timestamptz '2025-01-01', 'TZ tz OF TZH:TZM');
SET TIME ZONE 0;
SELECT to_char(timestamptz '2025-01-01', 'TZ tz OF TZH:TZM');
SET TIME ZONE 'gmt+3';
SELECT to_char(timestamptz '2025-01-01', 'TZ tz OF TZH:TZM');
SET TIME ZONE '+05:30';
SELECT to_char(timestamptz '2025-01-01', 'TZ tz OF TZH:TZM');
SET TIME ZONE '<ABC>-2';
SELECT to_char(timestamptz '2025-01-01', 'TZ tz OF TZH:TZM');
SET TIME ZONE 'Asia/Kathmandu';
SELECT to_char(timestamptz '2025-01-01', 'TZ tz OF TZH:TZM');
SET TIME ZONE 'GMT';
SELECT to_char(timestamptz '2025-01-01', 'TZ tz OF TZH:TZM');
SET TIME ZONE 'utc';
SELECT to_char(timestamptz '2025-01-01', 'TZ tz OF TZH:TZM');
SELECT repeat('é', 40)::name, (name || repeat('x', 70))::name FROM accounts;
SELECT (id - 5)::oid, (id + 2147483640::bigint)::oid::integer, '-1'::oid, (-2)::smallint::oid FROM accounts;
SELECT (-id)::bigint::oid FROM accounts;
SELECT id FROM accounts LIMIT -1 OFFSET -1;
