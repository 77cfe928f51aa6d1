"""Keeps the commit of a statement undecided."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

from support.waiting import wait_until


@contextlib.contextmanager
def hold_commit(store, function, *arguments, **selection):
    """Calls `function` on a thread, and holds the uploads of table versions during the block.
    `selection` has further fields of the fault rule.

    Yields the future of the call, which is complete after the block."""
    fault = store.add_fault("hold_before", method="PUT", key="*.table", **selection)
    with ThreadPoolExecutor(1) as executor, contextlib.ExitStack() as stack:
        stack.callback(store.remove_fault, fault)
        future = executor.submit(function, *arguments)
        wait_until(lambda: store.get_fault(fault)["held"] or future.done())
        if "count" in selection and not future.done():
            # The server sends a stalled request again, which the first rule would let pass.
            key = store.get_fault(fault)["last_request"].split()[-1]
            stack.callback(
                store.remove_fault, store.add_fault("hold_before", method="PUT", key=key)
            )
        yield future
