"""A minimal client that derives its SCRAM key once, where libpq spends 4 ms on each login."""

import base64
import functools
import hashlib
import hmac
import socket
import struct

from psycopg.conninfo import conninfo_to_dict

PROTOCOL_VERSION = 3 << 16
derive_salted_password = functools.cache(hashlib.pbkdf2_hmac)


def exchange_messages(stream, request_type, body, final_type):
    """Sends one message, and returns the body of the next message of `final_type`."""
    stream.write(request_type + struct.pack(">I", len(body) + 4) + body)
    stream.flush()
    while True:
        response_type, length = struct.unpack(">cI", stream.read(5))
        response = stream.read(length - 4)
        assert response_type != b"E", response
        if response_type == final_type:
            return response


def compute_proof(password, challenge, transcript):
    fields = dict(field.split(b"=", 1) for field in challenge.split(b","))
    salt = base64.b64decode(fields[b"s"])
    salted_password = derive_salted_password("sha256", password.encode(), salt, int(fields[b"i"]))
    key = hmac.digest(salted_password, b"Client Key", "sha256")
    signature = hmac.digest(hashlib.sha256(key).digest(), transcript, "sha256")
    return base64.b64encode(bytes(left ^ right for left, right in zip(key, signature, strict=True)))


def open_session(dsn):
    """Returns the stream of an authenticated session. `dsn` names one server."""
    options = conninfo_to_dict(dsn)
    with socket.create_connection((options["host"], options["port"])) as connection:
        stream = connection.makefile("rwb")
    database = f"database\0{options['dbname']}\0" if options["dbname"] else ""
    parameters = f"user\0{options['user']}\0{database}\0".encode()
    exchange_messages(stream, b"", struct.pack(">I", PROTOCOL_VERSION) + parameters, b"R")
    first = b"n=,r=client-nonce"
    initial_response = b"SCRAM-SHA-256\0" + struct.pack(">I", len(first) + 3) + b"n,," + first
    challenge = exchange_messages(stream, b"p", initial_response, b"R")[4:]
    final = b"c=biws," + challenge.split(b",")[0]
    proof = compute_proof(options["password"], challenge, b",".join([first, challenge, final]))
    exchange_messages(stream, b"p", final + b",p=" + proof, b"Z")
    return stream
