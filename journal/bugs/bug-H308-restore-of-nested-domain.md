# H308: A table with a domain over a recreated type cannot be restored

- State: fixed
- Test: `tests/cluster/test_restore_meaning.py::test_recreated_domain_can_have_a_recreated_base`

**Found by** a model-run test.

**Symptom.** The restore asked to create the domain again as it was, also after that.

**Cause.** The base types were compared by their OIDs.

**Fix.** `has_same_base` accepts a nested type that has the name and all values of the former one. Below a
constraint of the domain, the labels must also keep their order.

**Cost.** None.
