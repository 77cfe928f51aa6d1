# A119: Whoever can read the bucket can join the pool, and so can change other users' answers

- State: open
- Test: None yet
- Priority: 3
- Workaround: Let only the servers reach the peer ports, and restrict read access to the bucket.

**Found by** a model's reading of the code, and not reproduced.

**Symptom.** Whoever can read the bucket can join the pool and become an owner, and so can change other users' answers. The manual mentions only the joining.

**Cause.** `identity` holds the peers' key, and an asker trusts an owner's checksum. A fix needs a key that is not in the bucket.
