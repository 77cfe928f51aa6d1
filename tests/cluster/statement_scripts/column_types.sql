CREATE SCHEMA kinds; SET search_path = kinds
CREATE TABLE c (code char(3) PRIMARY KEY, flag char, free bpchar, note char(5) DEFAULT 'é')
INSERT INTO c VALUES ('EUR', 'y', 'a '), ('US', ' ', 'a'), ('', NULL, ''), ('ÄÖ     ', 'ü', NULL), (E'US\t', 'n', 'b  ')
INSERT INTO c VALUES ('US ')
INSERT INTO c VALUES ('EURO')
INSERT INTO c SELECT 12, true::text::char, 'x'::char(4), 'ab '::varchar RETURNING *
INSERT INTO c VALUES ('a  '::char(5)::text), ('b'::char(9)) RETURNING code
SELECT *, length(code), octet_length(code), code || '|', concat(code, '|'), code::varchar, upper(code), code LIKE 'US', code LIKE 'US_' FROM c ORDER BY 1
SELECT note FROM c WHERE code = 'US'
SELECT code FROM c WHERE code IN ('US      ', 'EURO', 'EUR', NULL) ORDER BY code DESC
SELECT code, code = 'US '::text, code = 'US'::text, code = 'US '::varchar, code <> 'US'::char(7), code < 'US ', code = ANY ('{"US  "}'), code IS DISTINCT FROM 'US', nullif(code, 'US'), coalesce(flag, code) FROM c ORDER BY 1
SELECT code FROM c WHERE code >= 'US' ORDER BY code LIMIT 1
SELECT min(code), max(code), count(DISTINCT free), array_agg(code ORDER BY code) FROM c
SELECT a.code, b.code FROM c a JOIN c b ON a.code = b.free ORDER BY 1, 2
SELECT 'x'::text UNION ALL SELECT code FROM c WHERE code = 'US' ORDER BY 1
SELECT note FROM c UNION SELECT code FROM c ORDER BY 1
SELECT note, count(*) FROM c WHERE code IN ('US', 'EUR') GROUP BY note
SELECT 'abc'::char, 'abc'::char(2), 'a'::char(2)::char(4), char 'abc', 12::char(4), '{a,"b  "}'::char(2)[], ARRAY['a'::char(2)]::text[]
CREATE TABLE n (id int PRIMARY KEY, v numeric DEFAULT 1.50 CHECK (v <> 13))
INSERT INTO n VALUES (1, 10), (2, 9.000), (3, -1e-50), (4, 1e60), (5, NULL), (6, 9), (7, DEFAULT), (8, '-0.00')
INSERT INTO n SELECT 9, 1.5 * 2 RETURNING *
INSERT INTO n VALUES (10, 13.0)
INSERT INTO n VALUES (9, 2.25) ON CONFLICT (id) DO UPDATE SET v = 7.10 RETURNING *
MERGE INTO n USING (VALUES (9), (11)) s (id) ON n.id = s.id WHEN MATCHED THEN UPDATE SET v = v / 3 WHEN NOT MATCHED THEN INSERT VALUES (s.id, 0.1)
SELECT id, v::text FROM n ORDER BY n.v, id
SELECT id FROM n WHERE v = 9 OR v > 9.5 ORDER BY id
SELECT id, v, (v * 2)::text FROM n WHERE id IN (1, 2, 5, 6) AND v >= 9 ORDER BY n.v DESC, id
SELECT id FROM n WHERE id IN (1, 2, 6) AND v = 9.0 ORDER BY id
SELECT sum(v)::text, min(v), max(v), count(v) FROM n WHERE id IN (1, 2, 5, 7)
SELECT sum(v)::text, avg(v)::text, min(v), max(v), count(DISTINCT v) FROM n
SELECT v FROM n WHERE id = 4
SELECT id FROM n ORDER BY v DESC NULLS LAST LIMIT 2
CREATE TABLE t (at time PRIMARY KEY, span interval NOT NULL DEFAULT '30 days', address inet UNIQUE)
INSERT INTO t VALUES ('24:00', '1 mon', '10.0.0.1'), ('00:00', '-178000000 years', '9.255.0.1/8'), ('12:00:00.000001', DEFAULT, '::FFFF:1.2.3.4'), ('1:00', '720:00:01', '2001:DB8:0:0::1/64'), ('2:00', '-1 day +2 us', NULL), ('3:00', '0', '10.0.0.0/7'), ('4:00', '1 year', '10.0.0.2/8')
INSERT INTO t VALUES ('5:00', '0', '10.0.0.1/32')
INSERT INTO t VALUES ('5:00', '0', '10.0.0.256')
INSERT INTO t VALUES ('5:00', '0', '10.0.0.1/33')
SELECT at::text, span::text, address::text, address, host(address), family(address), masklen(address), address << '10.0.0.0/8', address <<= '10.0.0.0/8', address && '11.0.0.0/8' FROM t ORDER BY t.address
SELECT at::text FROM t WHERE span = '30 days' ORDER BY at
SELECT at::text FROM t ORDER BY span DESC, at LIMIT 3
SELECT at::text FROM t WHERE address = '10.0.0.1/32' OR address > '::1' ORDER BY at
SELECT span, address FROM t WHERE at = '1:00' AND span > '1 mon'
SELECT sum(span)::text, count(DISTINCT span), min(address), max(address), max(at)::text, to_json(array_agg(DISTINCT address)) FROM t
CREATE TABLE a (id int PRIMARY KEY, tags text[] NOT NULL DEFAULT '{}'::text[], numbers int[], amounts numeric(5,2)[], moments timestamptz[], codes varchar(2)[], reals float8[])
INSERT INTO a VALUES (1, '{a,"b c",NULL,"NULL",""}', '{10,9}', '{1.005}', '{"2026-01-01 00:00+02"}', '{ab}', '{-0}'), (2, DEFAULT, NULL, ARRAY[1, 2], '{}', ARRAY['c'], '{NaN}')
INSERT INTO a (id, codes) VALUES (3, ARRAY['abc'])
SET TIME ZONE 'Asia/Tokyo'; INSERT INTO a (id, moments, numbers) VALUES (3, '{"2026-01-01 07:00"}', '{9}'); RESET TIME ZONE
UPDATE a SET tags = tags || 'z'::text, numbers = array_append(numbers, id) WHERE id < 3
SELECT id, tags, numbers, amounts, moments::text, codes, reals::text FROM a ORDER BY numbers
SELECT * FROM a WHERE id = 1
SELECT id FROM a WHERE moments = '{"2025-12-31 22:00+00"}' ORDER BY id
SELECT id FROM a WHERE reals = '{0}'
SELECT id FROM a WHERE id IN (1, 2, 3) AND 9 = ANY (numbers) ORDER BY id
SELECT id, tags @> '{z}', tags[2], cardinality(tags), unnest(numbers) FROM a ORDER BY 1, 5
SELECT amounts @> '{1.010}', amounts && ARRAY[2.0], array_position(amounts, 2), codes <@ '{ab,x}', '{x}'::char(2)[] @> '{"x "}', ARRAY[interval '1 day'] @> '{24:00}' FROM a ORDER BY id
CREATE TABLE j (id int PRIMARY KEY, d jsonb, raw json)
INSERT INTO j SELECT row_number() OVER (), v::jsonb, v::json FROM unnest(ARRAY['{"bb": 1, "a": {"x": [1, 2.50, "s"]}, "bb": 1e2, "c": null}', ' [1, "a", [2], {"a": 1}] ', '"a"', '1.0', '1', 'null', 'true', 'false', '[]', '{}', '"\u00e9\ud83d\ude00\n\/"', NULL, '{"a": "b"}', '{"": -0.0}', '[null]', '-12345678901234567890123456789012345678901234567890.5']) v
SELECT id, d::text, raw::text, jsonb_typeof(d), json_typeof(raw) FROM j ORDER BY j.d, id
SELECT id, d -> 'a', d ->> 'a', d -> 0, d ->> -1, d ->> 'c', d #> '{a,x,1}', d #>> '{3,a}', d #>> '{}', raw ->> 'bb', (raw -> 2)::text, raw #>> '{a,x}' FROM j ORDER BY id
SELECT id, d ? 'a', d ?| '{c,z}', d ?& '{a,bb}', d @> '1.00', d @> '[[2]]', d @> '[2]', d @> '{"a": {"x": [2.5]}}', d @> '{}', d <@ '["a", 1]' FROM j ORDER BY id
SELECT d -> 'a' -> 'x' ->> 2, d FROM j WHERE id = 1 AND d @> '{"bb": 100}' AND d ? 'c'
SELECT id FROM j WHERE d = '1.000' ORDER BY id
SELECT count(DISTINCT d) FROM j
SELECT d['a']['x'][-1], d[0] FROM j ORDER BY id
SELECT id, (d || '{"a": 0}')::text, (d || '[0]')::text FROM j ORDER BY id
SELECT d - 'a', d - '{bb,c}'::text[], jsonb_set(d, '{0}', '5'), jsonb_set(d, '{-9}', '5'), jsonb_set(d, '{3,b}', '5'), jsonb_set(d, '{9}', '5', false) FROM j WHERE id IN (1, 2, 9, 10) ORDER BY id
SELECT d - 1, jsonb_array_length(d), jsonb_array_elements_text(d) FROM j WHERE id = 2
SELECT k FROM j, jsonb_object_keys(d) k WHERE id = 1 ORDER BY k
SELECT jsonb_array_length(d) FROM j WHERE id = 1
SELECT (d -> 'bb')::int, (d #> '{a,x,1}')::numeric(4,1), (d -> 'c')::float8, 'true'::jsonb::bool, raw::jsonb = d, d::json FROM j WHERE id = 1
SELECT d::int FROM j WHERE id = 3
SELECT jsonb_build_object('b', 1, 'a', d)::text, to_jsonb(ARRAY[id])::text, to_jsonb(j)::text FROM j WHERE id = 13
SELECT jsonb_agg(d ORDER BY id)::text, jsonb_object_agg(id, d)::text FROM j WHERE id BETWEEN 3 AND 6
INSERT INTO j VALUES (0, '{"a": 01}')
INSERT INTO j VALUES (0, '"\u0000"')
INSERT INTO j VALUES (0, '"\ud83d"')
INSERT INTO j VALUES (0, NULL, '[1,]')
INSERT INTO j VALUES (0, 'x'::text)
SELECT raw FROM j ORDER BY raw
ALTER TABLE j ADD e jsonb NOT NULL DEFAULT '{"b":1,"a":2}', ADD f char(2) DEFAULT 'x', ADD g interval DEFAULT '1 day', ADD h int[] DEFAULT ARRAY[1], ADD i numeric DEFAULT 2 * 1.5
SELECT e::text, f, g, h, i::text FROM j WHERE id = 1
SELECT attname, format_type(atttypid, atttypmod), attlen, attndims, attstorage FROM pg_attribute WHERE attrelid IN ('c'::regclass, 'n'::regclass, 't'::regclass, 'a'::regclass, 'j'::regclass) AND attnum > 0 ORDER BY 1
SELECT column_name::text, data_type::text, udt_name::text, character_maximum_length::int, numeric_precision::int, numeric_scale::int, datetime_precision::int FROM information_schema.columns WHERE table_schema = 'kinds' ORDER BY 1
DROP SCHEMA kinds CASCADE
