# Roles

**Plans.** A plan holds no privilege, only the list of those that it needs. The one shortcut, `PlannedQuery::is_current`, skipped the check while the
log position was unchanged, which `SET ROLE` would have defeated. It now also compares the role. A shared lookup is keyed by the role,
for `$user` in `search_path`, and each connection checks it again.

**`SET ROLE`** is the parameter `role`, so `SET LOCAL`, savepoints, `set_config` and start-up options need no code. The membership is checked where
the authorization is derived, not where the parameter is set. No way of setting it can thus skip the check, and a revoked membership ends
the access at once. PostgreSQL lets such a session continue.

**Ordinary roles and the one lock.** Users, schemas and default privileges are one row. A role that could hold its lock in an open transaction
could block its own removal. A password change is therefore deferred to the commit, but default privileges must apply to the transaction's
next `CREATE TABLE`. So an ordinary role changes them only outside a transaction block, and that statement commits at once.
`WITH ADMIN OPTION` is refused, since only superusers manage roles.

**`RESTORE`** applies no default privileges: they would expose a dropped table to roles that never had access to it.
