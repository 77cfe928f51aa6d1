# V144: RESTORE gave defaults the wrong sequence or position

- State: fixed
- Test: `tests/cluster/test_restored_sequences.py`

A stored default names its sequence, and a restore corrected only the names of owned ones.

| Before the restore | Was | Now |
|---|---|---|
| `TRUNCATE ... RESTART IDENTITY` | New rows repeated the restored IDs | The sequence continues after its former counter |
| A sequence was renamed, and another took its name | The default used the other | It follows the sequence's ID |
| `OWNED BY NONE` | A copy repeated the original's values | The default keeps the original |
| The table was dropped and created again | The column owned two sequences, and `pg_get_serial_sequence` returned the unused one | That one is dropped |

A default whose sequence the table never owned, and which was dropped, still resolves by name. A restored staging table
thus finds the restored sequence of its parent.
