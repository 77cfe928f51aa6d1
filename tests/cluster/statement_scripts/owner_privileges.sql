CREATE ROLE first_owner; CREATE ROLE next_owner; CREATE ROLE colleague; CREATE SCHEMA owned AUTHORIZATION first_owner; GRANT USAGE ON SCHEMA owned TO PUBLIC; SET search_path = owned
SET ROLE first_owner; CREATE TABLE ledger (id serial PRIMARY KEY); CREATE TABLE notes (id int REFERENCES ledger ON DELETE CASCADE); CREATE VIEW entries AS TABLE ledger; GRANT SELECT ON entries TO colleague
INSERT INTO ledger VALUES (DEFAULT); INSERT INTO notes VALUES (1); REVOKE UPDATE, DELETE, TRUNCATE ON ledger, notes FROM first_owner
INSERT INTO ledger VALUES (DEFAULT), (DEFAULT)
DELETE FROM ledger
UPDATE ledger SET id = id + 5
TRUNCATE notes
SELECT has_table_privilege('ledger', 'DELETE'), has_table_privilege('ledger', 'INSERT'), has_table_privilege('ledger', 'REFERENCES')
GRANT DELETE ON ledger TO first_owner
DELETE FROM ledger WHERE id = 1
GRANT DELETE ON notes TO first_owner
DELETE FROM ledger WHERE id = 1
TABLE notes
REVOKE ALL ON ledger, ledger_id_seq FROM first_owner
SELECT nextval('ledger_id_seq')
ALTER TABLE ledger ADD amount int
SET ROLE colleague
SELECT id FROM entries WHERE id = 2
RESET ROLE; GRANT SELECT, INSERT, REFERENCES, TRIGGER, MAINTAIN ON ledger TO first_owner; GRANT ALL ON ledger_id_seq, notes TO first_owner; GRANT UPDATE ON ledger TO next_owner
TABLE entries
ALTER TABLE ledger OWNER TO next_owner; ALTER TABLE notes OWNER TO next_owner
SELECT r, p, has_table_privilege(r::name, 'ledger', p), has_table_privilege(r::name, 'notes', p), has_sequence_privilege(r::name, 'ledger_id_seq', 'USAGE') FROM unnest(ARRAY['first_owner', 'next_owner']) r, unnest(ARRAY['SELECT', 'UPDATE', 'DELETE', 'MAINTAIN']) p ORDER BY 1, 2
TABLE entries
REVOKE CREATE ON SCHEMA owned FROM first_owner; SET ROLE first_owner
CREATE TABLE refused (id int)
RESET ROLE; GRANT CREATE ON SCHEMA owned TO first_owner, colleague; ALTER SCHEMA owned OWNER TO next_owner
SELECT has_schema_privilege('first_owner', 'owned', 'CREATE'), has_schema_privilege('next_owner', 'owned', 'CREATE')
GRANT SELECT, INSERT, UPDATE, DELETE, TRUNCATE ON ledger TO colleague; SET ROLE colleague
CREATE TABLE remarks (id int REFERENCES ledger)
RESET ROLE; REVOKE ALL ON ledger FROM colleague; GRANT REFERENCES ON ledger TO colleague; SET ROLE colleague
CREATE TABLE remarks (id int REFERENCES ledger)
INSERT INTO remarks VALUES (2)
INSERT INTO remarks VALUES (3)
TABLE ledger
LOCK TABLE ledger; SELECT 1
RESET ROLE; GRANT MAINTAIN ON ledger TO colleague; SET ROLE colleague
LOCK TABLE ledger; SELECT 1
VACUUM FULL ledger
RESET ROLE
GRANT CREATE ON ledger TO colleague
GRANT USAGE ON ledger TO colleague
GRANT REFERENCES ON SCHEMA owned TO colleague
GRANT MAINTAIN ON SEQUENCE ledger_id_seq TO colleague
DROP SCHEMA owned CASCADE; DROP ROLE first_owner, next_owner, colleague
