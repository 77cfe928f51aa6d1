# F906: A table gets a name in a schema without CREATE

- State: fixed
- Test: `tests/cluster/test_partition_names.py::test_new_name_requires_create_on_the_schema`
- Change: `RENAME TO`, and `DETACH` of a partition from `ADD PARTITION`, require `CREATE` on the schema.

**Found by** a model-run test.

**Symptom.** An owner without `CREATE` made a table of any name, which hid one of a later schema in another user's
`search_path`.

**Cause.** Only new relations passed `check_creator`.

**Fix.** Renaming a table, view, sequence, type or index calls it, and so does a `DETACH` that creates a name. `RESTORE`
makes a partition a table again only with that privilege.

**Cost.** An owner who renames needs the grant. An owner may still create an index without it, as the manual promises;
an index receives no rows.
