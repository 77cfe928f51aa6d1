# C121: The connection advice named options that asyncpg lacks

- State: fixed
- Test: None: only the documents changed

**Found by** a model-run test of clients and import.

**Symptom.** With `connect_timeout` or `keepalives_idle`, each login of asyncpg failed with 42704.

**Cause.** The driver sends unknown options to the server as settings. Its own timeout covers all hosts together.

**Fix.** The guarantees say which drivers have these options, and what to do with the others.

**Cost.** None.
