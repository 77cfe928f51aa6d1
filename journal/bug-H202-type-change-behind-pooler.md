# H202: Behind a pooler, a type change makes a statement with binary parameters fail until the pooler reconnects

Found by a model-run test with PgBouncer 1.24.1 and asyncpg. After `integer` becomes `bigint`, every client of that server connection gets 0A000, also one
that prepares and describes the statement again. No value is wrong.

**Cause.** The pooler never repeats the Parse, and a named statement keeps the types that its client knows ([T102](bug-T102-jdbc-retry-declares-old-type.md)).

**Open.** A Describe could replace those types. But the pooler's other clients share the statement and still encode the former ones, so a refusal would
become a wrong value wherever both types have the same size. This was only reasoned, and no fix was built.
