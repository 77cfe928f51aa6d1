"""Checks a history against the promises in docs/guarantees.md. It knows nothing of the server."""

import bisect
import collections
import enum
import itertools
from operator import attrgetter
from typing import NamedTuple

from faults.history import Outcome

READ_SQLSTATES = {None, "40001", "57P01", "57P03"}
WRITE_SQLSTATES = READ_SQLSTATES | {"08007", "25006"}


class Rule(enum.Enum):
    LOST_CHANGE = "P1: a latest read includes every change acknowledged before it started"
    LOST_UPDATE = "P1: each acknowledged increment counts exactly once"
    COMMIT_ORDER = "P1: commit positions are unique and follow real time"
    MIXED_VERSION = "P2, P5: an answer equals that of one version of all its tables"
    MIXED_SNAPSHOT = "the statements of a REPEATABLE READ transaction read one version"
    PARTIAL_CHANGE = "P5: an increment and its receipt are both present or both absent"
    UNCOMMITTED_READ = "P5: a failed or discarded change is never visible"
    PREMATURE_READ = "P2: a change is not visible before its position"
    STALE_READ = "P3: a change is visible from its position on"
    REPLICA_WRITE = "P4: replicas neither write nor delete"
    REGRESSION = "a server's position and versions never decrease"
    UNDOCUMENTED_ERROR = "every error is one that a client can retry or resolve"


class Violation(NamedTuple):
    rule: Rule
    evidence: str


def find_violations(history):
    return [
        *check_commit_order(history.changes),
        *check_answers(history),
        *check_positions(history.reads),
        *check_counter(history.counter),
        *check_receipts(history.counter),
        *check_failures(history.failures),
        *check_replica_writes(history.replica_write_count),
    ]


def group_by(operations, *attributes):
    groups = collections.defaultdict(list)
    for operation in operations:
        groups[attrgetter(*attributes)(operation)].append(operation)
    return groups


class RealTimeMaximum:
    """The largest value among the operations that ended before a time. Times must not decrease."""

    def __init__(self):
        self.running = []
        self.maximum = 0

    def add_value(self, end_time, value):
        self.running.append((end_time, value))

    def get_maximum(self, time):
        self.maximum = max([self.maximum, *(value for end, value in self.running if end < time)])
        self.running = [(end, value) for end, value in self.running if end >= time]
        return self.maximum


def sort_by_start(operations):
    return sorted(operations, key=attrgetter("start_time"))


def check_commit_order(changes):
    acknowledged = [change for change in changes if change.outcome is Outcome.ACKNOWLEDGED]
    previous_lsns = RealTimeMaximum()
    used_lsns = set()
    for change in sort_by_start(acknowledged):
        previous_lsn = previous_lsns.get_maximum(change.start_time)
        if change.max_lsn <= previous_lsn:
            yield Violation(Rule.COMMIT_ORDER, f"{change} started after lsn={previous_lsn}")
        previous_lsns.add_value(change.end_time, change.min_lsn)
        if change.min_lsn == change.max_lsn:
            if change.min_lsn in used_lsns:
                yield Violation(Rule.COMMIT_ORDER, f"{change} repeats a position")
            used_lsns.add(change.min_lsn)


class VersionChain:
    """The applied changes of one group, in order. A version is an index into them."""

    def __init__(self, changes):
        self.applied = [change for change in sort_by_start(changes) if change.is_applied()]
        self.versions = collections.defaultdict(list)
        for version, change in enumerate(self.applied):
            for query_and_answer in change.answers.items():
                self.versions[query_and_answer].append(version)
        self.uncommitted = {
            query_and_answer: change
            for change in changes
            if not change.is_applied()
            for query_and_answer in change.answers.items()
        }

    def find_last_version(self, attribute, limit):
        return bisect.bisect_right(self.applied, limit, key=attrgetter(attribute)) - 1

    def check_read(self, read, previous_version):
        """Returns the lowest version that explains `read`, or else a violation."""
        key = (read.query, read.answer)
        if key not in self.versions:
            if key in self.uncommitted:
                return Violation(Rule.UNCOMMITTED_READ, f"{read} shows {self.uncommitted[key]}")
            return Violation(Rule.MIXED_VERSION, f"{read} returned {read.answer}")
        matching = self.versions[key]
        for later_key in read.later_answers:
            matching = sorted(set(matching).intersection(self.versions.get(later_key, ())))
            if not matching:
                return Violation(Rule.MIXED_SNAPSHOT, f"{read} returned {key} and {later_key}")
        highest = min(
            self.find_last_version("min_lsn", read.lsn_after),
            self.find_last_version("start_time", read.end_time),
        )
        versions = matching[: bisect.bisect_right(matching, highest)]
        if not versions:
            change = self.applied[matching[0]]
            return Violation(Rule.PREMATURE_READ, f"{read} shows {change}")
        lower_bounds = {
            Rule.STALE_READ: self.find_last_version("max_lsn", max(read.lsn_before, read.min_lsn)),
            Rule.LOST_CHANGE: self.find_last_version("end_time", read.start_time) * read.is_latest,
            Rule.REGRESSION: previous_version,
        }
        for rule, lowest in lower_bounds.items():
            if versions[-1] < lowest:
                return Violation(rule, f"{read} misses {self.applied[lowest]}")
        return versions[bisect.bisect_left(versions, max(lower_bounds.values()))]


def check_answers(history):
    changes = group_by(history.changes, "group")
    chains = {group: VersionChain(changes[group]) for group in changes}
    for (group, _), reads in group_by(history.reads, "group", "server").items():
        seen_versions = RealTimeMaximum()
        for read in sort_by_start(reads):
            result = chains[group].check_read(read, seen_versions.get_maximum(read.start_time))
            if isinstance(result, Violation):
                yield result
            else:
                seen_versions.add_value(read.end_time, result)


def check_positions(reads):
    for server_reads in group_by(reads, "server").values():
        seen_lsns = RealTimeMaximum()
        for read in sort_by_start(server_reads):
            previous_lsn = seen_lsns.get_maximum(read.start_time)
            if not previous_lsn <= read.lsn_before <= read.lsn_after:
                yield Violation(Rule.REGRESSION, f"{read} started after lsn={previous_lsn}")
            seen_lsns.add_value(read.end_time, read.lsn_after)


def check_counter(counter):
    values = sorted(value for value in counter.acknowledged_values if value is not None)
    for previous, value in itertools.pairwise(values):
        if previous == value:
            yield Violation(Rule.LOST_UPDATE, f"two increments returned value={value}")
    lowest = max([len(counter.acknowledged_values), *values[-1:]])
    highest = len(counter.acknowledged_values) + len(counter.unknown_statements)
    if not lowest <= counter.final_value <= highest:
        evidence = f"final_value={counter.final_value}, expected {lowest} to {highest}"
        yield Violation(Rule.LOST_UPDATE, evidence)
        return
    # A receipt decides the outcome of its increment.
    stored_receipts = set(counter.final_receipts)
    unknown_receipts = {key for key, outcome in counter.receipt_outcomes.items() if outcome is None}
    lowest = len(counter.acknowledged_values) + len(unknown_receipts & stored_receipts)
    highest -= len(unknown_receipts - stored_receipts)
    if not lowest <= counter.final_value <= highest:
        evidence = f"final_value={counter.final_value}, receipts imply {lowest} to {highest}"
        yield Violation(Rule.PARTIAL_CHANGE, evidence)


def check_receipts(counter):
    stored_counts = collections.Counter(counter.final_receipts)
    for receipt, outcome in counter.receipt_outcomes.items():
        stored_count = stored_counts[receipt]
        evidence = f"receipt={receipt} outcome={outcome} stored_count={stored_count}"
        if outcome is Outcome.FAILED and stored_count > 0:
            yield Violation(Rule.UNCOMMITTED_READ, evidence)
        elif stored_count > 1 or (outcome is Outcome.ACKNOWLEDGED and stored_count == 0):
            yield Violation(Rule.LOST_UPDATE, evidence)


def check_failures(failures):
    for failure in failures:
        if failure.sqlstate not in (WRITE_SQLSTATES if failure.is_write else READ_SQLSTATES):
            yield Violation(Rule.UNDOCUMENTED_ERROR, str(failure))


def check_replica_writes(write_count):
    if write_count > 0:
        yield Violation(Rule.REPLICA_WRITE, f"replica_write_count={write_count}")
