-- A proposed row that the WHERE of ON CONFLICT rejects does not count as a change of its key.
CREATE TABLE maxima (id integer PRIMARY KEY, amount integer);
INSERT INTO maxima VALUES (1, 10), (2, 20);
INSERT INTO maxima VALUES (1, 5), (1, 6) ON CONFLICT (id) DO UPDATE SET amount = excluded.amount WHERE false;
INSERT INTO maxima VALUES (1, 5), (1, NULL), (2, 1), (3, 30), (1, 11) ON CONFLICT (id) DO UPDATE SET amount = excluded.amount WHERE excluded.amount > maxima.amount RETURNING *, old.amount;
INSERT INTO maxima VALUES (1, 12), (1, 5) ON CONFLICT (id) DO UPDATE SET amount = excluded.amount WHERE excluded.amount > maxima.amount;
INSERT INTO maxima VALUES (1, 12), (1, 13) ON CONFLICT (id) DO UPDATE SET amount = excluded.amount WHERE excluded.amount > maxima.amount;
INSERT INTO maxima VALUES (4, 1), (4, 2) ON CONFLICT (id) DO UPDATE SET amount = excluded.amount WHERE false;
INSERT INTO maxima VALUES (2, 1), (2, 31), (5, 0) ON CONFLICT (id) DO UPDATE SET amount = excluded.amount WHERE excluded.amount > (SELECT max(amount) FROM maxima m WHERE m.id <> excluded.id);
INSERT INTO maxima VALUES (2, 0), (2, 2), (6, 0) ON CONFLICT (id) DO UPDATE SET amount = 8 / excluded.amount WHERE excluded.amount <> 0;
INSERT INTO maxima SELECT 1, n FROM generate_series(1, 5000) n ON CONFLICT (id) DO UPDATE SET amount = excluded.amount WHERE excluded.amount = 5000;
TABLE maxima;
DROP TABLE maxima;
-- NOT NULL applies to a proposed row even if it conflicts.
INSERT INTO accounts (id, name) VALUES (1, NULL) ON CONFLICT DO NOTHING;
INSERT INTO accounts (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET region = accounts.region;
INSERT INTO accounts (id, name) SELECT id, nullif(name, 'bolt7') FROM accounts ON CONFLICT (id) DO UPDATE SET region = 'x' WHERE false;
