"""Steps that several scenarios share."""

import random
import re
import shutil
import time

from faults.deployment import KEY_PREFIX
from support.waiting import wait_until

LOG_KEYS = f"{KEY_PREFIX}log/*"
COMMIT_RECORD_TYPE = 2
OBJECT_KEYS = f"{KEY_PREFIX}objects/*"
# For tests in which a takeover would hide what is tested.
LONG_LEASE = "--lease-period=20s"
SHORT_LEASE = "--lease-period=1s"
VERIFICATION_INTERVAL = 0.3
EAGER_COLLECTION = ("--retention=0s", "--checkpoint-interval=4")


def wait_for_fault(store, fault_id, counter="held", count=1):
    """Returns the rule once its `counter` has reached `count`."""
    return wait_until(lambda: (rule := store.get_fault(fault_id))[counter] >= count and rule)


def add_request_counter(store, **selection):
    """Returns a rule that injects nothing, and counts the selected requests as `matched`."""
    return store.add_fault("error", skip=10**9, **selection)


def count_requests(store, access_key="replica", method="GET"):
    return store.get_statistics()["requests"][access_key][method]


def list_slot_keys(store):
    return sorted(store.list_keys(LOG_KEYS.rstrip("*")))


def add_commit_fault(store, action, **fields):
    """Affects each write of the next slot that has a COMMIT record."""
    selection = {"method": "PUT", "key": LOG_KEYS, "access_key": "candidate-1"}
    return store.add_fault(action, record_type=COMMIT_RECORD_TYPE, **selection, **fields)


def wait_for_truncation(store):
    """Waits until the slot that follows the current end of the log is deleted or is a fence."""
    store.set_listing_delay(0)
    end_index = int(list_slot_keys(store)[-1].rpartition("/")[2], 16)

    def is_truncated():
        indexes = [int(key.rpartition("/")[2], 16) for key in list_slot_keys(store)]
        return max(indexes, default=0) > end_index + 2 and end_index + 2 not in indexes

    wait_until(is_truncated)


def list_cache_files(server):
    return [path for path in server.cache_directory.rglob("*") if path.is_file()]


def corrupt_bytes(paths):
    generator = random.Random(0)
    for path in paths:
        content = bytearray(path.read_bytes())
        for offset in range(20, len(content), 50):
            content[offset] ^= 1 << generator.randrange(8)
        path.write_bytes(content)


def count_takeovers(deployment):
    return sum(server.read_log().count("role=primary") for server in deployment.candidates)


def restart_without_cache(server):
    """Restarts `server` with an empty cache disk."""
    server.kill()
    shutil.rmtree(server.cache_directory, ignore_errors=True)
    server.restart()


def read_verification(deployment):
    """Returns the figures that `fenceline verify` prints, or None if it fails."""
    result = deployment.run_verify()
    figures = {name: int(value) for name, value in re.findall(r"(\w+)=(\d+)", result.stdout)}
    return figures if result.returncode == 0 else None


def wait_for_collection(deployment):
    """Waits until the data objects in the bucket are exactly those that tables reference."""

    def is_collected():
        time.sleep(VERIFICATION_INTERVAL)
        figures = read_verification(deployment)
        return figures and figures["objects"] == len(deployment.list_keys("objects/"))

    wait_until(is_collected)


def wait_for_idle_log(deployment):
    """Waits until the collector has deleted all garbage."""
    wait_until(lambda: (read_verification(deployment) or {}).get("awaiting_collection") == 0)
