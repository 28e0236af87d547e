"""Loses whole hosts under a running ensemble, and reads every holder's log meanwhile.

One host at a time is frozen, rebooted, emptied or rolled back, most often the master's. During an outage, all
processes of the holders are killed while the replicas are frozen, so the master's log ends with records that
were never acknowledged.
"""

import random
import shutil
import time

from harness import DEFAULT_TIMEOUT, wait_until
from simulated_hosts import HOSTS, ORIGIN, SimulatedHosts

from history.ensemble_checks import (
    check_exact_values,
    check_resumption,
    check_single_outcome,
    get_content,
    get_final_reads,
)
from history.record import History, record_event

UNIT_MICROSECONDS = 20000
# A takeover and the return of the lost host take about this long.
FAULT_SECONDS = 6
FAULTS = ["freeze", "reboot", "empty_disk", "rollback", "outage"]


class TakeoverScenario:
    def __init__(self, workspace, client, seed, fault_count, returns_after_end=False):
        self.returns_after_end = returns_after_end
        self.may_origin_miss_end = False
        self.last_fault = None
        self.workspace = workspace
        self.client = client
        self.generator = random.Random(seed)
        self.faults = [FAULTS[(seed * fault_count + index) % len(FAULTS)] for index in range(fault_count)]
        round_count = self.generator.choice([1, 3])
        self.unit_count = fault_count * FAULT_SECONDS * len(HOSTS) * 10**6 // UNIT_MICROSECONDS // 3 * 3
        arguments = ["run", seed, self.unit_count, round_count, UNIT_MICROSECONDS, 0, 0]
        (workspace.directory / "history").mkdir()
        self.hosts = SimulatedHosts(workspace, "manual", [client, *arguments])

    def record_event(self, kind, **members):
        record_event(self.workspace.directory / "history", kind, **members)

    def read_logs(self):
        for host in [ORIGIN, *HOSTS]:
            directory = self.hosts.get_output_directory(host)
            for path in [directory] if host == ORIGIN else directory.glob("holders/*"):
                self.workspace.run_command(self.client, "read", path)

    def take_snapshot(self, host):
        """Returns the contents of the host's log, as at one instant."""
        self.hosts.freeze_host(host)
        directory = self.hosts.get_output_directory(host) / ("log" if host == ORIGIN else "replicas")
        snapshot = {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}
        self.hosts.thaw_host(host)
        return directory, snapshot

    def restore_snapshot(self, directory, snapshot):
        """Keeps each file's inode, as a block-level rollback does."""
        for path in list(directory.rglob("*")):
            if path.is_file() and path not in snapshot:
                path.unlink()
        for path, contents in snapshot.items():
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(contents)

    def wait_for_progress(self, host):
        saved_count = self.hosts.wait_for_status(host, bool)["saved_count"]
        self.hosts.wait_for_status(
            host, lambda status: status["saved_count"] > min(saved_count + 10, self.unit_count - 1)
        )

    def lose_host(self, fault, host):
        witness = next(other for other in reversed(HOSTS) if other != host)
        snapshot = self.take_snapshot(host)
        self.wait_for_progress(witness)
        if fault == "freeze":
            self.hosts.freeze_host(host)
        else:
            self.hosts.kill_host(host, loses_disk=fault == "empty_disk")
        self.read_logs()
        if fault == "rollback":
            self.restore_snapshot(*snapshot)
        if self.generator.random() < 0.7:
            self.hosts.wait_for_status(witness, lambda status: status["master_host"] != host)
        if self.returns_after_end:
            wait_until(self.have_other_hosts_exited, description="the end of the job")
        if fault == "freeze":
            self.hosts.thaw_host(host)
        else:
            self.hosts.start_command(host)
        self.last_fault = fault
        self.may_origin_miss_end = host == ORIGIN and not self.wait_for_return_of_origin(witness)

    def stop_all_hosts(self, master_host):
        for host in [ORIGIN, *HOSTS]:
            if host != master_host and host not in HOSTS[:1]:
                self.hosts.freeze_host(host)
        time.sleep(0.5)
        for host in [ORIGIN, *HOSTS]:
            self.hosts.kill_host(host)
        self.read_logs()
        directory = self.hosts.get_output_directory(master_host)
        shutil.rmtree(directory / ("log" if master_host == ORIGIN else "replicas"))
        self.hosts.start()

    def wait_for_full_strength(self):
        """Returns the master's host once every host that has a copy is current, or None after the end."""

        def is_ready(status):
            roles = {holder["role"] for holder in status["takeover"]["holders"]}
            has_recovered = status["takeover"]["is_available"] and not roles & {"unreachable", "catching_up"}
            return status["state"] == "complete" or (has_recovered and status["updated_at"] > start_time)

        start_time = time.time() + 1
        status = self.hosts.wait_for_status(ORIGIN, is_ready)
        return status["master_host"] if status["saved_count"] < 0.6 * self.unit_count else None

    def have_other_hosts_exited(self):
        return all(self.hosts.commands[host].poll() is not None for host in HOSTS)

    def finish_job(self):
        """An origin that has returned after the end needs the commands repeated, as documented."""
        job = self.hosts.get_job(ORIGIN)
        wait_until(lambda: job.process.poll() is not None or self.have_other_hosts_exited(), timeout=300)
        if self.last_fault == "freeze":
            job.process.wait(DEFAULT_TIMEOUT)  # A thawed origin must exit by itself.
        if self.may_origin_miss_end and job.process.poll() != 0:
            has_given_up = job.process.poll() == 3 and "the run has" in job.read_output()
            assert has_given_up or job.process.returncode in (None, 0), job.read_output()
            assert [self.hosts.commands[host].wait(DEFAULT_TIMEOUT) for host in HOSTS] == [0] * len(HOSTS)
            self.hosts.kill_host(ORIGIN, loses_disk=self.last_fault == "empty_disk")
            for host in HOSTS:
                self.hosts.start_command(host)
            job = self.hosts.start_command(ORIGIN, options=["--adopt"] * (self.last_fault == "empty_disk"))
        job.wait_for_exit(timeout=300)
        return job

    def wait_for_return_of_origin(self, witness):
        """Returns False if the job has ended first."""

        def has_origin(status):
            holders = status["takeover"]["holders"]
            is_current = status["takeover"]["updated_at"] > start_time and status["state"] == "running"
            return is_current and holders and holders[0]["role"] in ("master", "voter")

        start_time = time.time() + 3  # Until then, the witness may not have noticed the loss.
        status = self.hosts.wait_for_status(
            witness, lambda status: status["state"] == "complete" or has_origin(status)
        )
        return status["state"] != "complete"

    def run(self):
        self.record_event("scenario", unit_count=self.unit_count)
        self.hosts.start()
        for fault in self.faults:
            master_host = None if self.may_origin_miss_end else self.wait_for_full_strength()
            if master_host is None:
                break
            host = master_host if self.generator.random() < 0.8 else self.generator.choice(HOSTS[-2:])
            host = ORIGIN if self.returns_after_end else host
            if fault == "outage":
                self.stop_all_hosts(master_host)
            else:
                self.lose_host(fault, host)
            self.record_event("fault", action=fault, host=host)
            self.read_logs()
        job = self.finish_job()
        job.verify_results()
        self.read_logs()
        self.workspace.run_command(self.client, "read", job.output_directory)
        return History(self.workspace.directory / "history")


def check_no_replacement(history):
    """Whatever any master has acknowledged, or any reader has seen on any host, is the final outcome."""
    final_reads = get_final_reads(history)
    for event in history.select("outcome", "read"):
        final_read = final_reads.get(event.unit)
        if final_read is None or get_content(final_read) != get_content(event):
            yield f"{event} became {final_read}"


TAKEOVER_CHECKS = [check_no_replacement, check_single_outcome, check_exact_values, check_resumption]
