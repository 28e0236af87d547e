"""A job on emulated sites with replica_sites, and its faults."""

import fcntl
import shutil
import time

from harness import DEFAULT_TIMEOUT, Job, format_toml_value, wait_until

SITES = ("home", "legacy", "arm")
ROW_COUNT = 240
LONG_TIMEOUT = 3 * DEFAULT_TIMEOUT
# Each unit waits for the lock on `gate`, so that each fault strikes a running job. No two executions of a
# member have the same result.
MEMBER = """#!/bin/sh
sleep 0.1
flock --shared "$GATE" true
printf '%s %s %s' "$(($1 * 7))" "$(cat "input$1.txt")" "$(date +%N)-$$"
"""


class Campaign:
    """A job on emulated sites, whose units finish only when the test lets them."""

    def __init__(self, workspace):
        self.workspace = workspace
        self.gate = workspace.write_file("gate", "").open()
        fcntl.flock(self.gate, fcntl.LOCK_EX)
        self.injectors = {}
        self.seen_results = {}

    def write_configuration(self, sites=SITES, site_keys=None, has_ssh=False, **settings):
        hosts = {"emulate_hosts": {"count": 1, "cores": 2, "ssh_to_other_sites": has_ssh}}
        links = [
            {"sites": [first, second], "emulate": {"delay": "5ms"}}
            for index, first in enumerate(sites)
            for second in sites[index + 1 :]
        ]
        defaults = {"reissue_timeout": "6s", "replica_sites": list(sites[1:]), "site_takeover_timeout": "8s"}
        return self.workspace.write_configuration(
            [{"name": name} | hosts | (site_keys or {}).get(name, {}) for name in sites],
            links,
            **{key: value for key, value in (defaults | settings).items() if value is not None},
        )

    def start_job(self, **configuration):
        self.workspace.write_file("rows.csv", "row\n" + "".join(f"{row}\n" for row in range(ROW_COUNT)))
        for row in range(ROW_COUNT):
            self.workspace.write_file(f"input{row}.txt", f"input{row}")
        self.workspace.write_file("member.sh", MEMBER.replace("$GATE", self.gate.name), 0o755)
        options = ["--table", "rows.csv", "--input", "input{row}.txt"]
        self.start_program("./member.sh", "{row}", options=options, **configuration)
        self.save_and_record_results()
        return self.job

    def start_program(self, *program, options=(), environment=None, **configuration):
        path = self.write_configuration(order="id", **configuration)
        self.repeat_command = lambda: self.workspace.start_job(
            *program, configuration=path, options=options, environment=environment
        )
        self.job = self.repeat_command()
        self.wait_for_takeover_availability()

    def wait_for_status(self, predicate):
        return self.job.wait_for_status(predicate, timeout=LONG_TIMEOUT)

    def wait_for_takeover_availability(self):
        return self.wait_for_status(lambda status: status["takeover"]["is_available"])

    def open_gate(self):
        fcntl.flock(self.gate, fcntl.LOCK_UN)

    def release_units(self):
        """Lets about one unit per worker finish."""
        fcntl.flock(self.gate, fcntl.LOCK_UN)
        time.sleep(0.05)
        fcntl.flock(self.gate, fcntl.LOCK_EX)

    def save_more_results(self, view=None):
        """Returns the first status in which `view`, by default the output directory, has more results."""
        view = view or self.job
        previous_count = view.wait_for_status(lambda _: True)["saved_count"]
        release_time = 0

        def has_more_results(status):
            nonlocal release_time
            if time.monotonic() > release_time + 3:
                release_time = time.monotonic()
                self.release_units()
            return status["saved_count"] > previous_count

        return view.wait_for_status(has_more_results, LONG_TIMEOUT)

    def save_and_record_results(self):
        status = self.save_more_results()
        self.record_results()
        return status

    def record_results(self):
        """No result that a reader has seen may change or vanish."""
        results = read_results(self.job)
        assert {row: results.get(row) for row in self.seen_results} == self.seen_results
        self.seen_results = results

    def inject_fault(self, name, **fault):
        """It lasts until end_fault."""
        keys = {"at": "0s", "action": "kill", "duration": "1h"} | fault
        text = "[[fault]]\n" + "".join(f"{key} = {format_toml_value(value)}\n" for key, value in keys.items())
        events = self.job.output_directory / "testbed/events.jsonl"
        event_count = len(events.read_text().splitlines()) if events.exists() else 0
        path = self.workspace.write_file(f"{name}.toml", text)
        self.injectors[name] = self.workspace.start_command("metacomm", "testbed", "faults", "output", path)
        wait_until(lambda: events.exists() and len(events.read_text().splitlines()) > event_count)

    def kill_site(self, site, erase=False):
        self.inject_fault(site, role="site", site=site, erase=erase)

    def end_fault(self, name):
        self.injectors[name].terminate()
        self.injectors.pop(name).wait()

    def find_holder_directory(self, site):
        """That of the site's first holder."""
        holders = self.job.get_status()["takeover"]["holders"]
        index = next(holder["index"] for holder in holders if holder["site"] == site)
        pattern = f"testbed/sites/{site}/*/holders/{index - 1}"
        return next(self.job.output_directory.glob(pattern))

    def observe_site(self, site):
        """Returns the job as a user sees it at that site, and not in the output directory."""
        return Job(self.workspace, self.find_holder_directory(site), self.job.process)

    def finish_job(self):
        """Checks the results in the output directory itself."""
        self.open_gate()
        self.job.wait_for_exit(timeout=LONG_TIMEOUT)
        for name in list(self.injectors):
            self.end_fault(name)
        wait_until(lambda: not self.workspace.find_live_processes(), description="the exit of all processes")
        shutil.rmtree(self.job.output_directory / "testbed")
        self.job.verify_results()

    def finish_table_job(self):
        self.finish_job()
        self.record_results()
        assert [result.split()[:2] for result in self.seen_results.values()] == [
            [str(7 * row), f"input{row}"] for row in range(ROW_COUNT)
        ]


def read_results(job, *options):
    return {row["row"]: row["stdout"] for row in job.export_rows(*options) if row["stdout"]}


def find_voter(status, site):
    holders = status["takeover"]["holders"]
    voters = (holder for holder in holders if holder["role"] in ("voter", "master"))
    return next((holder for holder in voters if holder["site"] == site), None)
