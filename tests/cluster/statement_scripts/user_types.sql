CREATE SCHEMA own; SET search_path = own
CREATE TYPE state AS ENUM ('draft', 'issued', 'paid', 'it''s "x", {y}', '', 'NULL')
CREATE TYPE state AS ENUM ()
CREATE TYPE other AS ENUM ('draft')
CREATE TABLE t (id int PRIMARY KEY, s state NOT NULL DEFAULT 'issued'::state, past own.state[], CHECK (s <> 'NULL'::state))
CREATE INDEX ON t (s)
INSERT INTO t VALUES (1, 'paid', '{draft,issued}'), (2, 'draft', NULL), (3, '', ARRAY['paid']::state[]), (4, DEFAULT, '{"NULL",NULL}'), (5, 'it''s "x", {y}', '{}')
INSERT INTO t VALUES (6, 'void')
INSERT INTO t VALUES (6, 'NULL')
INSERT INTO t VALUES (6, 'paid', '{void}')
INSERT INTO t VALUES (6, 'paid'::text)
INSERT INTO t SELECT 6, ('voi' || 'd')::state
INSERT INTO t SELECT 6, 'paid', ('{voi' || 'd}')::state[]
INSERT INTO t VALUES (6, 'draft'::other)
SELECT id, s::text, past::text, s > 'issued', s = ANY (past), 'paid' = ANY (past), pg_typeof(s)::text, to_json(s) FROM t ORDER BY t.s
SELECT id FROM t WHERE s = 'paid'
SELECT id FROM t WHERE s = 'void'
SELECT id FROM t WHERE s = 'paid'::text
SELECT id FROM t WHERE s = 'draft'::other
SELECT id FROM t WHERE s IN ('paid', '') AND s >= 'paid' ORDER BY s DESC LIMIT 1
SELECT id FROM t WHERE id IN (1, 2, 3) AND s < '' ORDER BY id
SELECT id FROM t ORDER BY past
SELECT min(s)::text, max(s)::text, count(DISTINCT s), array_agg(s ORDER BY s)::text, max(greatest(s, 'paid'))::text FROM t
SELECT s::text, count(*), rank() OVER (ORDER BY s) FROM t GROUP BY s ORDER BY 3
CREATE TABLE k (s state PRIMARY KEY) PARTITION BY LIST (s); CREATE TABLE k1 PARTITION OF k FOR VALUES IN ('', 'paid', 'draft'); INSERT INTO k VALUES (''), ('paid'), ('draft')
SELECT s::text FROM k ORDER BY k.s LIMIT 1
SELECT min(s)::text, max(s)::text FROM k
SELECT id FROM t JOIN k USING (s) ORDER BY id
PREPARE find_label AS SELECT id FROM t WHERE s = $1; EXECUTE find_label('paid')
CREATE VIEW v AS SELECT own.state, state 'paid' AS paid FROM (SELECT s AS state FROM t) own WHERE own.state <= CAST('issued' AS state)
CREATE VIEW w AS SELECT state::text, paid = 'draft'::state AS is_draft FROM v
CREATE TABLE copied AS SELECT s, 'a'::char(2) AS c, 1.50 AS n, ARRAY[id] AS a FROM t WHERE id = 1
PREPARE cast_label (text) AS SELECT $1::state::text
EXECUTE cast_label('void')
ALTER TYPE state ADD VALUE 'void' BEFORE 'draft'
ALTER TYPE state ADD VALUE 'void'
ALTER TYPE state ADD VALUE IF NOT EXISTS 'void'
ALTER TYPE state ADD VALUE 'late' AFTER 'missing'
ALTER TYPE state ADD VALUE 'late' AFTER 'issued'
BEGIN; ALTER TYPE state ADD VALUE 'undone'; ROLLBACK
EXECUTE cast_label('void')
EXECUTE cast_label('undone')
EXECUTE find_label('void')
ALTER TYPE state RENAME TO "Phase"
SET search_path = public; INSERT INTO own.t VALUES (6, 'void'), (7, 'late'), (8, DEFAULT); SET search_path = own
SELECT id FROM t ORDER BY s, id
SET search_path = public
SELECT * FROM own.w ORDER BY 1
SET search_path = own
UPDATE copied SET s = 'late' RETURNING c, n, a
SELECT enumlabel FROM pg_enum WHERE enumtypid = '"Phase"'::regtype ORDER BY enumsortorder
SELECT enum_range(NULL::"Phase")::text, array_agg(DISTINCT s)::text, count(*) FILTER (WHERE past @> '{paid}') FROM t
SELECT * FROM other
DROP TYPE "Phase"
DROP TYPE missing
DROP TYPE IF EXISTS missing, other
CREATE DOMAIN amount AS numeric(8,2) DEFAULT 1 CHECK (VALUE >= 0)
CREATE DOMAIN fee amount NOT NULL CONSTRAINT small CHECK (value < 10)
CREATE DOMAIN open_phase AS "Phase" CHECK (VALUE < 'paid')
CREATE DOMAIN wrong AS int CHECK (id > 0)
CREATE DOMAIN wrong AS int PRIMARY KEY
COMMENT ON DOMAIN fee IS 'A fee'
CREATE TABLE d (id int PRIMARY KEY, a amount, f fee, n amount DEFAULT NULL, p open_phase)
INSERT INTO d (id) VALUES (1) RETURNING a, f, n
INSERT INTO d VALUES (2, -0.004, 9.994) RETURNING a, f
INSERT INTO d VALUES (3, -1)
INSERT INTO d VALUES (3, 0, -1)
INSERT INTO d VALUES (3, 0, 9.995)
INSERT INTO d VALUES (3, 0, NULL)
INSERT INTO d VALUES (1, -1) ON CONFLICT (id) DO NOTHING
UPDATE d SET p = 'paid'
ALTER TYPE "Phase" ADD VALUE 'new' BEFORE 'void'
UPDATE d SET p = 'new'
SELECT 1.234::amount, NULL::amount, (id + 0.5)::fee, a + f FROM d ORDER BY id
SELECT (id - 2)::amount FROM d
SELECT NULL::fee
ALTER TABLE d ADD g fee DEFAULT 11
ALTER TABLE d ADD g fee
ALTER TABLE d ALTER n TYPE fee
ALTER TABLE d ALTER a TYPE fee, ALTER n DROP DEFAULT
CREATE TABLE e (LIKE d); INSERT INTO e (id) VALUES (1); SELECT a, n, g FROM e
INSERT INTO e (a) VALUES (10)
SELECT typname, typtype, typcategory, typnotnull, format_type(typbasetype, typtypmod), obj_description(oid, 'pg_type') FROM pg_type WHERE typnamespace = 'own'::regnamespace AND typtype IN ('d', 'e') ORDER BY 1
SELECT attname, format_type(atttypid, atttypmod), atthasdef FROM pg_attribute WHERE attrelid IN ('d'::regclass, 't'::regclass) AND attnum > 0 ORDER BY 1
SELECT conname FROM pg_constraint WHERE contypid IN ('fee'::regtype, 'amount'::regtype) AND contype = 'c' ORDER BY 1
SELECT column_name::text, data_type::text, udt_schema::text, udt_name::text, domain_name::text, is_nullable::text, numeric_scale::int FROM information_schema.columns WHERE table_schema = 'own' AND table_name IN ('d', 't') ORDER BY 1
DROP DOMAIN amount
DROP DOMAIN "Phase"
DROP DOMAIN amount CASCADE; DROP TABLE k; DROP TYPE "Phase" CASCADE
SELECT * FROM d, t WHERE d.id = 1 AND t.id = 1
CREATE TYPE last AS ENUM ('a'); ALTER TABLE t ADD l last
DROP SCHEMA own CASCADE
