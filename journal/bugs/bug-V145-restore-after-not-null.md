# V145: RESTORE PARTITION was refused after SET NOT NULL

It compared the definitions as an exchange does, and failed with 42804 even if no row had a NULL.

**Fix.** It reads the columns whose NOT NULL the former definition does not prove, with the function of `SET NOT NULL`.
