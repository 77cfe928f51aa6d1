"""Searches a bucket and the disk caches for erased values."""

import contextlib
import ctypes
import re
from pathlib import Path

from support.programs import REFERENCE_BIN_DIRECTORY
from support.server import fetch_metrics
from support.store_emulator import BUCKET

KEY_SECRET = "erased-login"
INDEXED_SECRET = "erased@example.com"
DROPPED_SECRET = "erased-former-address"
SECRETS = {KEY_SECRET, INDEXED_SECRET, DROPPED_SECRET}
MAX_FRAME_SIZE = 8 << 20


def find_secrets(content, secrets=SECRETS):
    """Also searches each Zstandard frame, in which blocks, manifests and indexes hold text."""
    zstd = ctypes.CDLL(REFERENCE_BIN_DIRECTORY.parent / "lib/libzstd.so.1")
    zstd.ZSTD_findFrameCompressedSize.restype = zstd.ZSTD_decompress.restype = ctypes.c_ssize_t
    buffer = ctypes.create_string_buffer(MAX_FRAME_SIZE)
    parts = [content]
    for magic in re.finditer(re.escape(b"\x28\xb5\x2f\xfd"), content):
        frame = content[magic.start() :]
        frame_size = max(zstd.ZSTD_findFrameCompressedSize(frame, ctypes.c_size_t(len(frame))), 0)
        size = zstd.ZSTD_decompress(
            buffer, ctypes.c_size_t(MAX_FRAME_SIZE), frame, ctypes.c_size_t(frame_size)
        )
        parts.append(buffer[: max(size, 0)])
    return {secret for secret in secrets for part in parts if secret.encode() in part}


def find_stored_secrets(store):
    """Returns pairs of a secret and the suffix of a key."""
    found = set()
    for key in store.list_keys():
        with contextlib.suppress(store.s3.exceptions.NoSuchKey):
            body = store.s3.get_object(Bucket=BUCKET, Key=f"{store.prefix}/{key}")["Body"]
            found |= {(secret, Path(key).suffix) for secret in find_secrets(body.read())}
    return found


def find_cached_secrets(cluster, name):
    found = set()
    for path in (cluster.directory / name).rglob("*"):
        with contextlib.suppress(FileNotFoundError, IsADirectoryError):
            found |= find_secrets(path.read_bytes())
    return found


def count_erased_purges(cluster, name):
    return fetch_metrics(cluster.http_urls[name]).get("fenceline_erased_purges")
