"""Commits to a table throughout a background job that reads its blocks."""

from support.waiting import wait_until


def write_during_each_read(store, key, hold, writer, statement, is_finished):
    """Repeats `statement` until `is_finished`, and holds each GET of `key` until it has committed.

    `hold` is the fault that holds the first GET. A GET under the table's lock makes `statement`
    fail with 55P03.
    """
    # A held read times out after 4 s, which would release the lock.
    writer.execute("SET lock_timeout = '2s'")

    def commit_and_release_reads():
        nonlocal hold
        is_held = store.get_fault(hold)["held"]
        writer.execute(statement)
        if is_held:
            previous_hold, hold = hold, store.add_fault("hold_after", method="GET", key=key)
            store.remove_fault(previous_hold)
        return is_finished()

    wait_until(commit_and_release_reads)
    store.remove_fault(hold)
