"""A proxy through which a test observes or changes what a SQL client sends."""

import contextlib

from faults.tcp_proxy import TcpProxy
from psycopg.conninfo import conninfo_to_dict, make_conninfo


@contextlib.contextmanager
def start_rewriting_proxy(server_dsn, rewrite_data):
    """Yields the proxy's DSN. `rewrite_data` maps the client's bytes to those for the server."""
    server = conninfo_to_dict(server_dsn)
    host = server["host"]
    with contextlib.closing(TcpProxy((host, 0), (host, int(server["port"])))) as proxy:
        proxy.rewrite_inbound_data = rewrite_data
        yield make_conninfo(server_dsn, port=proxy.listener.getsockname()[1])
