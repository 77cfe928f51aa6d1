-- A term of AND or OR guards the later ones in a boolean value, as it does in a condition.
SELECT id, quantity = 0 OR 10 / quantity > 1, quantity <> 0 AND 10 / quantity > 1, NOT (quantity <> 0 AND 10 / quantity > 1) FROM lines;
SELECT id, discount > 3 OR quantity = 0 OR 10 / quantity > 2 OR score > 1, discount > 3 AND quantity <> 0 AND 10 / quantity > 2 AND score > 1 FROM lines;
SELECT id, (quantity = 0 OR 10 / quantity > 1) AND (quantity = 1 OR 10 / (quantity - 1) > 1), (quantity = 0 OR 10 / quantity > 1) IS NULL FROM lines;
SELECT id, CASE WHEN id % 2 = 0 THEN quantity = 0 OR 10 / quantity > 1 END, coalesce(score > 1, quantity = 0 OR 10 / quantity > 1) FROM lines;
SELECT id, quantity = 0 OR 10 / quantity > 1, quantity = 0 OR 10 / quantity < 5 FROM lines;
SELECT count(*) FILTER (WHERE quantity = 0 OR 10 / quantity > 1), bool_and(quantity = 0 OR 10 / quantity > 1) FROM lines;
SELECT id FROM lines ORDER BY quantity = 0 OR 10 / quantity > 1, id;
SELECT quantity = 0 OR 10 / quantity > 1, count(*) FROM lines GROUP BY 1;
SELECT id, count(*) FILTER (WHERE quantity <> 0 AND 10 / quantity > 1) OVER (ORDER BY id) FROM lines;
SELECT id, note !~ '^[0-9]+$' OR note::integer > 1 FROM lines;
SELECT sum((n % 7 = 0 OR 10 / (n % 7) > 2)::integer * n) FROM generate_series(1, 10000) n;
SELECT id, quantity = 1 OR 10 / quantity > 1 FROM lines;
SELECT id, (quantity = 1 AND 10 / quantity > 1) OR (quantity = 2 AND 10 / quantity > 1) FROM lines;
-- A condition does not fail for a row that EXCEPT removes.
SELECT * FROM (SELECT quantity FROM lines EXCEPT SELECT 0) t WHERE 100 / quantity > 30;
SELECT * FROM (SELECT n FROM generate_series(0, 5) n EXCEPT ALL SELECT 0 EXCEPT SELECT 1) t WHERE 100 / n > 30 AND 100 / (n - 1) > 30;
SELECT * FROM (SELECT n, interval '1 day' FROM generate_series(0, 5) n EXCEPT SELECT 0, interval '24 hours') t WHERE 100 / n > 30;
SELECT * FROM (SELECT n FROM generate_series(0, 5) n EXCEPT SELECT 1) t WHERE 100 / n > 30;
-- The first match of IN ends the comparisons with items that read a column.
SELECT id, quantity IN (0, 10 / quantity), quantity NOT IN (0, 10 / quantity), quantity IN (10 / quantity, 0, 3) FROM lines;
SELECT id FROM lines WHERE quantity IN (0, 9 / quantity);
SELECT id FROM lines WHERE quantity NOT IN (0, NULL, 9 / quantity) IS NULL;
SELECT id FROM lines WHERE id IN (id - quantity, 10 / quantity);
SELECT id, (quantity, 1) IN ((0, 1), (9 / quantity, 1)) FROM lines;
SELECT quantity, sum(quantity) IN (0, 10 / sum(quantity)) FROM lines GROUP BY quantity;
SELECT id, quantity IN (10 / quantity, 0) FROM lines;
