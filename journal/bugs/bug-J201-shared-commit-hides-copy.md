# J201: Batches that share a commit let an import double restored rows

- State: fixed
- Test: `tests/cluster/transfer/test_import_proof.py::test_entry_without_a_batch_hides_no_other_copy`

**Found by** a model-run test.

**Symptom.** After the restore of a dump and a parallel import, the import of all files loaded the dump's files
again.

**Cause.** The proof of F803 compared the number of batches with that of the commits with a `COPY`. Each shared
commit hid one foreign `COPY`.

**Fix.** A batch puts the time of its entries into its `application_name`. Each `COPY` in the history must have the
time of an entry of the table.

**Rejected.** The history has no transaction ID, so its transactions cannot be counted. A test that holds the log
to make batches share a commit was too sensitive to timing, so the test adds the surplus time itself.

**Cost.** One statement for each batch, and a longer `application_name` in the history. A batch of an earlier
release proves nothing.
