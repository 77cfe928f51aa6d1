# O08: A candidate started without the permission to delete

- State: fixed
- Test: `tests/faults/test_takeover.py::test_server_refuses_a_store_that_denies_access`
- Change: A candidate refuses to start without the permission to delete.
- Upgrade: Give candidates `s3:DeleteObject`, as `deploy/candidate-policy.json` does.

**Found by** a model-run test of the log.

**Symptom.** It became ready, and could never collect garbage.

**Cause.** The start-up check ignored the result of deleting its probes.

**Fix.** It refuses after a 403, or after status 200 with AccessDenied for every key.

**Cost.** None.
