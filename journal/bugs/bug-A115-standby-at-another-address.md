# A115: After a killed standby has returned at another address, each store outage makes all replicas refuse cached reads

- State: open
- Test: None yet
- Priority: 3
- Workaround: Keep the peer address of each candidate, and stop it cleanly before it moves.

**Found by** a model-run test. The cause was only read from the code.

**Symptom.** After a killed standby has returned at another address, each later store outage makes all replicas refuse cached reads.

**Cause.** A candidate is known by its peer address, and is forgotten only after a clean stop.
