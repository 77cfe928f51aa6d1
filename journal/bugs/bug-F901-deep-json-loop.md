# F901: An operator on constructed JSON of over 500 levels never ended

- State: fixed
- Test: `tests/cluster/test_definition_limits.py::test_json_constructor_checks_the_depth`

Found by a model-run test. `->` on a result of `json_build_array` with 502 levels allocated until the server was killed.

**Cause.** The constructors of `json` checked no depth, and `split_json` took the parser's stop at the limit for the end of a value.

**Fix.** All constructors and aggregates join their elements in one function, which now checks the depth. Splitting counts brackets instead of parsing
recursively, so a deeper value that release 3 stored is readable.

**Cost.** One more pass over a constructed value of over 1,000 bytes.

**Test.** `tests/cluster/test_definition_limits.py::test_json_constructor_checks_the_depth`,
`tests/cluster/test_release_3_format.py::test_values_and_domains_beyond_the_present_depth_limits_are_readable`
