-- A hyphen after a date starts no offset.
SELECT timestamp '2026-01-31-10:30:00';
SELECT timestamp '20260131-10:30:00';
SELECT timestamptz '20260131-1030';
SELECT timestamptz '2026-01-31 -10:30', timestamptz '2026-01-31+02', timestamptz '20260131T233000-0500';
-- DateStyle gives the order of the fields.
SELECT date '01/30/2025';
SET DateStyle = 'ISO, DMY';
SELECT date '31/01/2025', timestamp '31.01.2025 10:00', date 'Jan 31 2025', date '31 Jan 2025', date '2025-01-02';
SELECT (id + 12 || '/01/2025')::date FROM accounts;
SELECT date '01/30/2025';
SET DateStyle = ISO;
SHOW DateStyle;
SET DateStyle = YMD;
SELECT date '01/28/2025';
RESET DateStyle;
SELECT date '30/01/2025';
SELECT timestamptz '01/31/2026-05', timestamptz '2026.01.31-05';
SET DateStyle = 'dmy,mdy';
-- A hyphen starts an offset only if the date starts with a digit and has one kind of separator.
SELECT timestamp 'Jan. 31 2026-10:30';
SELECT date 'Jan. 31 2026-10:30';
SELECT timestamptz '31. Jan 2026-10:30';
SELECT timestamptz 'Jan/31/2026-10:30';
SELECT timestamptz '2026/01-31-10:30';
SELECT timestamptz '2026.01/31-10:30';
SELECT timestamptz ' 2026/Jan/31-10:30', timestamptz '31.Jan.2026-05';
-- Three digits after the year are not a month.
SELECT date '2026-005-05';
