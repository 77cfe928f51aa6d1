-- A date compares as its local midnight, which can occur twice or not at all.
CREATE TABLE days (id integer, due_on date PRIMARY KEY);
INSERT INTO days VALUES (1, '2025-10-25'), (2, '2025-10-26'), (3, '2025-10-27'), (4, '2011-12-29'), (5, '2011-12-30'), (6, '2011-12-31'), (7, 'infinity'), (8, '-infinity');
SET TimeZone = 'Atlantic/Azores';
SELECT id FROM days WHERE due_on <= timestamptz '2025-10-26 00:30+00';
SELECT id FROM days WHERE due_on > timestamptz '2025-10-26 00:30+00';
SELECT id FROM days WHERE due_on = timestamptz '2025-10-26 00:00+00';
SELECT id FROM days WHERE timestamptz '2025-10-26 01:00+00' = due_on;
SELECT id FROM days WHERE due_on < timestamptz '2025-10-26 00:30+00';
SET TimeZone = 'Pacific/Apia';
SELECT id, due_on = timestamptz '2011-12-31 00:00', due_on < timestamptz '2011-12-31 00:00' FROM days;
SELECT id, due_on >= timestamptz 'infinity', due_on <= timestamp '-infinity', due_on >= timestamp '2025-10-26 00:00:00.000001', due_on < timestamp '2025-10-26' FROM days;
DROP TABLE days;
-- A date beyond the range of timestamps is after every finite one, and before infinity.
CREATE TABLE terms (id integer PRIMARY KEY, ends_on date, ends_at timestamptz);
INSERT INTO terms VALUES (1, '5874897-12-31', '2026-01-01'), (2, '300000-01-01', 'infinity'), (3, '2026-01-01', '2026-01-01'), (4, 'infinity', 'infinity'), (5, '4714-11-24 BC', '-infinity'), (6, NULL, NULL);
SELECT date '5874897-12-31' > timestamptz '2026-01-01', date '5874897-12-31' < timestamp 'infinity';
SELECT id, ends_on < ends_at, ends_on = ends_at, ends_at::timestamp < ends_on, ends_on IS DISTINCT FROM ends_at FROM terms;
SELECT id FROM terms WHERE ends_at < date '5874897-12-31';
SELECT id FROM terms WHERE ends_at = date '5874897-12-31';
SELECT id FROM terms WHERE id = 1 AND ends_on > now();
SELECT id FROM terms WHERE id IN (1, 2) AND ends_at BETWEEN date '2025-01-01' AND date '5874897-12-31';
SELECT id, ends_on IN (timestamp '2026-01-01', timestamp 'infinity'), ends_at IN (date '5874897-12-31') FROM terms;
SELECT id, ends_on IN (SELECT ends_at FROM terms), ends_at < ALL (ARRAY[date '5874897-12-31']), (ends_on, id) > (ends_at, 0) FROM terms;
SELECT a.id, b.id FROM terms a JOIN terms b ON a.ends_on > b.ends_at;
SELECT id FROM terms WHERE ends_on::timestamptz > ends_at;
SELECT id FROM terms WHERE ends_at IN (date '5874897-12-31', date '2026-01-01');
DROP TABLE terms;
