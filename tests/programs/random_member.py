"""Usage: random_member.py SEED OUTSIDE_DIRECTORY

Prints a digest of the directory `model`, and the inode number and change time of `kept`. Then it performs
random actions in `model`, after each of which it may restore the times.
"""

import contextlib
import hashlib
import mmap
import os
import random
import shutil
import signal
import subprocess
import sys
from pathlib import Path

generator = random.Random(int(sys.argv[1]))
outside_path = Path(sys.argv[2]) / f"entry-{os.getpid()}-{sys.argv[1]}"
paths = sorted(Path("model").rglob("*"))


def describe_entry(path):
    status = path.lstat()
    description = [str(path), status.st_mode, os.listxattr(path, follow_symlinks=False)]
    if path.is_file():
        description += [status.st_mtime_ns, status.st_nlink, path.read_bytes()]
    return description


def write_through_mapping(path):
    with path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        mapping[0] = (mapping[0] + 1) % 256


def write_in_place(path):
    with path.open("r+b") as file:
        file.write(b"?")


def leave_writer(path):
    with path.open("r+b") as file:
        subprocess.Popen(
            ["sh", "-c", "while echo late; do sleep 0.01; done"], stdout=file, start_new_session=True
        )
    if generator.random() < 0.5 and not (marker := outside_path.with_name(f"killed-{sys.argv[1]}")).exists():
        marker.touch()
        os.kill(os.getpid(), signal.SIGKILL)


def swap_entries(path):
    other_path = generator.choice(paths)
    for source, destination in [(path, "swapped"), (other_path, path), ("swapped", other_path)]:
        os.rename(source, destination)


ACTIONS = [
    write_in_place,
    write_through_mapping,
    swap_entries,
    lambda path: path.open("r+b").close(),
    lambda path: path.chmod(path.stat().st_mode ^ 0o004),
    lambda path: os.setxattr(path, "user.member", b"1"),
    lambda path: os.link(path, outside_path),
    lambda path: os.link(path, path.with_name("second-name")),
    lambda path: shutil.rmtree(path) if path.is_dir() else path.unlink(),
    lambda path: (path.rename("moved"), path.symlink_to(Path("moved").resolve())),
    lambda path: path.with_name("output").write_text("old"),
]

kept = os.stat("kept")
digest = hashlib.sha256(repr([sorted(os.listdir()), *map(describe_entry, paths)]).encode()).hexdigest()
print(digest, f"{kept.st_ino}:{kept.st_ctime_ns}", flush=True)
for action in [*generator.choices(ACTIONS, k=4), *[leave_writer] * (int(sys.argv[1]) % 20 == 10)]:
    with contextlib.suppress(OSError, ValueError):
        path = generator.choice(paths) if action is not leave_writer else Path("model/0/0")
        status = path.stat()
        action(path)
        if generator.random() < 0.7:
            os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
