SHOW search_path
SET search_path TO "$user", 'Mixed Case', Plain
SHOW SEARCH_PATH
SET SCHEMA 'public'
SHOW search_path
SET statement_timeout = '90s'
SHOW statement_timeout
SET statement_timeout TO 120000
SHOW statement_timeout
SET statement_timeout = 'soon'
SET statement_timeout = -1
SET statement_timeout TO DEFAULT
SHOW statement_timeout
SET missing_parameter = 1
SHOW missing_parameter
SET server_version = '1'
SET TIME ZONE 'europe/berlin'
SHOW TIME ZONE
SELECT '2026-07-01 12:00+00'::timestamptz::text
SET TIME ZONE -8
SHOW timezone
SELECT '2026-07-01 12:00+00'::timestamptz::text
SET TimeZone = 'GMT-05:30'
SELECT '2026-07-01 12:00+00'::timestamptz::text
SET TIME ZONE 'Nowhere/Land'
SET TIME ZONE LOCAL
SET NAMES 'utf-8'
SHOW client_encoding
SET DateStyle = ISO, DMY
SHOW datestyle
SET extra_float_digits = 3
BEGIN
SET application_name = 'kept'
SET LOCAL lock_timeout = '1s'
SAVEPOINT s
SET application_name = 'undone'
ROLLBACK TO s
SHOW application_name
SHOW lock_timeout
COMMIT
SHOW application_name
SHOW lock_timeout
SET application_name = 'failed'; SELECT 1 / 0
SHOW application_name
SET app.tenant = 42
SHOW app.tenant
SELECT set_config('app.tenant', 'a' || 'b', false)
SELECT pg_catalog.set_config('app.tenant', 'local', true)
SELECT current_setting('app.tenant')
SELECT current_setting('app.tenant') AS old, current_setting('a.b', true), set_config('app.tenant', 'c', false) AS new
SELECT set_config('app.tenant', NULL, NULL)
SELECT pg_advisory_unlock_all(), pg_sleep(0.01), pg_sleep(-1), pg_sleep(NULL), 1::"pg_catalog"."int8"
SET work_mem = '64MB'; SET idle_session_timeout = 0; SET default_tablespace = ''; SET xmloption = content
SHOW work_mem
SET statement_timeout = 50; SELECT pg_sleep(600)
RESET app.tenant
SHOW app.tenant
DISCARD ALL
SHOW application_name
