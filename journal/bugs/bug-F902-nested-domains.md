# F902: A table with deeply nested domains was unreadable on other servers

- State: fixed
- Test: `tests/cluster/test_definition_limits.py::test_deepest_domain_is_readable_on_a_replica`

Found by a model-run test. With 49 levels, replicas and a restarted primary could not decode acknowledged versions, and the catalogs failed for every
user.

**Cause.** Each domain takes two levels of a message, and protobuf parses 100. The primary never decoded what it uploaded.

**Fix.** Domains nest at most 32 deep. The uploader decodes each table version, map page and manifest before it sends it, and fails the transaction
otherwise. Messages are parsed up to 1,000 levels, which opens what release 3 stored with up to about 500 domains.

**Cost.** One decoding of each metadata object of a commit. No known statement reaches that check, so no test shows its refusal.

**Test.** `tests/cluster/test_definition_limits.py::test_deepest_domain_is_readable_on_a_replica`,
`tests/cluster/test_release_3_format.py::test_values_and_domains_beyond_the_present_depth_limits_are_readable`
