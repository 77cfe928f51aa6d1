"""A proxy that serves the emulator's bucket under a second name, as an S3 access point does."""

import contextlib
import re
import urllib.parse

from botocore.auth import SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials
from faults.tcp_proxy import TcpProxy
from support.store_emulator import BUCKET

BUCKET_ALIAS = "alias"
REQUEST_HEAD = re.compile(rf"(?s)(\w+) /{BUCKET_ALIAS}(\S*) HTTP/1.1\r\n(.*?)\r\n\r\n".encode())


def resolve_alias(data):
    """If `data` begins with a request for the alias, names the bucket instead and signs again."""
    match = REQUEST_HEAD.match(data)
    if not match:
        return data
    method, suffix, header_lines = (group.decode() for group in match.groups())
    headers = dict(line.split(": ", 1) for line in header_lines.split("\r\n"))
    request = AWSRequest(method, f"http://{headers['Host']}/{BUCKET}{suffix}", headers)
    SigV4Auth(Credentials("candidate", "candidate-secret"), "s3", "us-east-1").add_auth(request)
    head = "".join(f"{name}: {value}\r\n" for name, value in request.headers.items())
    return f"{method} /{BUCKET}{suffix} HTTP/1.1\r\n{head}\r\n".encode() + data[match.end() :]


@contextlib.contextmanager
def start_alias_proxy(store_endpoint):
    """Yields the proxy's endpoint. The store sees its requests with the access key `candidate`."""
    url = urllib.parse.urlsplit(store_endpoint)
    with contextlib.closing(TcpProxy((url.hostname, 0), (url.hostname, url.port))) as proxy:
        proxy.rewrite_inbound_data = resolve_alias
        yield f"http://{url.hostname}:{proxy.listener.getsockname()[1]}"
