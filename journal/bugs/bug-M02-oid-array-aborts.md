# M02: A negative oid in a binary array aborted the server

- State: fixed
- Test: `tests/cluster/test_array_transfer.py::test_converts_negative_integers_to_oids_and_back`
- Change: A negative integer converts to an `oid` as in PostgreSQL, and no longer aborts the server in a binary array.

**Found by** a model-run test of clients.

**Symptom.** SIGABRT on `SELECT ARRAY[(-1)::oid]` with binary results.

**Cause.** The cast kept the sign, and the binary encoder asserted that each element's text parses
again.

**Fix.** The casts between `integer` and `oid` keep the 32 bits. The encoders of results and COPY
return an error for any element that does not parse.

**Cost.** None.
