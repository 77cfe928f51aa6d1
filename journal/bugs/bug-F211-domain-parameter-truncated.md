# F211: A parameter that was cast to a domain was truncated

- State: fixed
- Test: `tests/cluster/test_inferred_parameters.py::test_parameter_of_domain_type_is_not_truncated`

**Found by** a model-run test.

**Symptom.** `$1::invoice_number`, with a domain over `varchar(8)`, stored a truncated value. PostgreSQL gives 22001.

**Cause.** The parameter got the base type, and the explicit cast truncated it. In PostgreSQL it gets the domain, whose
input function checks the length.

**Fix.** The inferred type has the length of the domain, so the input of the value fails. A first fix changed the cast
instead, which missed `CREATE TABLE AS` (H405) and also caught other casts (H506).

**Cost.** None.
