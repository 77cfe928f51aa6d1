# V208: A type change dropped a default that equalled the domain's

- State: fixed
- Test: `tests/cluster/test_feature_combinations.py::test_own_default_survives_a_domain_with_the_same_default`

A default counts as inherited if its text equals that of the domain. So `amount DEFAULT 0` lost its default with the change to the base
type, and later rows got NULL.

**Fix.** Such a default is stored in parentheses. A flag in the column would need another stored field for the same effect.
