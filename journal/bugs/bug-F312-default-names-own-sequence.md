# F312: A default could not name a sequence of its own new table

- State: fixed
- Test: `tests/cluster/test_sequence_calls.py::test_default_can_name_the_sequence_of_its_new_table`

**Found by** a model-run test.

**Symptom.** `CREATE TABLE t (id serial, root_id integer DEFAULT currval('t_id_seq'))` failed with 42P01.

**Cause.** The defaults were resolved before the sequences existed.

**Fix.** A default that names a sequence is set after the sequences of the table are created.

**Cost.** None.
