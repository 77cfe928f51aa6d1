# V285: RESTORE PARTITION and partition bounds skipped the constraints of a domain

- State: fixed
- Test: Not recorded

Restored rows that are older than a column get its first default. If the column had since been given a domain that forbids this value, the
table then held it. A partition bound was only converted to the base type.

**Fix.** Both check the value as `ADD COLUMN` does, and fail with 23514.
