# V252: The dependents of a table that `reincarnate` dropped were unusable

- State: fixed
- Test: Not recorded

`reincarnate` removes a lost table from the log's state, and rewrites no other definition. Each insert into a table with a foreign key to it
then failed with 40001, which a client retries for ever. The sequence of its identity column could never be dropped.

It was found by losing each of 10 dependent relations in turn, and running 30 statements on the rest.

**Fix.** The insert fails with 42P01 and names the constraint to drop. `DROP SEQUENCE` accepts an identity sequence without its table.
A view of a lost table already failed with 42P01, and `pg_dump` names it until it is dropped.
