-- The DDL statement fixes the values of the literals in a default.
CREATE TABLE stamps (id integer DEFAULT (NULL), a timestamptz DEFAULT '2026-01-01 00:00', b timestamptz DEFAULT '2026-01-01 00:00'::timestamptz, c timestamptz DEFAULT timestamptz E'2026-01-01', d timestamptz DEFAULT (($$2026-01-01$$)), e timestamptz DEFAULT least(now(), '2020-01-01') + interval '1 hour', f numeric(20,0) DEFAULT extract(epoch FROM CAST('2026-01-01' AS timestamptz)), g timestamptz DEFAULT ('{2026-01-01}'::timestamptz[])[1], h timestamptz DEFAULT (CASE WHEN current_user <> 'é' THEN '2026-01-01' ELSE now() END));
-- These conversions depend on the inserting session in PostgreSQL too.
ALTER TABLE stamps ADD i timestamptz DEFAULT timestamp '2026-01-01', ADD j timestamptz DEFAULT '2026-01-01'::text::timestamptz, ADD k date DEFAULT timestamptz '2026-01-01 20:00', ADD l timestamptz, ADD m date DEFAULT date '01/30/2026';
ALTER TABLE stamps ALTER l SET DEFAULT timestamp with time zone '2026-06-01';
SET TimeZone = 'Asia/Tokyo'; SET DateStyle = DMY;
INSERT INTO stamps (id) VALUES (1);
SET TimeZone = 'UTC'; RESET DateStyle;
SELECT * FROM stamps;
-- A default that INSERT would refuse is refused at once.
CREATE TABLE invalid (a boolean DEFAULT 0);
CREATE TABLE invalid (a uuid DEFAULT md5('a'));
CREATE TABLE invalid (a bigint DEFAULT count(*));
CREATE TABLE invalid (a integer DEFAULT generate_series(1, 1));
CREATE TABLE invalid (a integer DEFAULT 'x');
ALTER TABLE stamps ADD z integer DEFAULT true;
ALTER TABLE stamps ALTER id SET DEFAULT row_number() OVER ();
DROP TABLE stamps;
