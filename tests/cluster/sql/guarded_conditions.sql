-- Some lines have the quantity 0. An earlier condition keeps the division from seeing them.
SELECT id FROM lines WHERE quantity > 0 AND 100 / quantity > account_id;
SELECT id FROM lines WHERE quantity > 0 AND amount / quantity > discount;
SELECT id FROM lines WHERE discount > 0 AND amount / discount > total;
SELECT id FROM lines WHERE score > 0 AND ln(score) > weight;
SELECT id FROM lines WHERE quantity BETWEEN 1 AND 3 AND 100 / quantity IN (50, 100);
SELECT id FROM (SELECT id, 100 / quantity AS share FROM lines WHERE quantity <> 0) t WHERE share > 30;
SELECT l.id FROM lines l JOIN accounts a ON a.id = l.account_id WHERE l.quantity > 0 AND 100 / l.quantity > l.account_id;
SELECT account_id FROM lines GROUP BY 1 HAVING min(abs(quantity)) > 0 AND 100 / min(abs(quantity)) > count(*);
-- The same holds for the operand of a long IN list.
SELECT id FROM lines WHERE quantity <> 0 AND 100 / quantity IN (20, 25, 50, 1, 2, 3);
SELECT id FROM lines WHERE CASE WHEN quantity = 0 THEN false ELSE 100 / quantity IN (20, 25, 50, 1, 2, 3) END;
SELECT id, coalesce(nullif(quantity = 0, false), 100 / quantity NOT IN (1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 25)) FROM lines;
SELECT id FROM (SELECT id, 100 / quantity AS share FROM lines WHERE quantity > 0) t WHERE share IN (1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 25);
