# A101: A report mixes the time zone databases of its owners

- State: fixed
- Test: `tests/faults/test_time_zone_rules.py`
- Change: `src/sql/engine/partial/partial_plan.cpp`

**Found by** a model-run test.

**Symptom.** If one replica had other rules, a month appeared twice, each row with a part of its total.

**Cause.** A partial plan had only the name of the session's zone, and an owner loaded its own rules. The same held for each zone that an argument or a column named.

**Fix.** The plan has a digest of the session's zone and, if a function that reads the settings takes a text other than a unit or a pattern, of all zones. An owner with another digest declines. The digests cover the loaded transitions, because an update replaces the files under a running server. Sending the rules instead would not cover a name in a column.

**Cost.** During an update of tzdata, such reports run on the asking server. The digest of all zones omits the variants in `posix/` and `right/`, and takes them to be of the same release.
