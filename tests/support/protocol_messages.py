"""Sends frontend messages on the socket of an open psycopg connection."""

import os
import socket
import struct

SYNC, FLUSH, COPY_DONE = (b"S", b""), (b"H", b""), (b"c", b"")


def encode_strings(*texts):
    return b"".join(text.encode() + b"\0" for text in texts)


def make_query(sql):
    return b"Q", encode_strings(sql)


def make_parse(sql, statement=""):
    return b"P", encode_strings(statement, sql) + b"\0\0"


def make_bind(statement="", portal="", parameters=(), result_formats=(), is_binary=False):
    formats = struct.pack(">HH", 1, 1) if is_binary else struct.pack(">H", 0)
    body = encode_strings(portal, statement) + formats + struct.pack(">H", len(parameters))
    body += b"".join(struct.pack(">I", len(value)) + value for value in parameters)
    return b"B", body + struct.pack(
        f">H{len(result_formats)}H", len(result_formats), *result_formats
    )


def make_describe(kind, name=""):
    return b"D", kind + encode_strings(name)


def make_close(kind, name=""):
    return b"C", kind + encode_strings(name)


def make_execute(portal="", max_row_count=0):
    return b"E", encode_strings(portal) + struct.pack(">I", max_row_count)


def make_run(sql):
    return [make_parse(sql), make_bind(), make_execute()]


class RawClient:
    def __init__(self, connection):
        self.socket = socket.socket(fileno=os.dup(connection.fileno()))
        self.socket.settimeout(60)
        self.input = self.socket.makefile("rb")

    def close(self):
        self.input.close()
        self.socket.close()

    def send_messages(self, messages):
        frames = (kind + struct.pack(">I", len(body) + 4) + body for kind, body in messages)
        self.socket.sendall(b"".join(frames))

    def read_reply(self):
        """Returns the message type, and the part of the body that both servers must agree on."""
        kind, size = struct.unpack(">cI", self.input.read(5))
        body = self.input.read(size - 4)
        if kind in b"EN":
            body = next(field[1:] for field in body.split(b"\0") if field.startswith(b"C"))
        return kind, body[:2] if kind == b"T" else body

    def read_until_ready(self):
        """Returns the replies up to and including the next ReadyForQuery."""
        replies = [self.read_reply()]
        while replies[-1][0] != b"Z":
            replies.append(self.read_reply())
        return replies

    def run_script(self, messages):
        self.send_messages([*messages, make_query("ROLLBACK"), make_query("SELECT 'end'")])
        replies = []
        while not (reply := self.read_reply())[1].endswith(b"end"):
            replies.append(reply)
        return replies
