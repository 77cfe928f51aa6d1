CREATE TABLE balances (id integer PRIMARY KEY, total numeric(12,2) NOT NULL DEFAULT 0, line_count bigint, note varchar(8) DEFAULT 'new')
INSERT INTO balances SELECT id * 2, id * 10.5, id, 'old' FROM accounts
SELECT * FROM balances WHERE id < 7 ORDER BY id LIMIT 2 FOR UPDATE
SELECT b.id, a.name FROM balances b JOIN accounts a USING (id) FOR NO KEY UPDATE OF b
SELECT * FROM balances ORDER BY id FOR UPDATE LIMIT 2 OFFSET 1
SELECT * FROM balances b ORDER BY id FOR SHARE OF b FETCH FIRST ROW ONLY
SELECT * FROM unnest(ARRAY[2, 3, 4]) u (id) JOIN balances USING (id) FOR UPDATE
WITH ids AS (SELECT 4 AS id) SELECT * FROM ids JOIN balances USING (id) FOR UPDATE
WITH balances AS (SELECT 4 AS id) SELECT b.* FROM balances JOIN public.balances b USING (id) FOR UPDATE
SELECT count(*) FROM balances FOR SHARE
SELECT * FROM ONLY balances FOR UPDATE OF missing
UPDATE balances b SET (total, line_count) = (SELECT coalesce(sum(amount), 0), count(*) FROM lines WHERE account_id = b.id), (note) = (SELECT name FROM accounts WHERE id = b.id - 1 AND id < 4) WHERE id < 17 RETURNING *, old.total, new.total - old.total
UPDATE balances b SET (total, line_count) = (SELECT amount, id FROM lines WHERE account_id = a.id ORDER BY id LIMIT 1) FROM accounts a WHERE a.id = b.id AND a.id > 8 RETURNING *
UPDATE balances b SET (total, line_count) = (SELECT amount, id FROM lines WHERE account_id = b.id) WHERE id = 2
UPDATE balances SET (total, line_count) = (SELECT 1)
UPDATE balances SET total = total + 1 FROM generate_series(1, 5000) g WHERE id < 9 RETURNING id, total, old.total
UPDATE balances b SET (line_count) = (SELECT count(*) FROM lines WHERE account_id = b.id) FROM generate_series(1, 3) g WHERE id < 9
BEGIN
DELETE FROM balances USING generate_series(1, 5000) g WHERE id = g % 7 RETURNING id, note
SELECT * FROM balances
ROLLBACK
INSERT INTO balances (id) VALUES (2), (3) ON CONFLICT ON CONSTRAINT balances_pkey DO UPDATE SET total = balances.total + 1 RETURNING old.*, new.*
INSERT INTO balances (id) VALUES (2) ON CONFLICT ON CONSTRAINT missing DO NOTHING
INSERT INTO balances (id) VALUES (2), (51) ON CONFLICT ON CONSTRAINT balances_pkey DO NOTHING RETURNING old.id, new.note
DELETE FROM balances WHERE id = 51 RETURNING old.*, new.total
UPDATE balances AS old SET total = 1 WHERE id = 3 RETURNING old.total, new.total
MERGE INTO balances b USING (SELECT account_id, sum(amount) AS total, count(*) AS line_count FROM lines GROUP BY 1) AS s ON b.id = s.account_id WHEN MATCHED AND b.id = 4 THEN DO NOTHING WHEN MATCHED AND b.id = 6 THEN DELETE WHEN MATCHED THEN UPDATE SET total = b.total + s.total, note = DEFAULT WHEN NOT MATCHED AND account_id > 5 THEN INSERT (id, total) VALUES (account_id, total / 3) WHEN NOT MATCHED BY SOURCE AND total > 110 THEN DELETE WHEN NOT MATCHED BY SOURCE THEN UPDATE SET id = -id
SELECT * FROM balances
WITH ids AS (SELECT generate_series(1, 5000) AS n) MERGE INTO balances USING ids LEFT JOIN accounts a ON a.id = n ON balances.id = n WHEN NOT MATCHED THEN INSERT VALUES (n, DEFAULT, a.parent_id) WHEN MATCHED AND EXISTS (SELECT FROM lines WHERE id = n * 15) THEN UPDATE SET line_count = 100 / (n - 9)
MERGE INTO balances USING generate_series(20, 6000) AS n ON id = n WHEN MATCHED THEN DELETE
MERGE INTO balances b USING lines l ON b.id = l.account_id WHEN MATCHED THEN UPDATE SET total = 0
MERGE INTO balances b USING lines l ON b.id = l.account_id WHEN MATCHED AND l.id < 4 THEN UPDATE SET line_count = l.id
MERGE INTO balances b USING (VALUES (2), (2)) AS s(id) ON b.id = s.id WHEN MATCHED THEN DELETE
MERGE INTO balances b USING (VALUES (2, 1), (2, 2)) AS s(id, n) ON b.id = s.id WHEN MATCHED AND n = 1 THEN UPDATE SET id = 71 WHEN MATCHED THEN DELETE
MERGE INTO balances b USING (VALUES (2, 1), (2, 0)) AS s(id, n) ON b.id = s.id WHEN MATCHED AND n = 0 THEN DO NOTHING WHEN MATCHED THEN UPDATE SET line_count = 1 / n
MERGE INTO balances b USING (VALUES (70), (70)) AS s(id) ON b.id = s.id WHEN NOT MATCHED THEN INSERT VALUES (s.id)
MERGE INTO balances b USING accounts a ON a.id = b.id AND a.id IN (SELECT account_id FROM lines) WHEN MATCHED THEN UPDATE SET line_count = 7 WHEN NOT MATCHED THEN INSERT VALUES (a.id + 300)
MERGE INTO balances b USING accounts a ON a.id = b.id AND b.id > (SELECT 1) AND EXISTS (SELECT FROM lines) WHEN NOT MATCHED THEN INSERT VALUES (a.id + 400) WHEN NOT MATCHED BY SOURCE THEN UPDATE SET line_count = 8
SELECT * FROM balances
MERGE INTO balances b USING accounts a ON false WHEN NOT MATCHED THEN INSERT VALUES (b.id)
MERGE INTO balances b USING accounts a ON true WHEN MATCHED THEN DELETE WHEN MATCHED THEN DO NOTHING
MERGE INTO balances b USING accounts a ON a.id = b.id WHEN NOT MATCHED BY SOURCE THEN DELETE
SELECT * FROM balances
DROP TABLE balances
