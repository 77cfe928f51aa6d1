CREATE SCHEMA stored; SET search_path = stored
CREATE TABLE old_lines (id serial, month int NOT NULL, currency text DEFAULT 'EUR'); INSERT INTO old_lines (month) VALUES (1), (2)
CREATE TABLE lines (LIKE old_lines INCLUDING DEFAULTS) PARTITION BY RANGE (month); ALTER TABLE lines ALTER currency SET DEFAULT 'EUR'::text
ALTER TABLE lines ATTACH PARTITION old_lines FOR VALUES FROM (1) TO (13)
INSERT INTO lines (month) VALUES (3) RETURNING *
DROP TABLE lines
SELECT nextval('old_lines_id_seq')
CREATE TABLE lines (id serial, month int) PARTITION BY LIST (month); CREATE TABLE a (id serial, month int); INSERT INTO a (month) VALUES (1)
ALTER TABLE lines ATTACH PARTITION a FOR VALUES IN (1)
SELECT nextval('a_id_seq'), pg_get_serial_sequence('lines', 'id')
DROP SCHEMA stored CASCADE
