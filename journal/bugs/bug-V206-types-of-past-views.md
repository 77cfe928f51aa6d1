# V206: A past view cast to today's type of the same name

- State: fixed
- Test: `tests/cluster/test_feature_combinations.py::test_past_view_casts_to_the_types_of_its_position`

A view names its types in its text. AS OF resolved them at the present position, so after a rename it failed with 42704, or compared
by the order of another enum.

**Fix.** The types of a view are resolved at its position, like its tables.
