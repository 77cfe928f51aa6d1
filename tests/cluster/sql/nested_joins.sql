-- A condition with an operation that can fail is still a join condition across derived tables. As cross products, these have 10^12 rows.
CREATE TABLE days (day bigint, label text, due_on date);
INSERT INTO days SELECT n, n, DATE '2000-01-01' + n FROM generate_series(0, 9999) n;
SET statement_timeout = '60s';
SELECT count(*) FROM days c JOIN (SELECT x.day FROM days b JOIN (SELECT d.day FROM days a JOIN days d ON a.day = d.day + 7) x ON b.day = x.day + 14) y ON c.day = y.day + 21;
SELECT count(*) FROM days c, (SELECT x.day FROM days b, (SELECT d.day FROM days a, days d WHERE a.day = d.day * 2) x WHERE b.day = x.day * 3) y WHERE c.day = y.day * 4;
SELECT count(*) FROM days c JOIN (SELECT x.due_on FROM days b JOIN (SELECT d.due_on FROM days a JOIN days d ON a.day = d.label::int) x ON b.due_on = x.due_on + 14) y ON c.due_on = y.due_on - 21;
WITH x AS (SELECT d.day FROM days a JOIN days d ON a.day = d.day + 7), y AS (SELECT x.day FROM days b JOIN x ON b.day = x.day + 14) SELECT count(*) FROM y LEFT JOIN days c ON c.day = y.day + 21;
SELECT count(*) FROM (SELECT * FROM (SELECT a.day AS first_day, b.day AS second_day, c.day + 1 AS third_day FROM days a, days b, days c) x WHERE first_day > 5) y WHERE first_day = second_day + 7 AND second_day = third_day + 7;
SELECT count(*) FROM (SELECT a.id, b.parent_id - 1 AS divisor FROM accounts a, accounts b WHERE b.parent_id <> 1) x WHERE id / divisor = id;
UPDATE days c SET label = 'late' FROM (SELECT x.day FROM days b JOIN (SELECT d.day FROM days a JOIN days d ON a.day = d.day + 7) x ON b.day = x.day + 14) y WHERE c.day = y.day + 21;
CREATE TABLE reminders (day_offset bigint, id bigint);
INSERT INTO reminders SELECT n % 10000, n FROM generate_series(1, 20000) n;
SELECT count(*) FROM days c JOIN (SELECT * FROM days b JOIN (SELECT * FROM days a JOIN reminders ON a.day = day_offset + 7) x ON b.day = x.day_offset + 14) y ON c.day = y.day_offset + 21;
DROP TABLE reminders;
RESET statement_timeout;
DROP TABLE days;
