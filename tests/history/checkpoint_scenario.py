"""Histories of units with checkpoints, with retries and a new revision among the faults."""

import contextlib
import csv
import random
import shutil
import signal

from checkpoint_support import list_checkpoint_files, wait_for_checkpoint
from harness import wait_until
from launcher_support import find_processes_named
from simulated_hosts import send_signals

from history.fault_injector import FaultInjector
from history.record import History
from history.scenarios import (
    CUTS,
    GATEWAY_FAULTS,
    OUTAGES,
    REISSUE_TIMEOUT,
    WORKER_FAULTS,
    write_configuration,
)

# As in checkpoint_client.c.
STEP_COUNT, CELL_COUNT, UNITS_PER_SECOND = 40, 20000, 12
HELD_UNITS = [0, 1]
# An old disk brings back the checkpoints of units that have been saved since.
FAULTS = WORKER_FAULTS | CUTS | GATEWAY_FAULTS | OUTAGES
FAULTS |= {("kill", "workers"): 6, ("old_disk", "gateway"): 6, ("empty_disk", "gateway"): 1}


class CheckpointScenario:
    """`clients` are the versions 1 and 2 of checkpoint_client.c."""

    def __init__(self, workspace, clients, seed, duration):
        self.workspace, self.clients, self.duration = workspace, clients, duration
        self.generator = random.Random(seed)
        self.unit_count = int(2 * duration * UNITS_PER_SECOND)
        self.configuration, site_names = write_configuration(
            workspace,
            self.generator,
            reissue_timeout=f"{REISSUE_TIMEOUT}s",
            checkpoint_interval="40ms",
            result_tolerance=1e300,  # Results have the time of their first attempt.
        )
        self.hold_path = workspace.write_file("hold", "")
        self.install_client(0)
        self.injector = FaultInjector(workspace, self.start_job, site_names, self.generator, REISSUE_TIMEOUT)

    def install_client(self, index):
        shutil.copy(self.clients[index], self.workspace.directory / "next_client")
        (self.workspace.directory / "next_client").rename(self.workspace.directory / "client")

    def start_job(self):
        return self.workspace.start_job(
            "./client", self.unit_count, configuration=self.configuration, options=["--accept-changes"]
        )

    def read_saved_rows(self):
        completed = self.workspace.run_metacomm("export", "output", "--provenance", expected_status=None)
        return [row for row in csv.DictReader(completed.stdout.splitlines()) if row["status"] == "saved"]

    def read_checkpoint_files(self):
        files = {}
        for path in list_checkpoint_files(self.workspace):
            with contextlib.suppress(FileNotFoundError):
                files[path] = path.read_bytes()
        return files

    def retry_saved_units(self):
        rows = self.read_saved_rows()
        self.retry_units([int(row["unit_id"]) for row in self.generator.sample(rows, min(8, len(rows)))])

    def retry_units(self, units):
        if units:
            self.injector.record_event("retry_start", units=units)
            completed = self.workspace.run_metacomm(
                "retry", "output", "--units", ",".join(map(str, units)), expected_status=None
            )
            self.injector.record_event("retry", exit_status=completed.returncode)

    def list_attempts(self, *kinds):
        return History(self.workspace.directory / "history").select(*kinds)

    def kill_workers_after_checkpoint(self):
        """Returns once a held unit has started again."""

        def count_held_attempts():
            return sum(attempt.unit in HELD_UNITS for attempt in self.list_attempts("start", "load"))

        wait_for_checkpoint(self.workspace)
        attempt_count = count_held_attempts()
        send_signals(find_processes_named(self.workspace, "client"), signal.SIGKILL)
        wait_until(lambda: count_held_attempts() > attempt_count, description="an attempt of a held unit")

    def run(self):
        injector = self.injector
        injector.job.wait_for_saved_count(1)
        injector.inject_faults(FAULTS | {(self.retry_saved_units, None): 4}, self.duration / 2)
        # The random faults need not have made any attempt continue a checkpoint.
        wait_until(lambda: self.list_attempts("load") or self.kill_workers_after_checkpoint())
        # Every running unit leaves a checkpoint of the first revision behind.
        wait_for_checkpoint(self.workspace)
        self.workspace.kill_live_processes()
        self.install_client(1)
        injector.job = self.start_job()
        stale_files = self.read_checkpoint_files()
        wait_until(lambda: set(self.read_checkpoint_files().values()) - set(stale_files.values()))
        injector.job.wait_for_status(lambda status: status["revision"] == 2)
        old_files = self.read_checkpoint_files()
        self.hold_path.unlink()
        injector.inject_faults(FAULTS | {(self.retry_saved_units, None): 2}, self.duration / 2)
        injector.job.wait_for_exit(timeout=300)
        # The gateways' disks return to a state with checkpoints of the units that are retried.
        self.retry_units(HELD_UNITS)
        for path, content in old_files.items():
            path.parent.mkdir(exist_ok=True)
            path.write_bytes(content)
        self.start_job().wait_for_exit(timeout=300)
        injector.record_event("export", rows=self.read_saved_rows(), unit_count=self.unit_count)
        return History(self.workspace.directory / "history")


def check_loaded_states(history):
    """An attempt continues only a state that its own unit and program version have begun."""
    origins = {(start.unit, start.origin_time) for start in history.select("start")}
    for load in history.select("load"):
        if (load.state_unit, load.state_version) != (load.unit, load.version):
            yield f"{load} is of another unit or revision"
        if (load.unit, load.origin_time) not in origins:
            yield f"{load} descends from no attempt of its unit"


def check_exact_results(history):
    """Every unit has the result of an undisturbed attempt, and the number of its restarts."""
    export = history.get_last("export")
    if len(export.rows) != export.unit_count:
        yield f"only {len(export.rows)} of {export.unit_count} units are saved"
    for row in export.rows:
        factor = (int(row["unit_id"]) + 1) * int(row["version"])
        expected_digest = factor * STEP_COUNT * sum(range(CELL_COUNT))
        if row["unit"] != row["unit_id"] or int(row["digest"]) != expected_digest:
            yield f"{row} is wrong; expected the digest {expected_digest}"
        if row["restart_count"] != row["restarts"]:
            yield f"{row} has a wrong restart_count"


def check_generations(history):
    """After a retry with status 0, no work from before the request reaches the results of its units."""
    origin_times = {
        int(row["unit_id"]): int(row["origin_time"]) / 1e9 for row in history.get_last("export").rows
    }
    for request, retry in zip(history.select("retry_start"), history.select("retry"), strict=True):
        old_units = [unit for unit in request.units if origin_times[unit] < request.time]
        if retry.exit_status == 0 and old_units:
            yield f"the units {old_units} continued checkpoints from before {request}"


CHECKPOINT_CHECKS = [check_loaded_states, check_exact_results, check_generations]
