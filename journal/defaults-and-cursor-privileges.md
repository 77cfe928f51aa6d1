# Two caveats of release 2: old defaults, and cursors after a revocation

## A default of release 1 depended on the inserting session

Release 1 stored `DEFAULT '2026-01-01'::timestamptz` as written ([Q03](bugs/bug-Q03-default-literal-time-zone.md)), so sessions in different zones stored
different instants. PostgreSQL uses the zone of the defining session, which is not recorded.

| Option | Result |
|---|---|
| Read the literal in UTC | Consistent, but wrong for a default that was defined in another zone |
| Refuse to open the database | Blocks all tables for one column |
| Refuse a statement that uses the default (chosen) | 55000 names the column and the literal; explicit values still work |

The binder reads each `timestamptz` literal of a default in two further zones, and requires equal values. COPY plans an INSERT
of its omitted defaults, if one has a literal. A date that is not in ISO format needs no check: an ambiguous one is an error.

Test: `tests/cluster/test_release_3_definitions.py::test_default_whose_literal_depends_on_the_time_zone_is_refused`. It uses the one
form that release 3 stored as written, a literal that is read as two types. No fixture of release 1 has such a default.

## An open cursor keeps a revoked privilege

PostgreSQL 18 does the same: it checks privileges at `DECLARE`, and `REVOKE` does not wait for the cursor. The cursor returns
only rows of a snapshot that its user was allowed to read, so nothing leaks. Unchanged.

Test, on both systems: `tests/cluster/test_held_cursors.py::test_revocation_applies_to_the_next_declaration`.
