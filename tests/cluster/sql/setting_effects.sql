SET transaction_log.user_id = '5';
SELECT current_setting('transaction_log.user_id', true);
-- A custom name stays defined.
BEGIN; SET LOCAL app.first = 'a'; COMMIT;
BEGIN; SET app.second = 'b'; ROLLBACK;
BEGIN; SAVEPOINT s; SET app.third = 'c'; ROLLBACK TO s; SHOW app.third;
COMMIT;
RESET ALL;
SELECT current_setting('app.first'), current_setting('app.second'), current_setting('app.third'), current_setting('transaction_log.user_id'), current_setting('app.unset', true);
-- The search path orders system schemas and tables.
SET search_path = public, information_schema;
SELECT count(*) > 0 FROM tables;
CREATE TABLE tables (id integer);
SELECT count(*) > 0 FROM tables;
SET search_path = information_schema, public;
SELECT count(*) > 0 FROM tables;
RESET search_path;
DROP TABLE tables;
