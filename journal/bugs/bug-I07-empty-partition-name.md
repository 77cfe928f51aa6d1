# I07: `--partition ""` appends

- State: fixed
- Test: `tests/cluster/transfer/test_transfer_outcome.py::test_refuses_an_empty_partition_name`
- Change: `import --partition ""` is an error instead of an append.

**Found by** a model-run test of import, export and the tools.

**Symptom.** An unset shell variable doubled the rows.

**Cause.** The empty name meant that the option was absent.

**Fix.** The option refuses an empty name.

**Cost.** None.
