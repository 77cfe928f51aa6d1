"""Creates certificates for TLS tests."""

import subprocess


def create_certificate(address, certificate_path, key_path, other_addresses=()):
    """Writes a self-signed certificate for `localhost` and the given IP addresses."""
    names = ",".join(f"IP:{item}" for item in (address, *other_addresses))
    certificate_path.parent.mkdir(parents=True, exist_ok=True)
    subprocess.run(
        ["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=localhost"]
        + ["-addext", f"subjectAltName=DNS:localhost,{names}"]
        + ["-keyout", key_path, "-out", certificate_path],
        check=True,
        capture_output=True,
    )
