CREATE SCHEMA typed; SET search_path = typed; CREATE TYPE state AS ENUM ('open', 'closed'); CREATE TYPE side AS ENUM ('left'); CREATE DOMAIN positive AS int CHECK (VALUE > 0)
CREATE TABLE t (id int PRIMARY KEY, state state, code char(3), rate numeric, tags text[], spare int); INSERT INTO t VALUES (1, 'open', 'a', 1.50, '{x}'), (2, 'closed', 'b', 2, NULL)
CREATE VIEW opened AS SELECT id, state, code, rate, tags FROM t WHERE state = 'open'
CREATE VIEW casts AS SELECT 'left'::side::text AS label, id::positive + 1 AS next FROM t
CREATE VIEW literal AS SELECT 'left'::side AS label
ALTER TYPE state ADD VALUE 'draft' BEFORE 'open'
ALTER TYPE state RENAME TO status; ALTER TYPE side RENAME TO hand; SET search_path = public
SELECT id, state::text, code, rate::text, tags, casts.* FROM typed.opened, typed.casts ORDER BY next
SET search_path = typed
SELECT label::text FROM literal
ALTER TABLE t ALTER spare TYPE text
ALTER TABLE t ALTER code TYPE char(5)
ALTER TABLE t ALTER rate TYPE text
ALTER TABLE t ALTER id TYPE bigint
CREATE TABLE copied AS SELECT *, rate / 3 AS third, now() - now() AS span FROM opened
SELECT attname, format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid IN ('copied'::regclass, 'opened'::regclass, 'literal'::regclass) AND attnum > 0 ORDER BY 1
SELECT third::text FROM copied
DROP TYPE hand
DROP DOMAIN positive
DROP TYPE hand CASCADE
DROP TYPE status CASCADE
SELECT viewname FROM pg_views WHERE schemaname = 'typed'
DROP SCHEMA typed CASCADE
