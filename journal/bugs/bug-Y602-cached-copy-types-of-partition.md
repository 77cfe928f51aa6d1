# Y602: A cached COPY description was missed after ATTACH or DETACH

- State: fixed
- Test: `tests/cluster/test_migrated_types.py::test_cached_description_follows_the_name_of_a_partition`

**Found by** a model-run test of the fix of [Z401](bug-Z401-cached-copy-types.md).

**Symptom.** A binary COPY stored 9.876e-321 for 1999.

**Cause.** The key of a partition's description had its parent, which those statements change.

**Fix.** The key has the name that the client wrote.

**Cost.** None.
