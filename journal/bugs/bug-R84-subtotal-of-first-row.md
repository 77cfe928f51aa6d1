# R84: Import loaded all totals if the first group had one row

- State: fixed
- Test: `tests/cluster/transfer/test_import_row_structure.py::test_refuses_the_subtotal_of_one_row_that_repeats_a_text`

**Found by** a model-run test of the fix of I63, which undid a part of I60.

**Symptom.** Subtotals that repeated a currency loaded as rows, and so did the grand total.

**Cause.** The total of one row could have no other value than its label and sums.

**Fix.** It may have other text if it also has the first blank of a field, and each of its numbers is a sum.

**Cost.** A second row whose name contains `Total` is refused if it repeats every number of the first and lacks one of its values.
