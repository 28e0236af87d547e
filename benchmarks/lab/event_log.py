"""What the driver of one machine observes and does, as lines of JSON."""

import json
import time
from pathlib import Path
from typing import Any

Event = dict[str, Any]


def append_event(path: Path, kind: str, **values: object) -> None:
    with path.open("a") as file:
        file.write(json.dumps({"kind": kind, "time": time.time()} | values) + "\n")


def read_events(directory: Path) -> list[Event]:
    """Returns the events of all files in order of time, each with its file's name as "machine"."""
    events = [
        json.loads(line) | {"machine": path.name}
        for path in directory.iterdir()
        for line in path.read_text().split("\n")[:-1]
    ]
    return sorted(events, key=lambda event: event["time"])
