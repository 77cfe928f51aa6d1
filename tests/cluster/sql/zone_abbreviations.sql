SELECT name, timestamptz '2025-01-31 12:00+00' AT TIME ZONE name, ('2012-07-01 12:00 ' || name)::timestamptz FROM string_to_table('HST AKST AKDT PST MST PDT CST MDT CDT EST AST EDT NFT NST ADT PMST WGT NDT PMDT WGST AZOT EGT AZOST EGST GMT UCT UT UTC WET Z ZULU BST CET MET MEZ WETDST BDST CEST CETDST EET MEST MESZ METDST EEST EETDST FET MSD MSK VOLT JST', ' ') name;
-- The abbreviations of the session's zone take precedence.
SET TimeZone = 'Asia/Shanghai';
SELECT timestamptz '2025-01-31 12:00:00 CST', timestamptz '2025-01-31 12:00 cdt', timestamptz '2025-01-31 12:00 PST';
SELECT id FROM lines WHERE to_char(paid_at, 'YYYY-MM-DD HH24:MI:SS.US TZ')::timestamptz = paid_at;
SELECT paid_at AT TIME ZONE 'CST', created_at AT TIME ZONE 'CST', date_trunc('day', paid_at, 'CST'), date_add(paid_at, '1 month', 'CST'), make_timestamptz(2025, 1, 1, 0, 0, 0, 'CST') FROM lines WHERE id < 20;
SET TimeZone = 'Asia/Manila';
SELECT timestamptz '2025-01-31 12:00:00+00' AT TIME ZONE 'PST';
SET TimeZone = 'America/Havana';
SELECT timestamptz '2025-07-31 12:00 CST', timestamptz '2025-01-31 12:00 CDT';
-- KST has had two offsets.
SET TimeZone = 'Asia/Seoul';
SELECT (day || ' KST')::timestamptz, day::timestamp AT TIME ZONE 'KST', day::timestamptz AT TIME ZONE 'KST' FROM unnest(ARRAY['1900-01-01', '1950-01-01', '1958-01-01', '1958-07-01', '2025-01-01']) day (day);
SELECT timestamp 'infinity' AT TIME ZONE 'KST', timestamptz '-infinity' AT TIME ZONE 'KST';
SET TimeZone = 'CST-8';
SELECT timestamptz '2025-01-31 12:00 CST', timestamptz '2025-01-31 12:00 UTC';
SET TimeZone = 'GMT-3';
SELECT timestamptz '2025-01-31 12:00 GMT', timestamp '2025-01-31 12:00' AT TIME ZONE '+03';
SET TimeZone = 'America/Sao_Paulo';
SELECT timestamp '2025-01-31 12:00' AT TIME ZONE '-03', timestamp '2025-01-31 12:00' AT TIME ZONE '-05';
SET TimeZone = '-03:00';
SELECT timestamptz '2026-01-15 12:00+00' AT TIME ZONE '+03', timestamptz '2026-01-15 12:00+00' AT TIME ZONE '-03:00';
-- BST has also been a standard time.
SET TimeZone = 'Europe/London';
SELECT date_trunc('day', timestamptz '2026-01-15 12:00+00', 'BST'), timestamptz '2026-01-15 12:00 BST';
