"""The record of what clients sent and received. Times are those of `time.monotonic`."""

import enum
from collections.abc import Hashable, Mapping
from dataclasses import dataclass, field


class Outcome(enum.Enum):
    ACKNOWLEDGED = enum.auto()
    # The server reported that nothing changed, or the client never sent COMMIT.
    FAILED = enum.auto()
    # 08007 or a lost connection, and what the client read after its next acknowledged commit.
    UNKNOWN_APPLIED = enum.auto()
    UNKNOWN_DISCARDED = enum.auto()


@dataclass(frozen=True)
class Change:
    """One transaction on a group of tables. Each group has one writer."""

    group: str
    description: str
    start_time: float
    end_time: float
    outcome: Outcome
    # The answer to each query on the group if this change is the last one applied.
    answers: Mapping[str, Hashable] = field(repr=False)
    # Inclusive bounds of its position. They are equal if the client received the position.
    min_lsn: int = 0
    max_lsn: int = 0

    def is_applied(self):
        return self.outcome in (Outcome.ACKNOWLEDGED, Outcome.UNKNOWN_APPLIED)


@dataclass(frozen=True, slots=True)
class Read:
    """One statement on a group, with the server's position before and after it."""

    group: str
    query: str
    server: str
    start_time: float
    end_time: float
    answer: Hashable = field(repr=False)
    lsn_before: int
    lsn_after: int
    min_lsn: int = 0
    # The server has claimed to be the primary on this connection, or read_consistency was 'latest'.
    is_latest: bool = False
    # Pairs of a query and its answer, from later statements of a REPEATABLE READ transaction.
    later_answers: tuple[tuple[str, Hashable], ...] = field(default=(), repr=False)


@dataclass(frozen=True, slots=True)
class Failure:
    server: str
    time: float
    # None if the connection failed.
    sqlstate: str | None
    message: str
    is_write: bool = False


@dataclass
class Counter:
    """A row that concurrent writers increment from zero."""

    # None stands for an increment that returned no value.
    acknowledged_values: list[int | None] = field(default_factory=list)
    unknown_statements: list[str] = field(default_factory=list)
    final_value: int = 0
    # Some increments also insert a unique receipt into a second table. The outcome of each is
    # ACKNOWLEDGED, FAILED, or None if it is unknown.
    receipt_outcomes: dict[str, Outcome | None] = field(default_factory=dict)
    final_receipts: list[str] = field(default_factory=list)


@dataclass
class History:
    changes: list[Change] = field(default_factory=list)
    reads: list[Read] = field(default_factory=list)
    failures: list[Failure] = field(default_factory=list)
    counter: Counter = field(default_factory=Counter)
    # PUT and DELETE requests that the store received with the credentials of a replica.
    replica_write_count: int = 0
