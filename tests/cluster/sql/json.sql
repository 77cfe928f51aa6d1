SELECT to_json(l), row_to_json(l.*), to_json(paid_at), to_json(paid_at - created_at), json_build_array(id, note, NULL, ARRAY[rate, NULL], l) FROM lines l
SELECT json_build_object('id', id, 'credit', credit / 3, name, token, id, is_active, 'row', json_build_object('on', opened_on), DATE '2026-01-01', NULL), json_build_object(), json_build_array() FROM accounts
SELECT to_json(E'a"\\\n\t\x1f/é'::text), to_json('NaN'::float8), to_json('-Infinity'::real), to_json(1e100::float8), to_json('infinity'::timestamptz), to_json('0044-03-15 12:00 BC'::timestamptz), to_json('0044-03-15 BC'::date), array_to_json(ARRAY[true, NULL]), to_json(NULL::int[])
SELECT json_agg(a ORDER BY id), json_agg(credit ORDER BY id), json_agg(DISTINCT region), json_agg(ARRAY[id] ORDER BY id), json_object_agg(id, region ORDER BY id) FROM accounts a
SELECT json_agg(id), json_object_agg(id, id), coalesce(json_agg(a), '[]'), coalesce(json_agg(name), '[ ]'::json)::text FROM accounts a WHERE false
SELECT a.id, count(l), count(l.*), json_agg(l ORDER BY l.id), json_object_agg(l.id, l.note ORDER BY l.id) FILTER (WHERE l.id > 0) FROM accounts a LEFT JOIN lines l ON l.account_id = a.id AND l.id < 20 GROUP BY a.id
SELECT to_json(report) FROM (SELECT name, (SELECT json_agg(s ORDER BY id) FROM (SELECT id, amount FROM lines WHERE account_id = a.id * 2) AS s) AS lines FROM accounts a) AS report
SELECT json_build_object(region, 1) FROM accounts
SELECT '[1,'::json
-- json has no equality and no order.
SELECT DISTINCT to_json(id) FROM accounts;
SELECT DISTINCT ON (to_json(id)) id FROM accounts;
SELECT to_json(id) FROM accounts ORDER BY 1;
SELECT count(*) FROM accounts GROUP BY to_json(id);
SELECT to_json(1) UNION SELECT to_json(2);
SELECT to_json(1) EXCEPT ALL SELECT to_json(2);
SELECT to_json(1) UNION ALL SELECT to_json(2);
SELECT count(DISTINCT to_json(id)) FROM accounts;
SELECT array_agg(id ORDER BY to_json(id)) FROM accounts;
SELECT count(*) OVER (PARTITION BY to_json(id)) FROM accounts;
-- The keys of a whole row are the column names of its table.
SELECT to_json(a) FROM accounts a (x, y) WHERE x = 1;
