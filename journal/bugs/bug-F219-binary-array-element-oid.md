# F219: Binary input of an enum array from another database failed

- State: fixed
- Test: `tests/cluster/test_inferred_parameters.py::test_binary_array_may_have_the_element_oid_of_another_database`

**Found by** a model-run test.

**Symptom.** Binary `COPY` from PostgreSQL gave 22P03.

**Cause.** `parse_array` required the local OID of the element type.

**Fix.** It compares the OIDs only if both are built in, as PostgreSQL does. It also refuses a negative number of
dimensions or elements, which it read as an empty array.

**Cost.** None.
