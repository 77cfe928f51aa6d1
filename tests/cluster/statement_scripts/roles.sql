CREATE ROLE readers; CREATE ROLE auditors IN ROLE readers; CREATE ROLE clerk IN ROLE auditors; CREATE ROLE intern NOINHERIT; CREATE ROLE maker
CREATE SCHEMA AUTHORIZATION maker; SET search_path = maker
GRANT readers TO intern
GRANT clerk TO readers
GRANT readers TO readers
GRANT absent TO readers
GRANT readers TO PUBLIC
SET ROLE absent
SET ROLE maker
SELECT current_user, session_user = current_user, current_setting('role'), current_setting('is_superuser')
ALTER DEFAULT PRIVILEGES IN SCHEMA maker GRANT SELECT, INSERT ON TABLES TO readers
ALTER DEFAULT PRIVILEGES GRANT USAGE ON SEQUENCES TO readers
ALTER DEFAULT PRIVILEGES GRANT INSERT ON SEQUENCES TO readers
ALTER DEFAULT PRIVILEGES FOR ROLE clerk GRANT SELECT ON TABLES TO maker
CREATE TABLE shared (id serial, note text)
ALTER DEFAULT PRIVILEGES IN SCHEMA maker REVOKE ALL ON TABLES FROM readers
CREATE TABLE hidden AS SELECT 1 AS id; CREATE VIEW definer AS TABLE hidden; CREATE VIEW invoker WITH (security_invoker = on) AS TABLE hidden; CREATE VIEW outer_view AS TABLE invoker
GRANT SELECT ON definer, invoker, outer_view TO readers
GRANT CREATE, USAGE ON SCHEMA maker TO auditors
GRANT USAGE ON SCHEMA maker TO PUBLIC
GRANT maker TO clerk
ALTER TABLE hidden OWNER TO clerk
ALTER ROLE maker SET statement_timeout = '50s'
ALTER ROLE CURRENT_USER SET search_path TO maker, "$user"
ALTER ROLE maker SET log_min_duration_statement = 0
ALTER ROLE maker SET lock_timeout = 'never'
ALTER ROLE clerk SET lock_timeout = 1
CREATE ROLE other
PREPARE secret AS TABLE hidden
EXECUTE secret
SET ROLE clerk
EXECUTE secret
INSERT INTO shared (note) VALUES ('inherited') RETURNING *
TABLE definer
TABLE invoker
TABLE outer_view
CREATE VIEW own AS TABLE hidden
TABLE own
ALTER VIEW own OWNER TO readers
ALTER VIEW own OWNER TO auditors
DROP VIEW own
DROP VIEW definer
CREATE OR REPLACE VIEW definer AS SELECT 2 AS id
BEGIN; SET LOCAL ROLE maker
EXECUTE secret
COMMIT
EXECUTE secret
BEGIN; SET ROLE maker; ROLLBACK; RESET ALL
SELECT current_user
SELECT set_config('role', 'intern', false)
TABLE maker.shared
SET ROLE NONE; DEALLOCATE secret; SET search_path = maker
GRANT readers TO intern WITH INHERIT TRUE, SET FALSE
REVOKE INHERIT OPTION FOR readers FROM auditors
SELECT rolname, rolinherit, pg_has_role(rolname, 'readers', 'MEMBER'), pg_has_role(rolname, 'readers', 'USAGE'), pg_has_role(rolname, 'readers', 'SET'), has_table_privilege(rolname, 'shared', 'SELECT'), has_schema_privilege(rolname, 'maker', 'CREATE') FROM pg_roles WHERE rolname IN ('clerk', 'intern', 'maker') ORDER BY 1
SELECT pg_get_userbyid(member), admin_option, inherit_option, set_option FROM pg_auth_members WHERE pg_get_userbyid(roleid) = 'readers' ORDER BY 1
SELECT unnest(setconfig) FROM pg_db_role_setting ORDER BY 1
SELECT defaclnamespace, defaclobjtype, array_to_string(ARRAY(SELECT unnest(defaclacl)::text ORDER BY 1), ' ') FROM pg_default_acl
ALTER VIEW definer OWNER TO clerk
TABLE definer
DROP TABLE shared, hidden CASCADE
DROP ROLE readers
ALTER DEFAULT PRIVILEGES FOR ROLE maker REVOKE USAGE ON SEQUENCES FROM readers
DROP ROLE maker
ALTER SCHEMA maker OWNER TO SESSION_USER; ALTER DEFAULT PRIVILEGES IN SCHEMA maker GRANT ALL ON TABLES TO readers
DROP SCHEMA maker
DROP ROLE readers, maker
SELECT pg_get_userbyid(member) FROM pg_auth_members WHERE pg_get_userbyid(member) NOT LIKE 'pg_%'
