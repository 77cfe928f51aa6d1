CREATE SCHEMA stored; SET search_path = stored; SET TimeZone = 'Europe/Berlin'
CREATE TYPE state AS ENUM ('open', 'closed')
CREATE TABLE t (day date, local timestamp, instant timestamptz, CHECK ('2026-05-01' BETWEEN day AND instant))
CREATE VIEW v1 AS SELECT instant FROM t WHERE '2026-05-01 00:30' BETWEEN local AND instant
CREATE VIEW v2 AS SELECT instant FROM t WHERE '2026-05-01 23:30-09' BETWEEN SYMMETRIC instant AND day
SET TimeZone = 'America/Chicago'
INSERT INTO t VALUES ('2026-05-01', '2026-05-01 00:30', '2026-04-30 21:59+00')
INSERT INTO t VALUES ('2026-05-01', '2026-05-01 00:30', '2026-04-30 22:00+00'), ('2026-05-01', '2026-05-01 00:30', '2026-04-30 22:30+00')
INSERT INTO t VALUES ('2026-05-01', '2026-05-01 00:31', '2026-05-02 08:30+00'), ('2026-05-01', NULL, '2026-05-02 08:29+00')
INSERT INTO t VALUES ('2026-05-02', NULL, '2026-06-01')
TABLE v1 ORDER BY 1
TABLE v2 ORDER BY 1
DROP TABLE t CASCADE; CREATE SCHEMA tenant; CREATE SEQUENCE ids; CREATE SEQUENCE tenant.ids START 1000
CREATE TABLE t (a int DEFAULT nextval(CAST('ids' AS regclass)), b int DEFAULT nextval(regclass 'ids'), c int DEFAULT nextval((('ids')::regclass)), d int DEFAULT pg_catalog.nextval(CAST(('ids'::"regclass") AS pg_catalog.regclass)::regclass), e int DEFAULT currval(('ids')))
SET search_path = tenant, stored
INSERT INTO t DEFAULT VALUES RETURNING a < 1000, b < 1000, c < 1000, d < 1000, e < 1000
ALTER SEQUENCE stored.ids RENAME TO numbers
INSERT INTO t DEFAULT VALUES RETURNING a < 1000, b < 1000, c < 1000, d < 1000, e < 1000
DROP SEQUENCE numbers
SET search_path = stored; DROP SCHEMA tenant CASCADE; DROP TABLE t
CREATE DOMAIN state_name AS text CHECK (VALUE::state IS NOT NULL); PREPARE cast_name(text) AS SELECT $1::state_name::text
EXECUTE cast_name('paid')
ALTER TYPE state ADD VALUE 'paid'
EXECUTE cast_name('paid')
CREATE DOMAIN positive AS integer CHECK (VALUE > 0); CREATE TABLE t (n positive, m integer); CREATE VIEW v AS SELECT n, m FROM t
CREATE OR REPLACE VIEW v AS SELECT n::integer, m FROM t
CREATE OR REPLACE VIEW v AS SELECT n, m::positive FROM t
CREATE OR REPLACE VIEW v AS SELECT n, m, 1 AS one FROM t
CREATE TABLE g (id int, day date GENERATED ALWAYS AS ('2020-01-01 12:00') STORED, instant timestamptz GENERATED ALWAYS AS ('2020-01-01') STORED); ALTER TABLE g ALTER day TYPE timestamp
SET TimeZone = 'UTC'
INSERT INTO g VALUES (1) RETURNING *
CREATE TABLE padded (id int, code text DEFAULT 'a  ', short_code varchar(4) DEFAULT 'b ')
ALTER TABLE padded ALTER code TYPE char(5), ALTER short_code TYPE char(5)
INSERT INTO padded (id) VALUES (1) RETURNING code, short_code
ALTER TABLE padded ALTER code TYPE text, ALTER short_code TYPE varchar(6)
INSERT INTO padded (id) VALUES (2) RETURNING code, short_code
DROP SCHEMA stored CASCADE
