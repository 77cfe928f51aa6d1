SELECT id, length(note), octet_length(note), upper(note), lower(note), initcap(note), reverse(note), ascii(note), md5(note) FROM lines WHERE id < 13;
SELECT id, substring(note FROM 2 FOR 4), substr(note, -1, 4), substr(note, 3), left(note, 3), left(note, -2), right(note, 3), right(note, -2), position('a' IN note), strpos(note, 'é'), overlay(note PLACING '#' FROM 2 FOR 3) FROM lines WHERE id < 13;
SELECT substring('abc' FROM 1 FOR -1);
SELECT id, trim(name), trim(LEADING 'A ' FROM name), rtrim(name, '0123456789'), lpad(name, 8, 'é.'), rpad(name, 12), lpad(id::text, 5, '0'), repeat(region, parent_id), replace(name, 'e', 'EE'), translate(name, 'aeÇ', 'X') FROM accounts;
SELECT id, name || id || ':' || credit || opened_on || is_active, concat(name, credit, is_active, NULL), concat_ws('-', region, id, opened_on), format('%s|%5s|%-5s|%L|%I|%1$s|%%', id, parent_id, region, credit, name), quote_literal(credit), quote_ident(name) FROM accounts;
SELECT 1 || 2;
SELECT id, split_part(note, ',', 2), split_part(note, ',', -1), string_to_array(note, ','), starts_with(note, 'fe') FROM lines WHERE id < 13;
SELECT id, note LIKE '%e_', note LIKE '50\%%', note LIKE '%\\', note NOT LIKE '%#_%' ESCAPE '#', note ILIKE 'usage%', note LIKE 'na_ve%', note LIKE note || '%', note SIMILAR TO '(fee|a)%' FROM lines WHERE id < 13;
SELECT id, note ~ '\d+ ', note ~* '^USAGE', note !~ 'e$', substring(note FROM '\d+'), regexp_replace(note, '[aeiou]', '<\&>', 'g'), regexp_replace(note, '(\w+) (\w+)', '\2 \1'), regexp_match(note, '(\d)(x)?'), regexp_split_to_array(note, '\s*,?'), regexp_count(note, 'e*') FROM lines WHERE id < 13;
SELECT regexp_split_to_table('a b  c', ' +'), substring('abcd' FROM 'a|ab|abc'), substring('a1b2' FROM '.*?\d');
SELECT 'a' ~ '(';
SELECT 'abcdef'::varchar(3), 12345::varchar(2), 'it''s', E'a\tb\u00e9', $$a'b$$, 'a' < 'B', chr(233), to_hex(255), 'x' COLLATE "C", '{0}' || '{1}', '$1';
SELECT name FROM accounts ORDER BY name;
SELECT id, payload, length(payload), encode(payload, 'base64'), payload || '\x00ff', payload::text, sha256(payload), convert_to(note, 'UTF8') FROM lines WHERE id < 4;
SELECT score::text, weight::text, created_at::text, paid_at::text, (id > 1)::text, 'yes'::boolean FROM lines WHERE id < 4;
SELECT t, p, t LIKE p FROM unnest(ARRAY['', 'a', 'é', 'ab', 'aab', 'abab', 'aéb', 'a%b', 'ba_', 'a\']) t, unnest(ARRAY['', '%', '%%', '_', '%_', '_%_', '%b', 'a%', '%a_', '%ab', '%a%b', 'a%%b', '%_b%', '%é_', '%\%_', '%\_', '%\\', '%ab%ab']) p
SELECT 'ab' LIKE 'a\'
SELECT regexp_match('ab 12.50', '^(.*?)(\d+)$'), regexp_match('x 12.50', '(\d+)(\.\d+)?'), regexp_match('INV-17', '(?i)(inv|crn)-(\d+)'), substring('a123' FROM '.*?\d+'), 'a]-' ~ '^[]a-]+$', 'A' ~* '[[:lower:]]', 'a{' ~ 'a{';
SELECT 'a' ~ 'a**';
SELECT 'a' ~ '(a';
SELECT 'a' ~ 'a)';
SELECT 'a' ~ '[a';
SELECT 'a' ~ '[b-a]';
SELECT 'a' ~ 'a{1';
SELECT 'a' ~ '^*';
SELECT 'a' ~ 'a\';
-- Quotation markers in a SIMILAR TO pattern.
SELECT s, p, substring(s FROM p FOR '#'), s SIMILAR TO p ESCAPE '#' FROM unnest(ARRAY['foobar', 'INV-77', 'éaéb', 'a"b', '']) s, unnest(ARRAY['%#"o_b#"%', '#"o_b#"%', '%#"[0-9]+#"', '%#"_', '_#"%#"_', '#"%#"', '%#"#"%', 'f|fo#"o|oob|ob#"%', '(fo|f)#"o*#"%', '%#"[#"é]#"%', '%#"[[:digit:]_]+#"%', '%#"[]%a]#"%']) p;
