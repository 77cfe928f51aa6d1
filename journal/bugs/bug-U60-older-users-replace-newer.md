# U60: A slow load of older users made logins depend on the store

- State: fixed
- Test: `tests/faults/test_logins.py::test_slow_load_of_older_users_does_not_replace_newer_ones`
- Change: Logins no longer fail when a store outage directly follows two changes of users.

**Found by** a model's reading of the code.

**Symptom.** A replica that had loaded the newest users refused logins with "cannot read the list of users".

**Cause.** `SystemDefinitionCache` kept the definition whose load ended last. The newer one then had to be
read again. No statement saw stale users or privileges, because each hit compares the version.

**Fix.** A load replaces the cached definition only if its snapshot is at least as new.

**Cost.** None.
