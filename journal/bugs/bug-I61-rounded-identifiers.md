# I61: Import loaded rounded integers, and discarded a time of day

- State: fixed
- Test: `tests/cluster/transfer/test_import_values.py::test_refuses_a_rounded_identifier`

**Found by** a model-run test of the operator's tools.

**Symptom.** `4.11111E+15` loaded into `numeric(20,0)`, `1.2346e+10` into `bigint`, and
`2026-01-31T09:00:00+09:00` into `date`.

**Cause.** The check of exponents covered only integer types, and took a short text as exact. The
check of dates compared only instants.

**Fix.** It covers `numeric` of scale 0, and refuses a mantissa of three digits or more that hides
digits of an integer above 999,999. A mantissa of one or two digits still counts as exact, since R
writes round numbers in that way. A date must also have the written time 00:00.
I63 narrowed that rule.

**Cost.** None.
