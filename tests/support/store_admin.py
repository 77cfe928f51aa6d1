"""A client of the store emulator's admin API."""

import json
import urllib.request


class StoreAdmin:
    """The calls under `admin_url`, which docs/internals/store-emulator.md describes."""

    def __init__(self, admin_url):
        self.admin_url = admin_url
        #: Lets `verify` and `reincarnate` skip their wait while listings are not delayed.
        self.listing_variables = {}
        self.opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def send_request(self, method, path, body=""):
        request = urllib.request.Request(
            f"{self.admin_url}/{path}", data=body.encode() or None, method=method
        )
        with self.opener.open(request, timeout=60) as response:
            return json.load(response)

    def get_statistics(self):
        return self.send_request("GET", "stats")

    def set_profile(self, name):
        self.send_request("PUT", "profile", name)

    def set_request_limit(self, requests_per_second):
        self.send_request("PUT", "request-limit", str(requests_per_second))

    def set_listing_delay(self, delay_ms):
        self.send_request("PUT", "listing-delay", str(delay_ms))
        self.listing_variables = {} if delay_ms else {"FENCELINE_LISTING_DELAY": "0s"}

    def list_keys(self, prefix=""):
        """Returns the size of each object by key, without the listing delay."""
        return self.send_request("GET", f"keys?prefix={prefix}")

    def add_fault(self, action, **fields):
        """Returns the ID of the rule."""
        return self.send_request("POST", "faults", json.dumps({"action": action, **fields}))["id"]

    def get_fault(self, fault_id):
        return self.send_request("GET", "faults")[fault_id]

    def remove_fault(self, fault_id, discard=False):
        """Releases the requests that the rule holds or, with `discard`, drops them."""
        self.send_request("DELETE", f"faults/{fault_id}{'?discard' if discard else ''}")

    def remove_all_faults(self):
        self.send_request("DELETE", "faults")
