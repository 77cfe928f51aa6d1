# I90: Import loaded all totals after a one-row subtotal without a blank

- State: fixed
- Test: `tests/cluster/transfer/test_import_row_structure.py::test_refuses_totals_without_a_blank_after_a_group_of_one_row`

**Found by** a model-run test of the fix of R84.

**Symptom.** A sum of 65.00 became 195.00, with exit status 0.

**Cause.** `East Total,USD,10` below `East,USD,10` had too little evidence, and then spoiled the
sums for every later total.

**Fix.** A label that names the row above is evidence too. Each labelled row is also compared with
the sum of the unlabelled rows above it. Comparing it with the rows since the last label would
refuse large files with a customer such as `Total Gas`.

**Cost.** None.
