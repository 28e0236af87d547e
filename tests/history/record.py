"""The history of one run: the events of the clients, and the faults and exits that the test recorded."""

import collections
import copy
import json
import time
from types import SimpleNamespace


def record_event(directory, kind, **members):
    """Appends an event of the test itself. Its clock is that of the clients."""
    with (directory / "test.jsonl").open("a") as file:
        print(json.dumps({"kind": kind, "time": time.monotonic()} | members), file=file)


class History:
    """`events` is in time order. Each event's `process` identifies the process that recorded it."""

    def __init__(self, directory):
        self.events = []
        for path in directory.glob("*.jsonl"):
            # A kill can cut the last line short.
            lines = path.read_text().split("\n")[:-1]
            self.events += [SimpleNamespace(process=path.stem, **json.loads(line)) for line in lines]
        self.events.sort(key=lambda event: event.time)

    def select(self, *kinds):
        return [event for event in self.events if event.kind in kinds]

    def group_by(self, key, *kinds):
        groups = collections.defaultdict(list)
        for event in self.select(*kinds):
            groups[getattr(event, key)].append(event)
        return groups

    def get_last(self, kind):
        return self.select(kind)[-1]


def find_violations(history, checks):
    """Returns the messages of each check that has any, by the check's name."""
    return {check.__name__: messages for check in checks if (messages := list(check(history)))}


def assert_doctored_histories_are_detected(history, checks, cases):
    """Each case is a function that breaks a promise in `history`, and the check that must notice it."""
    violations = find_violations(history, checks)
    assert violations == {}, violations
    assert {check for _, check in cases} == set(checks)
    for doctor_history, check in cases:
        doctored_history = copy.deepcopy(history)
        doctor_history(doctored_history)
        assert list(check(doctored_history)), f"{check.__name__} misses {doctor_history.__name__}"
