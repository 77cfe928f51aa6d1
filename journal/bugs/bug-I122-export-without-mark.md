# I122: Import refused an exported file with a path

- State: fixed
- Test: `tests/cluster/transfer/test_import_fidelity.py`, the exported table with `C:\temp`

**Found by** a model-run test of the fix of I121, which caused it. No release has it.

**Symptom.** An export of `C:\temp` without any quoted field needed `--escape none`.

**Cause.** Export did not mark files with the newly ambiguous sequences.

**Fix.** It does now.

**Cost.** None.
