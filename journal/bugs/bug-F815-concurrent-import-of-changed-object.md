# F815: A concurrent import skipped a changed object

- State: fixed
- Test: `tests/cluster/transfer/test_import_ledger.py::test_refuses_an_object_that_another_import_records_with_other_content`

Found by a model-run test. An object was corrected while an import that had read it waited for its commit. A second import reported it as imported before.

**Cause.** `ON CONFLICT DO NOTHING` compared no entity tag.

**Fix.** After a conflict, the batch reads the entries and refuses another entity tag.

**Cost.** One query after a conflict.
