"""The store emulator keeps confirmed writes through a damaged file and an unusual start."""

import socket
import subprocess

from support.programs import BIN_DIRECTORY, choose_loopback_host
from support.store_emulator import BUCKET, StoreEmulator, create_s3_client
from support.waiting import wait_until

PROGRAM = BIN_DIRECTORY / "fenceline-store-emulator"


def write_objects(directory):
    with StoreEmulator(BIN_DIRECTORY, directory) as emulator:
        client = create_s3_client(emulator.endpoint)
        for key in ("deleted", "first", "second"):
            client.put_object(Bucket=BUCKET, Key=key, Body=f"body of {key}".encode())
        client.delete_object(Bucket=BUCKET, Key="deleted")


def list_keys(directory):
    with StoreEmulator(BIN_DIRECTORY, directory) as emulator:
        return list(emulator.admin.list_keys())


def test_ignores_a_flipped_bit_in_a_deleted_object_and_refuses_one_in_a_live_object(tmp_path):
    write_objects(tmp_path)
    (path,) = tmp_path.glob("*.segment")
    original = path.read_bytes()
    path.write_bytes(original.replace(b"body of deleted", b"Body of deleted"))
    assert list_keys(tmp_path) == ["first", "second"]

    damaged = original.replace(b"body of first", b"Body of first")
    path.write_bytes(damaged)
    command = [PROGRAM, "--dir", tmp_path, "--listen=127.0.0.1:0"]
    result = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert result.returncode == 1 and "is corrupt at offset=" in result.stderr
    assert path.read_bytes() == damaged


def test_keeps_objects_when_started_with_closed_standard_streams(tmp_path):
    write_objects(tmp_path)
    host, port = choose_loopback_host(), 19000

    def is_listening():
        with socket.socket() as connection:
            return connection.connect_ex((host, port)) == 0

    command = [PROGRAM, "--dir", tmp_path, f"--listen={host}:{port}"]
    with subprocess.Popen(["sh", "-c", 'exec "$@" <&- >&- 2>&-', "sh", *command]) as process:
        try:
            wait_until(is_listening)
        finally:
            process.terminate()
    assert list_keys(tmp_path) == ["first", "second"]
