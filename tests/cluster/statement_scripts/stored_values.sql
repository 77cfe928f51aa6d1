CREATE TABLE code_lists (id integer PRIMARY KEY, codes varchar(2)[], padded char(2)[]); INSERT INTO code_lists VALUES (1, '{ab,cd,ef,gh}', '{a,b,c,d}'); CREATE TABLE labels (label varchar(10), padded char(10))
INSERT INTO labels (label) SELECT codes FROM code_lists
INSERT INTO labels (label) SELECT padded FROM code_lists
INSERT INTO labels (padded) SELECT codes FROM code_lists
SELECT codes::varchar(10), padded::varchar(10), codes::char(10), codes::varchar(1)[] FROM code_lists
CREATE TABLE padded_codes (code char(3), codes char(3)[], name char(4)); INSERT INTO padded_codes VALUES ('a', '{a}', 'b')
ALTER TABLE padded_codes ALTER code TYPE bpchar, ALTER codes TYPE bpchar[], ALTER name TYPE text
ALTER TABLE padded_codes ADD copied bpchar GENERATED ALWAYS AS (code) STORED, ADD added bpchar DEFAULT 'x'::char(4), ADD short char(2) DEFAULT 'x'::char(4)
SELECT *, octet_length(code), octet_length(copied), octet_length(added) FROM padded_codes
CREATE TABLE rounded (id integer PRIMARY KEY, memo text, net numeric(10,4), gross numeric(10,1) GENERATED ALWAYS AS (net) STORED); INSERT INTO rounded SELECT n, 'a', 1.2345 FROM generate_series(1, 8) n
ALTER TABLE rounded ALTER gross TYPE numeric(10,3)
UPDATE rounded SET memo = 'b' RETURNING gross
UPDATE rounded SET net = net WHERE id = 1 RETURNING gross
UPDATE rounded SET gross = DEFAULT WHERE id = 2 RETURNING gross
UPDATE rounded SET net = NULL WHERE id = 3 RETURNING gross
INSERT INTO rounded VALUES (4, 'c', 5.4321), (9, 'c', 5.4321) ON CONFLICT (id) DO UPDATE SET memo = excluded.memo RETURNING gross
INSERT INTO rounded VALUES (5, 'c', 5.4321) ON CONFLICT (id) DO UPDATE SET net = excluded.net + 1 RETURNING gross
MERGE INTO rounded USING (VALUES (7)) s (n) ON id = n WHEN MATCHED THEN UPDATE SET net = 2.3456
MERGE INTO rounded USING (VALUES (6), (10)) s (n) ON id = n WHEN MATCHED THEN UPDATE SET memo = 'd' WHEN NOT MATCHED THEN INSERT VALUES (n, 'd', 3.4567)
SELECT * FROM rounded ORDER BY id
CREATE VIEW rounded_report AS SELECT id, memo FROM rounded WHERE id = 1
SELECT to_json(r)::text, row_to_json(r)::text, r.a FROM rounded_report AS r (a, b)
SELECT to_json(r)::text FROM (SELECT * FROM rounded_report) AS r (a, b)
CREATE TABLE numbered_invoices (id serial PRIMARY KEY, number text, copy integer); INSERT INTO numbered_invoices (number) VALUES ('first')
INSERT INTO numbered_invoices (number) VALUES ('INV-' || currval('numbered_invoices_id_seq')) RETURNING *
INSERT INTO numbered_invoices (copy, number) VALUES (lastval(), 'INV-' || lastval()) RETURNING *
INSERT INTO numbered_invoices (number, id) VALUES ('INV-' || currval('numbered_invoices_id_seq'), DEFAULT) RETURNING *
INSERT INTO numbered_invoices (copy) VALUES (nextval('numbered_invoices_id_seq')) ON CONFLICT (id) DO UPDATE SET copy = 0 RETURNING *
INSERT INTO numbered_invoices (number) SELECT 'INV-' || currval('numbered_invoices_id_seq') RETURNING *
CREATE SEQUENCE array_numbers
SELECT array_length(CASE WHEN nextval('array_numbers') = 1 THEN ARRAY[7] ELSE '{}' END, 1), currval('array_numbers')
SELECT array_upper(CASE WHEN nextval('array_numbers') = 2 THEN ARRAY[7] ELSE '{}' END, 1), currval('array_numbers')
SELECT nextval('array_numbers'), currval('array_numbers') FROM code_lists ORDER BY id LIMIT 1
SELECT max(n), currval('array_numbers') FROM generate_series(1, nextval('array_numbers')) n
SELECT '2026-03-08 10:00'::interval
SELECT '2026-03-08'::interval
SELECT '03-08-2026'::interval
SELECT '1-3 -8 10:00'::interval::text, '-1-3 +8 10:00'::interval::text
INSERT INTO numbered_invoices (number) VALUES ((SELECT memo || currval('numbered_invoices_id_seq') FROM rounded WHERE id = 1)) RETURNING *
INSERT INTO numbered_invoices (number, copy) VALUES ((SELECT lastval()), (SELECT max(id) + lastval() FROM rounded)) RETURNING *
INSERT INTO numbered_invoices (number, copy) VALUES ((SELECT memo FROM rounded WHERE id = 1 ORDER BY random() LIMIT 1), (SELECT nextval('numbered_invoices_id_seq'))) RETURNING *
INSERT INTO numbered_invoices (number, copy) VALUES ((SELECT currval('array_numbers')), (SELECT count(*) FROM rounded WHERE id = currval('array_numbers'))) RETURNING *
INSERT INTO numbered_invoices (copy) VALUES ((SELECT id FROM rounded WHERE id = 100 + currval('array_numbers') ORDER BY id LIMIT 1)) RETURNING *
SELECT nextval('array_numbers'), (SELECT currval('array_numbers')), 1.50, (SELECT nextval('array_numbers')), lastval()
