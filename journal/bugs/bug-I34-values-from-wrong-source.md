# I34: Standard input takes values from the working directory, and `--columns` shifts fields

- State: fixed
- Test: `tests/cluster/transfer/test_import_inputs.py::test_standard_input_takes_no_value_from_the_working_directory`

**Found by** a model-run test of the operator's tools.

**Symptom.** `import -` below `region=us` set the region. `--columns id,,memo` loaded the second
field as `memo`.

**Cause.** `-` was resolved as a relative path, and CLI11 drops empty items of a list.

**Fix.** Standard input has no path columns, and an empty name is an error.

**Cost.** None.
