-- Statistics add a filter to an input of a join after unused columns have been projected out.
CREATE TABLE bounds (a integer PRIMARY KEY);
INSERT INTO bounds SELECT generate_series(0, 15);
CREATE TABLE items (a integer, n bigint, m numeric(12,3), s text, PRIMARY KEY (a, n));
INSERT INTO items SELECT g % 30, g, nullif(g * 7 % 23, 5) / 2.0, 'p' || g % 5 FROM generate_series(0, 299) g;
SELECT s FROM (SELECT a FROM bounds JOIN LATERAL (SELECT) z ON true) l JOIN (SELECT x.a, x.n s FROM items x JOIN items y ON y.a IN (x.a, x.n) AND y.s = x.s AND (y.a, y.m) IN (SELECT a, m FROM items)) r ON r.a BETWEEN 1 AND l.a ORDER BY s LIMIT 1000;
SELECT s FROM (SELECT a FROM bounds JOIN LATERAL (SELECT) z ON true) l JOIN (SELECT x.a, x.n s FROM items x JOIN items y ON y.a IN (x.a, x.n) AND y.s = x.s AND EXISTS (SELECT FROM items WHERE a = y.a AND m = y.m)) r ON r.a BETWEEN 1 AND l.a ORDER BY s LIMIT 1000;
DROP TABLE bounds;
DROP TABLE items;
