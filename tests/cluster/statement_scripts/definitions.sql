CREATE TABLE d (id int PRIMARY KEY, name varchar(5) NOT NULL DEFAULT 'none', amount numeric(8,2) DEFAULT 1 + 0.255, due date DEFAULT '2026-01-31')
CREATE TABLE d (id int)
CREATE TABLE IF NOT EXISTS d (id int)
CREATE TABLE d_pkey (id int)
CREATE TABLE bad (a int, a text)
CREATE TABLE bad (a int PRIMARY KEY, b int, PRIMARY KEY (b))
CREATE TABLE bad (a int, PRIMARY KEY (c))
CREATE TABLE bad (a int, PRIMARY KEY (a, a))
CREATE TABLE bad (a money_type)
CREATE TABLE bad (a varchar(0))
CREATE TABLE bad (a int DEFAULT 'x')
CREATE TABLE bad (a int DEFAULT (SELECT 1))
CREATE TABLE bad (a int NULL NOT NULL)
CREATE TABLE bad (a int PRIMARY KEY, b int) PARTITION BY RANGE (b)
CREATE TABLE bad (a int) PARTITION BY LIST (b)
CREATE TABLE bad (a int,)
CREATE TABLE missing_schema.bad (a int)
CREATE TABLE bad (LIKE missing)
SELECT * FROM bad
SELEC 1
INSERT INTO d (id) VALUES (1), (2)
INSERT INTO d (id) VALUES (3), (2)
INSERT INTO d (id, name) VALUES (4, NULL)
SELECT * FROM d ORDER BY id
CREATE INDEX d_name ON d USING btree (name DESC)
CREATE INDEX d_name ON d (amount)
CREATE INDEX IF NOT EXISTS d_name ON d (amount)
CREATE INDEX ON d (missing)
CREATE INDEX ON d (amount, due)
DROP INDEX d_amount_due_idx
DROP INDEX d_amount_due_idx
DROP INDEX IF EXISTS d_amount_due_idx
DROP INDEX d_pkey
DROP INDEX d
DROP TABLE d_name
CREATE TABLE "Like All" (LIKE d INCLUDING ALL, extra boolean)
CREATE TABLE like_plain (LIKE d)
INSERT INTO "Like All" (id) VALUES (1)
INSERT INTO "Like All" (id) VALUES (1)
INSERT INTO like_plain (id) VALUES (1)
SELECT * FROM "Like All"
ALTER TABLE d ADD COLUMN tax numeric(6,3) DEFAULT 0.5, ADD note text
ALTER TABLE d ADD COLUMN tax int
ALTER TABLE d ADD COLUMN IF NOT EXISTS tax int
ALTER TABLE d ADD required int NOT NULL
ALTER TABLE d ADD undone int, DROP missing
ALTER TABLE d DROP COLUMN IF EXISTS missing
ALTER TABLE d ALTER tax SET DEFAULT -2, ALTER COLUMN amount DROP DEFAULT, ALTER name DROP NOT NULL
ALTER TABLE d ALTER id DROP NOT NULL
INSERT INTO d (id, name) VALUES (5, NULL)
SELECT * FROM d ORDER BY id
ALTER TABLE d RENAME note TO tax
ALTER TABLE d RENAME COLUMN note TO remark
ALTER TABLE d DROP name
ALTER TABLE d ADD name text
SELECT * FROM d ORDER BY id
DROP INDEX d_name
ALTER TABLE d RENAME TO like_plain
ALTER TABLE d RENAME TO renamed
ALTER TABLE d ADD x int
ALTER TABLE IF EXISTS d ADD x int
TRUNCATE renamed, missing
SELECT count(*) FROM renamed
TRUNCATE TABLE renamed, like_plain
SELECT count(*) FROM renamed
SET TimeZone = 'Asia/Tokyo'
CREATE TABLE zoned (id int, at timestamptz DEFAULT '2026-01-01 00:00')
RESET TimeZone
INSERT INTO zoned (id) VALUES (1)
SELECT at::text FROM zoned
DROP TABLE renamed, missing
DROP TABLE IF EXISTS renamed, missing, like_plain, "Like All", zoned, zoned
SELECT * FROM renamed
CREATE SCHEMA billing
CREATE SCHEMA billing
CREATE SCHEMA IF NOT EXISTS billing
CREATE SCHEMA pg_reserved
CREATE TABLE shadowed (in_public int)
SELECT * FROM shadowed
SET search_path = billing, public
SELECT * FROM shadowed
CREATE TABLE shadowed (in_billing text)
SELECT * FROM shadowed
SET search_path = ''
SELECT * FROM shadowed
CREATE TABLE nowhere (a int)
RESET search_path
SELECT * FROM billing.shadowed
DROP SCHEMA billing
DROP SCHEMA billing CASCADE
DROP SCHEMA billing
DROP SCHEMA IF EXISTS billing
SELECT * FROM billing.shadowed
