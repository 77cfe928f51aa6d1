-- The first use of an untyped parameter, in PostgreSQL's order of analysis, decides its type.
CREATE TABLE payments (id integer PRIMARY KEY, paid_on date, paid_at timestamptz, rate numeric(12,4), code varchar(8));
INSERT INTO payments VALUES (1, '2025-02-20', '2025-03-01 09:00', 0.125, 'abcd'), (2, '2025-02-25', NULL, 0.13, 'x');
PREPARE p1 AS SELECT id, $1::timestamptz FROM payments WHERE paid_on < $1::date; EXECUTE p1 ('2025-03-01 14:30');
PREPARE p2 AS SELECT count(*) FILTER (WHERE paid_at <= $1) FROM payments WHERE paid_on <= $1; EXECUTE p2 ('2025-03-01 23:59');
PREPARE p3 AS SELECT id / $1 FROM payments WHERE rate < $1; EXECUTE p3 ('2');
PREPARE p4 AS SELECT count(*) FILTER (WHERE paid_at <= $1), paid_on <= $1, GROUPING(paid_on <= $1) FROM payments GROUP BY ROLLUP (2); EXECUTE p4 ('2025-03-01 23:59');
PREPARE p5 AS SELECT count(*) FROM payments GROUP BY paid_on <= $1 HAVING max(paid_at) <= $1; EXECUTE p5 ('2025-03-01 23:59');
PREPARE p6 AS SELECT count(*) OVER (PARTITION BY paid_on <= $1) FROM payments WHERE paid_at <= $1; EXECUTE p6 ('2025-03-01 23:59');
PREPARE p7 AS SELECT (SELECT count(*) FROM payments WHERE paid_at <= $1) FROM payments WHERE paid_on <= $1; EXECUTE p7 ('2025-03-01 23:59');
PREPARE p8 AS SELECT id FROM payments WHERE $1 BETWEEN rate AND id; EXECUTE p8 ('0.128');
PREPARE p9 AS SELECT id FROM payments WHERE rate BETWEEN $1 AND $1 + 1; EXECUTE p9 ('0.128');
PREPARE p10 AS SELECT DISTINCT id + $1 FROM payments ORDER BY id + $1 LIMIT $1; EXECUTE p10 ('1');
PREPARE p11 AS INSERT INTO payments VALUES (1) ON CONFLICT (id) DO UPDATE SET paid_at = $1 WHERE payments.paid_on < $1 RETURNING *; EXECUTE p11 ('2025-03-01 14:30');
PREPARE p12 AS UPDATE payments SET paid_on = $1 WHERE id = 1 RETURNING paid_on, paid_at <= $1; EXECUTE p12 ('2025-03-01 15:30');
PREPARE p13 AS INSERT INTO payments VALUES (3, NULL, $1), (4, $1, NULL) RETURNING *; EXECUTE p13 ('2025-03-01 14:30');
-- Two uses that are analyzed together must agree.
PREPARE conflict AS INSERT INTO payments VALUES (5, $1, $1);
PREPARE conflict AS INSERT INTO payments VALUES (5, $1, $1::timestamptz);
PREPARE conflict AS INSERT INTO payments SELECT 5, $1, $1;
PREPARE conflict AS INSERT INTO payments (id, paid_at) SELECT id + 9, $1 FROM payments WHERE paid_on < $1;
PREPARE conflict AS UPDATE payments SET paid_on = $1, paid_at = $1;
PREPARE conflict AS MERGE INTO payments USING (SELECT 9 AS k) s ON id = k WHEN NOT MATCHED THEN INSERT VALUES (k, $1, $1);
-- A declared precision or length has no effect.
PREPARE p14 (numeric(10,2)) AS DELETE FROM payments WHERE rate = $1 RETURNING id, $1; EXECUTE p14 (0.125);
PREPARE p15 (numeric(10,2), varchar(3)) AS INSERT INTO payments (id, rate, code) VALUES (6, $1, $2); EXECUTE p15 (1.2345, 'abcde');
PREPARE p16 (numeric(3,1)[]) AS SELECT $1; EXECUTE p16 ('{1.25}');
SELECT * FROM payments;
DROP TABLE payments;
-- Each item of an IN list decides by itself whether padding matters.
PREPARE padded (bpchar, bpchar[]) AS SELECT code IN ($1, 'b'), $1 IN (code, note), note = ANY ($2::text[]), nullif($1, note) FROM (VALUES ('a'::varchar, 'a'), ('a ', 'a ')) t (code, note); EXECUTE padded ('a  ', '{"a ",b}');
PREPARE padded_extrema (bpchar, bpchar) AS SELECT min($1), max($2), greatest($1, $2), least($2, $1); EXECUTE padded_extrema ('a', 'a  ');
EXECUTE padded_extrema ('a ', E'a\t');
PREPARE padded_groups (bpchar, bpchar) AS SELECT min(c)::text, max(c) FILTER (WHERE n = 2), count(DISTINCT c), array_agg(n ORDER BY c, n DESC), max(CASE WHEN random() < 2 THEN c END)::text FROM (VALUES (1, $1), (2, $2)) t (n, c); EXECUTE padded_groups ('a', 'a  ');
EXECUTE padded_groups ('a ', E'a\t');
PREPARE padded_sets (bpchar, bpchar) AS SELECT (SELECT count(*) FROM (SELECT $1 UNION SELECT $2) u), (SELECT count(*) FROM (SELECT $1 EXCEPT SELECT $2) e), (SELECT count(*) FROM (VALUES ($1), ($2)) t (c) GROUP BY c), ARRAY[$1] = ARRAY[$2], $1 = ANY (ARRAY[$2]); EXECUTE padded_sets ('a', 'a  ');
PREPARE padded_results (varchar, bpchar) AS SELECT 'a'::text IN (SELECT 'b'::text UNION SELECT $2), nullif($1, $2), nullif($1, $2) = 'b'::text, nullif('c ', $2) || '|'; EXECUTE padded_results ('b ', 'a  ');
