-- One ALTER TABLE applies its drops first, then ADD COLUMN, then SET DEFAULT.
CREATE TABLE altered (id integer, amount integer DEFAULT 1);
INSERT INTO altered VALUES (1);
ALTER TABLE altered ALTER amount SET DEFAULT 5, ALTER amount DROP DEFAULT;
INSERT INTO altered VALUES (2) RETURNING *;
ALTER TABLE altered ADD COLUMN IF NOT EXISTS amount integer DEFAULT 9, DROP COLUMN amount;
SELECT * FROM altered;
ALTER TABLE altered ADD COLUMN amount bigint DEFAULT 8, DROP COLUMN amount;
ALTER TABLE altered ALTER tax SET DEFAULT 4, ADD COLUMN tax integer DEFAULT 3, ADD COLUMN note text;
ALTER TABLE altered ADD COLUMN fee integer, DROP COLUMN fee;
INSERT INTO altered VALUES (3);
SELECT * FROM altered;
DROP TABLE altered;
