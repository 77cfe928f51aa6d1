# P905: A SET CONSTRAINTS mode passes to the key that replaces one of a dropped column

- State: fixed
- Test: `tests/cluster/statement_scripts/foreign_keys.sql`

**Found by** a model-run test of the fix of P104.

**Symptom.** After `ALTER TABLE c DROP p, ADD p int CONSTRAINT k REFERENCES ...`, the new key had the mode of the former `k`.

**Cause.** A key has no ID, and a mode ended only with `DROP CONSTRAINT` or with the absence of its name.

**Fix.** It also ends if the statement adds a key of that name, or if the key of that name has a column that the statement adds or drops.

**Cost.** None.
