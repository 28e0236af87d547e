"""Detects two hosts that write one file where locks are local to a host, but creating a link is atomic."""

from __future__ import annotations

import contextlib
import functools
import os
import socket
from pathlib import Path

HOST_LOCAL_LOCK_OPTIONS = {"nolock", "local_lock=all", "local_lock=posix", "localflock", "noflock"}
ADVICE = "give each unit its own directory, such as a tempfile.TemporaryDirectory()"


@functools.cache
def has_host_local_locks(directory: str) -> bool:
    device = os.stat(directory).st_dev
    mounts = [line.split() for line in Path("/proc/self/mountinfo").read_text(errors="replace").splitlines()]
    return any(
        fields[2] == f"{os.major(device)}:{os.minor(device)}"
        and not HOST_LOCAL_LOCK_OPTIONS.isdisjoint(fields[-1].split(","))
        for fields in mounts
    )


def is_on_device_of(path: str, directory: str) -> bool:
    """Otherwise `path` may be on a disk of this host, such as /tmp."""
    parent = next(parent for parent in Path(path).parents if parent.exists())
    return parent.stat().st_dev == os.stat(directory).st_dev


def make_sharing_error(path: str) -> RuntimeError:
    return RuntimeError(f"several units write {path}, on a file system without locks between hosts; {ADVICE}")


def claim_path(link_path: str, path: str, row_id: str) -> None:
    """The caller has this host's lock of `path`, and removes `link_path` when its unit ends."""
    host = socket.gethostname()
    while True:
        with contextlib.suppress(FileExistsError):
            return os.symlink(f"{host} {row_id}", link_path)
        with contextlib.suppress(FileNotFoundError):
            # A killed worker leaves its link.
            owner_host, owner_row_id = os.readlink(link_path).split()
            if owner_host != host and owner_row_id != row_id:
                raise make_sharing_error(path)
            os.remove(link_path)
