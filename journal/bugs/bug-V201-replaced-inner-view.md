# V201: AS OF showed a replaced query through another view

- State: fixed
- Test: `tests/cluster/test_feature_combinations.py::test_outer_view_does_not_show_a_replaced_query`

A past view whose query has been replaced loses its grants. An inner view is checked against the owner of the outer one, who needs
no grant. So after `CREATE OR REPLACE VIEW inner ... WHERE` had hidden rows, each reader of the outer view still got them with AS OF.

**Fix.** A replaced view is checked against the session's role, at any depth and in each execution. A first attempt checked while
binding, which a prepared statement skipped. Removing the past view's owner instead
would not stop an outer view that belongs to a superuser.
