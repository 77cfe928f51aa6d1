CREATE SCHEMA stored; SET search_path = stored
CREATE TABLE t (paid numeric(12,2), total numeric(12,2), first date, last date, CHECK (paid <= total), CHECK (first <= last))
INSERT INTO t VALUES (5, 10, '2026-01-01', '2026-01-02')
ALTER TABLE t ALTER paid TYPE bigint USING paid * 100, ALTER total TYPE bigint USING total * 10
ALTER TABLE t ALTER paid TYPE bigint USING paid * 100, ALTER total TYPE bigint USING total * 100
ALTER TABLE t ALTER first TYPE text
ALTER TABLE t ALTER first TYPE text, ALTER last TYPE text
INSERT INTO t VALUES (2, 1)
INSERT INTO t VALUES (1, 2, 'b', 'a')
TABLE t
ALTER TABLE t ADD low integer CHECK (low <= high) REFERENCES t (high), ADD high integer UNIQUE
ALTER TABLE t ADD IF NOT EXISTS low integer CHECK (low > 5), ADD IF NOT EXISTS other integer CHECK (other > 5)
INSERT INTO t (low, high) VALUES (1, 1)
INSERT INTO t (low, high) VALUES (1, 0)
INSERT INTO t (other) VALUES (1)
CREATE TABLE u (a int, b text, c text); INSERT INTO u VALUES (1, '2', '3')
ALTER TABLE u ALTER a TYPE bigint USING b::bigint, DROP b
ALTER TABLE u DROP c, ALTER c TYPE int USING c::int
ALTER TABLE u DROP c, ALTER a TYPE text USING a || c, ADD c int DEFAULT 4
TABLE u
CREATE SEQUENCE s AS integer INCREMENT -1 MAXVALUE 2147483647; CREATE SEQUENCE r AS integer MINVALUE -2147483648
ALTER SEQUENCE s AS bigint NO MAXVALUE; ALTER SEQUENCE r AS bigint NO MINVALUE
SELECT min_value, max_value FROM pg_sequences WHERE schemaname = 'stored' ORDER BY 1, 2
CREATE TABLE w (paid int CHECK (paid > 0), total int, CHECK (paid <= total)); INSERT INTO w VALUES (10, 12)
ALTER TABLE w ALTER paid TYPE bigint USING paid - total, DROP total
ALTER TABLE w ALTER paid TYPE bigint USING paid + total, DROP total
TABLE w
DROP TABLE w; CREATE TABLE w (paid int, total int, UNIQUE (paid, total)); INSERT INTO w VALUES (5, 10), (6, 10)
ALTER TABLE w ALTER paid TYPE bigint USING total, DROP total
TABLE w
DROP TABLE w; CREATE TABLE w (paid int, total int, gross int GENERATED ALWAYS AS (total * 2) STORED, due int GENERATED ALWAYS AS (total - paid) STORED, CHECK (paid < gross)); INSERT INTO w VALUES (5, 10)
ALTER TABLE w ALTER paid TYPE bigint USING total + gross, DROP total CASCADE
TABLE w
CREATE TABLE pairs (a int, b int, PRIMARY KEY (a, b)); INSERT INTO pairs VALUES (5, 10)
DROP TABLE w; CREATE TABLE w (paid int, total int, FOREIGN KEY (paid, total) REFERENCES pairs); INSERT INTO w VALUES (5, 10)
ALTER TABLE w ALTER paid TYPE bigint USING total, DROP total
TABLE w
DROP TABLE w; CREATE TABLE w (paid int, total int, doubled int GENERATED ALWAYS AS (total * 2) STORED); INSERT INTO w VALUES (1, 5)
ALTER TABLE w ALTER paid TYPE bigint USING doubled, DROP total CASCADE
TABLE w
DROP TABLE w; CREATE TABLE w (paid int, total int, doubled int GENERATED ALWAYS AS (total * 2) STORED); INSERT INTO w VALUES (1, 5)
ALTER TABLE w ALTER paid TYPE bigint USING doubled, DROP doubled, DROP total
TABLE w
DROP TABLE w; CREATE TABLE w (paid int, total int, doubled int GENERATED ALWAYS AS (total * 2) STORED); INSERT INTO w VALUES (1, 5)
ALTER TABLE w ALTER paid TYPE bigint USING doubled, DROP total
TABLE w
DROP SCHEMA stored CASCADE
