"""The checker accepts a valid history and rejects each kind of violation."""

from dataclasses import replace

import pytest
from faults.history import Change, Counter, Failure, History, Outcome, Read
from faults.history_checker import Rule, find_violations


def make_change(answer, start_time, outcome=Outcome.ACKNOWLEDGED, lsns=(0, 0), group="group"):
    return Change(group, answer, start_time, start_time + 5, outcome, {"rows": answer}, *lsns)


def make_read(answer, start_time, lsn_before, lsn_after=None, server="replica-1", **fields):
    times, lsns = (start_time, start_time + 1), (lsn_before, lsn_after or lsn_before)
    return Read("group", "rows", server, *times, answer, *lsns, **fields)


CHANGES = [
    make_change("first", 0, lsns=(1, 1)),
    make_change("second", 10, lsns=(3, 3)),
    make_change("failed", 20, Outcome.FAILED),
    make_change("discarded", 30, Outcome.UNKNOWN_DISCARDED),
    make_change("recovered", 40, Outcome.UNKNOWN_APPLIED, lsns=(4, 7)),
    make_change("first", 50, lsns=(9, 9)),
]


def find_violated_rules(**fields):
    return [violation.rule for violation in find_violations(History(CHANGES, **fields))]


@pytest.mark.parametrize(
    "reads",
    [
        pytest.param([make_read("first", 30, 2)], id="lagging_replica"),
        pytest.param([make_read("first", 12, 2, 3)], id="old_version_during_replay"),
        pytest.param([make_read("second", 12, 2, 3)], id="new_version_before_acknowledgement"),
        pytest.param([make_read("first", 12, 2, is_latest=True)], id="latest_during_commit"),
        pytest.param([make_read("second", 60, 5)], id="before_unknown_position"),
        pytest.param([make_read("recovered", 60, 5)], id="after_unknown_position"),
        pytest.param(
            [make_read("first", 12, 2, 3, later_answers=[("rows", "first")])], id="snapshot"
        ),
        pytest.param([make_read("second", 16, 3), make_read("first", 60, 9)], id="repeated_state"),
        pytest.param(
            [make_read("second", 16, 3), make_read("first", 18, 1, server="replica-2")],
            id="servers_at_different_positions",
        ),
    ],
)
def test_accepts_valid_reads(reads):
    assert find_violated_rules(reads=reads) == []


@pytest.mark.parametrize(
    ("reads", "rule"),
    [
        ([make_read("half of second", 16, 3)], Rule.MIXED_VERSION),
        ([make_read("first", 12, 2, 3, later_answers=[("rows", "second")])], Rule.MIXED_SNAPSHOT),
        ([make_read("failed", 26, 3)], Rule.UNCOMMITTED_READ),
        ([make_read("discarded", 60, 9)], Rule.UNCOMMITTED_READ),
        ([make_read("second", 12, 2)], Rule.PREMATURE_READ),
        ([make_read("second", 6, 3)], Rule.PREMATURE_READ),
        ([make_read("first", 16, 3)], Rule.STALE_READ),
        ([make_read("first", 16, 1, min_lsn=3)], Rule.STALE_READ),
        ([make_read("second", 46, 7)], Rule.STALE_READ),
        ([make_read("first", 16, 1, is_latest=True)], Rule.LOST_CHANGE),
        ([make_read("recovered", 46, 5), make_read("second", 48, 5)], Rule.REGRESSION),
        ([make_read("first", 16, 2), make_read("first", 18, 1)], Rule.REGRESSION),
        ([make_read("first", 16, 2, 1)], Rule.REGRESSION),
    ],
)
def test_rejects_invalid_reads(reads, rule):
    assert find_violated_rules(reads=reads) == [rule]


@pytest.mark.parametrize(("start_time", "lsn"), [(20, 2), (11, 3)], ids=["reordered", "repeated"])
def test_rejects_invalid_commit_position(start_time, lsn):
    change = make_change("other", start_time, lsns=(lsn, lsn), group="other")
    violations = find_violations(History([*CHANGES, change]))
    assert [violation.rule for violation in violations] == [Rule.COMMIT_ORDER]


@pytest.mark.parametrize(
    ("fields", "is_valid"),
    [
        ({}, True),
        ({"final_value": 4}, True),
        ({"acknowledged_values": [1, None, None]}, True),
        ({"acknowledged_values": [1, None, None, None]}, False),
        ({"final_value": 2}, False),
        ({"final_value": 5}, False),
        ({"acknowledged_values": [1, 2, 2]}, False),
        ({"acknowledged_values": [1, 2, 4]}, False),
    ],
)
def test_counts_each_increment_once(fields, is_valid):
    counter = replace(Counter([1, 3, 2], unknown_statements=["UPDATE"], final_value=3), **fields)
    assert find_violated_rules(counter=counter) == ([] if is_valid else [Rule.LOST_UPDATE])


@pytest.mark.parametrize(
    ("sqlstate", "is_write", "is_valid"),
    [
        ("40001", False, True),
        ("08007", True, True),
        ("08007", False, False),
        ("42P01", True, False),
    ],
)
def test_allows_only_documented_errors(sqlstate, is_write, is_valid):
    rules = find_violated_rules(failures=[Failure("replica-1", 0, sqlstate, "", is_write)])
    assert rules == ([] if is_valid else [Rule.UNDOCUMENTED_ERROR])


@pytest.mark.parametrize(
    ("outcome", "stored_count", "rules"),
    [
        (Outcome.ACKNOWLEDGED, 1, []),
        (None, 0, []),
        (None, 1, []),
        (Outcome.ACKNOWLEDGED, 0, [Rule.LOST_UPDATE]),
        (None, 2, [Rule.LOST_UPDATE]),
        (Outcome.FAILED, 1, [Rule.UNCOMMITTED_READ]),
    ],
)
def test_matches_receipts_with_outcomes(outcome, stored_count, rules):
    counter = Counter(receipt_outcomes={"a1": outcome}, final_receipts=["a1"] * stored_count)
    counter.unknown_statements, counter.final_value = ["UPDATE"], min(stored_count, 1)
    assert find_violated_rules(counter=counter) == rules


@pytest.mark.parametrize(("final_value", "final_receipts"), [(0, ["a1"]), (1, [])])
def test_rejects_half_of_a_change_with_an_unknown_outcome(final_value, final_receipts):
    counter = Counter([], ["UPDATE"], final_value, {"a1": None}, final_receipts)
    assert find_violated_rules(counter=counter) == [Rule.PARTIAL_CHANGE]


def test_rejects_write_by_a_replica():
    assert find_violated_rules(replica_write_count=1) == [Rule.REPLICA_WRITE]
