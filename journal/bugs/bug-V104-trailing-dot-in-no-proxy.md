# V104: `no_proxy` did not match a name with a trailing dot

- State: fixed
- Test: `tests/unit/object_store/proxy_selection_test.cpp::matches_a_domain_only_if_its_labels_end_the_host`

**Found by** that property test.

**Symptom.** With `no_proxy=cluster.local`, requests for `minio.svc.cluster.local.` went to the proxy.

**Fix.** The comparison ignores one trailing dot of the host and of the pattern.
