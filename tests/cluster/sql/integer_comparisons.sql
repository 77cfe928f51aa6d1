-- Arithmetic on a column, compared with a constant at the limit of its type.
SELECT count(*) FROM lines WHERE account_id * -1 > (-2147483648)::int;
SELECT count(*) FROM lines WHERE (-2147483648)::int <= -1 * account_id;
SELECT count(*) FROM lines WHERE id * -1 <> -9223372036854775807 - 1;
SELECT count(*) FROM lines WHERE quantity * (-1)::smallint >= (-32768)::smallint;
SELECT count(*) FROM lines WHERE quantity * (-1)::smallint IS DISTINCT FROM (-32768)::smallint;
SELECT count(*) FROM lines WHERE account_id * -1 BETWEEN (-2147483648)::int AND -5;
SELECT count(*) FROM lines WHERE (account_id * -1) + 1 > -2147483647;
SELECT id, parent_id * -1 > (-2147483648)::int, parent_id * -1 = (-2147483648)::int, parent_id * 2 <> 3 FROM accounts;
SELECT count(*) FROM lines WHERE account_id + 2147483647 > 0;
SELECT count(*) FROM lines WHERE account_id * 2147483647 = 5;
CREATE TABLE balances (id integer PRIMARY KEY, amount integer);
INSERT INTO balances SELECT id, parent_id FROM accounts WHERE id * -1 > (-2147483648)::int;
UPDATE balances SET amount = amount + 1 WHERE amount * -1 >= (-2147483648)::int;
DELETE FROM balances WHERE amount * -1 <> (-2147483648)::int;
DROP TABLE balances;
