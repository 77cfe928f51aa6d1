# Other users of a machine that runs `cluster up`

## Problem

The emulator's segments had mode 644, its secrets were the documented ones, and its admin API listed
keys and injected faults for anyone. Loopback HTTP accepted any `Host`, so a web page could read it
after rebinding its name to 127.0.0.1.

## Files

`fenceline` and the emulator set the umask to 077, instead of passing a mode at each call: a later
writer is then private too. Only `export` keeps the user's umask. An existing cluster's subdirectories
get mode 700 when their process starts. `--dir` itself keeps its mode, because it may be `.` or `/tmp`.

The first version set the umask in CLI11's `preparse_callback`. That replaced the callback through
which `serve` reads its variables, and a configuration test failed.

## The admin API

- **SigV4, or a bearer header.** Rejected: each script that appends `/stats` to `admin_url` would break.
- **A password in the URL's user information.** Rejected: curl sends it, and Python's `urllib` does not.
- **A Unix socket.** Rejected: `admin_url` would not be a URL, and the fault checker runs on another machine.
- **A secret path segment.** Chosen: `admin_url` stays a prefix that every client can use. Whoever
  passes that URL as an argument exposes it, as with a DSN.

## `Host`

The check compares text and resolves nothing, since the attacker's name resolves to loopback. It
ignores the port, so that an SSH tunnel works. The emulator's S3 API has no such check: its requests are
signed.

## An emulator that is started by hand

It kept the documented secrets and an admin API without one, so any local user could read or delete its objects.

- **Random secrets by default.** Rejected: each script that uses `candidate-secret` or `/_admin/` would break.
- **The client's user from `/proc/net/tcp`.** Rejected: each connection would read every socket of the machine.
- **The client's user from `sock_diag`.** Chosen: one netlink request for each connection, and the owner's scripts are
  unchanged. A closed socket can report uid 0, so a socket without an inode is refused.

A listener beyond loopback is an explicit choice, and the documented run on separate machines uses one without
secrets. It gets a warning.
