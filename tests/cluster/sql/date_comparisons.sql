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
