CREATE SCHEMA rules; SET search_path = rules
CREATE TABLE t (id int PRIMARY KEY, total numeric(10,2) CHECK (total >= 0), status varchar(8) DEFAULT 'open' CHECK (t.status IN ('open', 'paid')), paid numeric(10,2), CONSTRAINT covered CHECK ("paid"IS NULL OR paid <= total /* comment */))
INSERT INTO t VALUES (1, 10), (2, NULL), (3, -0.004)
INSERT INTO t VALUES (4, 1), (5, -1)
INSERT INTO t VALUES (4, -1, 'void', 2)
INSERT INTO t SELECT n, 4000 - n FROM generate_series(10, 5000) n
INSERT INTO t SELECT n, n FROM generate_series(10, 5000) n
UPDATE t SET paid = 11 WHERE id = 1
UPDATE t SET paid = 10 WHERE id = 1
INSERT INTO t VALUES (1, -1) ON CONFLICT DO NOTHING
INSERT INTO t VALUES (1, 5) ON CONFLICT (id) DO UPDATE SET total = excluded.total
INSERT INTO t VALUES (1, 15) ON CONFLICT (id) DO UPDATE SET total = excluded.total
MERGE INTO t USING (SELECT 1 n) s ON id = n WHEN MATCHED THEN UPDATE SET status = 'void'
ALTER TABLE t RENAME paid TO "Paid sum"
UPDATE t SET "Paid sum" = 16 WHERE id = 1
ALTER TABLE t ADD CONSTRAINT covered CHECK (true)
ALTER TABLE t ADD CHECK (total)
ALTER TABLE t ADD CHECK (absent > 0)
ALTER TABLE t ADD CHECK (max(id) > 0)
ALTER TABLE t ADD CHECK (id IN (SELECT 1))
ALTER TABLE t ADD CHECK (id > 0 LIMIT 1)
ALTER TABLE t ADD CHECK (id < 5000)
ALTER TABLE t ADD CHECK (id < 5000) NOT VALID, ADD CHECK (id <> 0)
INSERT INTO t VALUES (6000)
UPDATE t SET total = 1 WHERE id = 5000
ALTER TABLE t VALIDATE CONSTRAINT t_id_check
SELECT conname, contype, convalidated, conkey FROM pg_constraint WHERE conrelid = 't'::regclass ORDER BY 1
SELECT pg_get_constraintdef(oid), pg_get_constraintdef(oid, true), pg_get_expr(conbin, conrelid) FROM pg_constraint WHERE conrelid = 't'::regclass AND conkey = '{1}' ORDER BY 1
DELETE FROM t WHERE id = 5000
ALTER TABLE t VALIDATE CONSTRAINT t_id_check
ALTER TABLE t VALIDATE CONSTRAINT t_pkey
ALTER TABLE t RENAME CONSTRAINT t_id_check TO small_id
ALTER TABLE t DROP CONSTRAINT t_id_check
ALTER TABLE t DROP CONSTRAINT IF EXISTS t_id_check, DROP CONSTRAINT small_id, DROP "Paid sum"
INSERT INTO t VALUES (6000)
ALTER TABLE t ADD extra int DEFAULT 0 CHECK (extra > 0)
ALTER TABLE t ADD extra int DEFAULT 0 UNIQUE
ALTER TABLE t ADD extra int UNIQUE CHECK (10 / extra > 0)
UPDATE t SET extra = 0 WHERE id = 1
ALTER TABLE t ALTER total SET NOT NULL
ALTER TABLE t ALTER status SET NOT NULL
INSERT INTO t VALUES (7, 1, NULL)
ALTER TABLE t DROP CONSTRAINT t_status_not_null
INSERT INTO t VALUES (7, 1, NULL)
SET timezone = 'Asia/Tokyo'; CREATE TABLE events (at timestamptz CHECK (at >= '2026-01-01')); RESET timezone
INSERT INTO events VALUES ('2025-12-31 15:00')
INSERT INTO events VALUES ('2025-12-31 14:59')
CREATE TABLE u (id int PRIMARY KEY UNIQUE, number text UNIQUE, a int, b float8, CONSTRAINT pair UNIQUE (a, b))
INSERT INTO u SELECT n, 'n' || n, n % 10, n FROM generate_series(1, 20000) n
INSERT INTO u VALUES (0, 'n7')
INSERT INTO u VALUES (0, 'x'), (-1, 'x')
INSERT INTO u VALUES (0, NULL, 1, NULL), (-1, NULL, 1, NULL), (-2, NULL, 1, 0)
INSERT INTO u VALUES (-3, NULL, 1, '-0')
UPDATE u SET number = 'n8' WHERE id = 7
UPDATE u SET id = -7 WHERE id = 7
UPDATE u SET number = number || 'x' WHERE id > 10000
BEGIN; DELETE FROM u WHERE id = 8; INSERT INTO u VALUES (-8, 'n8'); INSERT INTO u VALUES (-9, 'new')
INSERT INTO u VALUES (-10, 'new')
ROLLBACK
INSERT INTO u VALUES (-20, 'n1', 50), (-21, 'y', 51), (-22, NULL, 52), (-23, NULL, 53) ON CONFLICT (number) DO UPDATE SET a = excluded.a RETURNING *
INSERT INTO u VALUES (-24, NULL), (-25, NULL), (-26, 'y') ON CONFLICT (number) DO UPDATE SET a = 0 WHERE u.a > 60 RETURNING *
INSERT INTO u VALUES (-30, 'z'), (-31, 'z') ON CONFLICT (number) DO UPDATE SET a = 1
INSERT INTO u VALUES (1, 'z') ON CONFLICT (number) DO NOTHING
INSERT INTO u VALUES (-30, 'n1') ON CONFLICT (id) DO NOTHING
INSERT INTO u VALUES (-30, 'z', 2, 2) ON CONFLICT ON CONSTRAINT pair DO UPDATE SET number = 'two' RETURNING *
INSERT INTO u VALUES (-30, 'z', 2, 2) ON CONFLICT (b, a) DO NOTHING
INSERT INTO u VALUES (-30) ON CONFLICT (a) DO NOTHING
INSERT INTO u VALUES (1, 'p'), (-40, 'n1'), (-41, 'p'), (-42, 'p'), (-42, 'q'), (-43, NULL), (-44, NULL) ON CONFLICT DO NOTHING RETURNING id, number
INSERT INTO u VALUES (NULL, 'n1') ON CONFLICT DO NOTHING
DROP INDEX pair
CREATE UNIQUE INDEX ON u (a)
CREATE UNIQUE INDEX ON u (b); CREATE INDEX u_like ON u (number text_pattern_ops); DROP INDEX u_like
INSERT INTO u (id, b) VALUES (-50, 5)
ALTER TABLE u DROP CONSTRAINT u_b_idx
ALTER INDEX u_number_key RENAME TO numbers
SELECT indexname, indexdef FROM pg_indexes WHERE schemaname = 'rules' ORDER BY 1
ALTER TABLE u DROP CONSTRAINT numbers
INSERT INTO u VALUES (-50, 'n1')
CREATE TABLE k (a int, b text, c int)
INSERT INTO k SELECT 5000 - n, n, n / 2 FROM generate_series(1, 5000) n UNION ALL SELECT 9000, NULL, 9000; CREATE INDEX ON k (c)
ALTER TABLE k ADD PRIMARY KEY (b)
ALTER TABLE k ADD PRIMARY KEY (c)
ALTER TABLE k ADD PRIMARY KEY (a) NOT VALID
ALTER TABLE ONLY k ADD CONSTRAINT k_key PRIMARY KEY (a), ADD d int DEFAULT 4
ALTER TABLE k ADD PRIMARY KEY (a)
SELECT * FROM k WHERE a = 17 OR c = 100 ORDER BY 1
INSERT INTO k VALUES (17)
ALTER TABLE k DROP CONSTRAINT k_key, ADD PRIMARY KEY (c, a)
SELECT * FROM k WHERE c = 100 ORDER BY 1
ALTER TABLE k DROP CONSTRAINT k_pkey
INSERT INTO k SELECT * FROM k
SELECT count(*), sum(a), sum(d) FROM k
COMMENT ON TABLE u IS 'it''s a table'; COMMENT ON COLUMN rules.u.a IS 'column'; COMMENT ON INDEX pair IS 'index'
COMMENT ON CONSTRAINT pair ON u IS 'constraint'; COMMENT ON SCHEMA rules IS 'schema'; COMMENT ON COLUMN u.b IS 'x'
COMMENT ON COLUMN u.b IS NULL
COMMENT ON COLUMN u.absent IS 'x'
COMMENT ON INDEX u IS 'x'
COMMENT ON TABLE pair IS 'x'
COMMENT ON CONSTRAINT absent ON u IS 'x'
CREATE TABLE u_all (LIKE u INCLUDING ALL); CREATE TABLE t_plain (LIKE t); CREATE TABLE t_checks (first int, LIKE t INCLUDING CONSTRAINTS)
INSERT INTO t_plain VALUES (1, -1)
INSERT INTO t_checks VALUES (1, 1, -1)
SELECT relname, obj_description(oid, 'pg_class'), col_description(oid, 3), col_description(oid, 4), relchecks FROM pg_class WHERE relnamespace = 'rules'::regnamespace ORDER BY 1
SELECT conname, obj_description(oid, 'pg_constraint'), obj_description(connamespace) FROM pg_constraint WHERE connamespace = 'rules'::regnamespace AND contype = 'u' ORDER BY 1
SELECT objsubid, description FROM pg_description WHERE objoid = 'u'::regclass ORDER BY 1
SELECT constraint_name::text, constraint_type::text, column_name::text FROM information_schema.table_constraints NATURAL JOIN information_schema.constraint_column_usage WHERE table_schema = 'rules' AND table_name IN ('t', 'u') ORDER BY 1, 3
SELECT check_clause::text FROM information_schema.check_constraints WHERE constraint_name IN ('k_a_not_null', 't_id_check1') AND constraint_schema = 'rules' GROUP BY 1 ORDER BY 1
CREATE TABLE a_table_with_a_long_name_that_needs_truncation (a_column_with_a_long_name_that_needs_it_too int UNIQUE CHECK (a_column_with_a_long_name_that_needs_it_too > 0))
SELECT conname FROM pg_constraint WHERE conname LIKE 'a_table%' ORDER BY 1
CREATE TABLE p (a int UNIQUE, b int) PARTITION BY RANGE (b)
DROP SCHEMA rules CASCADE
