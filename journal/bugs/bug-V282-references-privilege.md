# V282: A GRANT that named REFERENCES, TRIGGER or MAINTAIN failed

- State: fixed
- Test: Not recorded

`pg_dump` lists these for a role that has all privileges but one, so the restore lost the whole grant.

**Fix.** `REFERENCES` permits a foreign key, and `MAINTAIN` permits `VACUUM FULL` and `LOCK TABLE`. They use the two stored bits that only schemas
and sequences used, so keywords are now resolved for each kind of object. `TRIGGER` permits no supported statement, and is not stored.
A `GRANT ALL` from before this change includes neither new privilege.
