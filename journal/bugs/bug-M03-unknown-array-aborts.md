# M03: PREPARE with the type unknown[] aborted the server

- State: fixed
- Test: `tests/cluster/test_array_transfer.py::test_refuses_the_array_type_of_unknown`
- Change: `PREPARE p(unknown[])` gives 42704 instead of aborting the server.

**Found by** a model-run test of clients.

**Symptom.** SIGABRT on `PREPARE p(unknown[]) AS SELECT $1::integer[]`.

**Cause.** The type name was accepted, and the printer asserted that a cast of its elements exists.

**Fix.** `resolve_type` refuses the type for every statement, and a missing cast is 0A000. We then
ran about 28,000 statements with binary results: casts and prepared parameters for each pair of
types and their arrays, and random calls of functions and operators. None ended the server or gave
XX000.

**Cost.** None.
