"""Polling with a timeout."""

import time


def wait_until(predicate, timeout_s=60):
    """Returns the first true result of `predicate`. Raises TimeoutError after `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not (result := predicate()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"the condition is still false after timeout_s={timeout_s}")
        time.sleep(0.02)
    return result
