"""A TCP proxy on loopback that can block, delay or corrupt either direction."""

import contextlib
import socket
import threading
import time

DIRECTIONS = ("inbound", "outbound")


class TcpProxy:
    """Inbound data flows to `target_address`. A blocked direction holds its data back."""

    def __init__(self, listen_address, target_address):
        self.target_address = target_address
        self.listener = socket.create_server(listen_address)
        self.is_open = {direction: threading.Event() for direction in DIRECTIONS}
        self.corrupts_outbound_data = False
        self.corruption_count = 0
        self.rewrite_inbound_data = bytes
        self.restore_traffic()
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def block_traffic(self, directions=DIRECTIONS):
        for direction in directions:
            self.is_open[direction].clear()

    def restore_traffic(self):
        self.delay_seconds = 0
        self.corrupts_outbound_data = False
        for event in self.is_open.values():
            event.set()

    def close(self):
        self.restore_traffic()
        self.listener.shutdown(socket.SHUT_RDWR)
        self.listener.close()

    def accept_connections(self):
        with contextlib.suppress(OSError):
            while True:
                client, _ = self.listener.accept()
                threading.Thread(target=self.serve_client, args=(client,), daemon=True).start()

    def serve_client(self, client):
        with contextlib.suppress(OSError), client:
            with socket.create_connection(self.target_address) as target:
                arguments = (target, client, "outbound")
                thread = threading.Thread(target=self.forward_data, args=arguments, daemon=True)
                thread.start()
                self.forward_data(client, target, "inbound")
                thread.join()

    def forward_data(self, source, destination, direction):
        with contextlib.suppress(OSError):
            destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := bytearray(source.recv(1 << 16)):
                self.is_open[direction].wait()
                if self.delay_seconds:
                    time.sleep(self.delay_seconds)
                if direction == "outbound" and self.corrupts_outbound_data:
                    data[-1] ^= 1
                    self.corruption_count += 1
                if direction == "inbound":
                    data = self.rewrite_inbound_data(data)
                destination.sendall(data)
        self.is_open[direction].wait()
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)
