CREATE SCHEMA stored; SET search_path = stored
CREATE TABLE t (id int CONSTRAINT t_pkey CHECK (id > 0), a int CONSTRAINT t_a_key CHECK (a > 0), b int CONSTRAINT t_b_key NOT NULL, c int)
ALTER TABLE t ADD PRIMARY KEY (id); ALTER TABLE t ADD CONSTRAINT t_c_key FOREIGN KEY (c) REFERENCES t
ALTER TABLE t ADD UNIQUE (a), ADD UNIQUE (b), ADD UNIQUE (c)
SELECT conname::text FROM pg_constraint WHERE conrelid = 't'::regclass ORDER BY 1
CREATE TABLE u (a int UNIQUE, CONSTRAINT u_a_key CHECK (a > 0))
SELECT conname::text FROM pg_constraint WHERE conrelid = 'u'::regclass ORDER BY 1
DROP SCHEMA stored CASCADE
