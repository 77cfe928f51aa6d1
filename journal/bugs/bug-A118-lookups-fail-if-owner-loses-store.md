# A118: When one replica loses the store, a few lookups on the others fail with 40001

- State: open
- Test: None yet
- Priority: 3
- Workaround: Retry on 40001.

**Found by** a model-run test.

**Symptom.** When one replica loses the store, 1 or 2 of 10,000 lookups on the others fail with 40001, although another owner has the store.

**Cause.** Not examined.
