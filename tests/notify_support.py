"""Records the events that a job's `notify` command gets."""

import json

from harness import wait_until


def get_notify_command(workspace):
    return ["sh", "-c", 'cat >> "$0"', str(workspace.directory / "events.jsonl")]


def read_events(workspace):
    path = workspace.directory / "events.jsonl"
    return [json.loads(line) for line in path.read_text().splitlines()] if path.exists() else []


def wait_for_event(workspace, name):
    return wait_until(
        lambda: next((event for event in read_events(workspace) if event["event"] == name), None),
        description=f"the event {name}",
    )
