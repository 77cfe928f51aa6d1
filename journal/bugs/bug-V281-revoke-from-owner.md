# V281: REVOKE from an owner had no effect, and a former owner kept its grants

- State: fixed
- Test: Not recorded

After `REVOKE DELETE ON ledger FROM owner`, the owner still deleted rows. `REVOKE CREATE` from the owner of a schema was ignored too.
A grant to the owner, as `GRANT ALL ON ALL TABLES` makes, survived `OWNER TO`.

**Fix.** The owner's entry in the grants has a flag if it lists all that the owner holds, so older entries keep their meaning.
`OWNER TO` transfers that entry. A referential action needs the privilege of its table's owner, so a cascade cannot bypass the
`REVOKE`. Unlike in PostgreSQL, the check of a foreign key needs none.

Refusing the statement would have been shorter, but `REVOKE ALL ON ALL TABLES` would then fail for any role that owns one.
