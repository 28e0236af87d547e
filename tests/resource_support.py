"""Table runs on emulated hosts whose members record what they have got."""

import collections
import json

# It appends a line at its start and at its end, and prints the first.
RECORDING_MEMBER = """#!/bin/sh
line="$METACOMM_UNIT_ID $METACOMM_HOST $METACOMM_CORES $OMP_NUM_THREADS"
line="$line ${METACOMM_MEMORY:-0} [$CUDA_VISIBLE_DEVICES]"
echo "start $line" >> EVENTS
if [ -e GATE ]; then flock --shared GATE true; fi
sleep "$1"
echo "end $line" >> EVENTS
printf %s "$line"
"""

Event = collections.namedtuple("Event", "kind unit_id host core_count thread_count memory_size gpus")


def write_host_configuration(workspace, *hosts, **settings):
    """Each of `hosts` is the emulate_hosts of a site: s0, s1, ..."""
    sites = [{"name": f"s{index}", "emulate_hosts": site} for index, site in enumerate(hosts)]
    return workspace.write_configuration(sites, **settings)


def write_rows(workspace, rows):
    lines = [rows[0].keys(), *(row.values() for row in rows)]
    return workspace.write_file("rows.csv", "".join(",".join(map(str, line)) + "\n" for line in lines))


def write_recording_member(workspace):
    script = RECORDING_MEMBER.replace("EVENTS", str(workspace.directory / "events"))
    workspace.write_file("member.sh", script.replace("GATE", str(workspace.directory / "gate")), 0o755)


def read_events(workspace):
    path = workspace.directory / "events"
    events = []
    for line in path.read_text().splitlines() if path.exists() else []:
        kind, unit_id, host, *counts, gpus = line.split()
        events.append(Event(kind, int(unit_id), host, *map(int, counts), json.loads(gpus)))
    return events


def measure_peaks(events):
    """Returns the most cores and memory that any host has had in use. Asserts that no GPU had two members."""
    running = collections.defaultdict(list)
    core_count = memory_size = 0
    for event in events:
        members = running[event.host]
        if event.kind == "end":
            members.remove(event._replace(kind="start"))
            continue
        assert not {gpu for member in members for gpu in member.gpus} & set(event.gpus), event
        members.append(event)
        core_count = max(core_count, sum(member.core_count for member in members))
        memory_size = max(memory_size, sum(member.memory_size for member in members))
    return core_count, memory_size
