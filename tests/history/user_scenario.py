"""What users do while processes and links fail: edit, rebuild, retry, delete, reuse and run twice."""

import csv
import io
import random
import shutil
import time

from harness import wait_until

from history.fault_injector import FaultInjector
from history.record import History, record_event
from history.scenarios import CUTS, GATEWAY_FAULTS, WORKER_FAULTS, WORKERS_PER_SITE, write_configuration

PARTS = ["argument", "version", "shared_input", "input"]
VERSION_COUNT = 3
FAULTS = CUTS | WORKER_FAULTS | GATEWAY_FAULTS | {("kill", "master"): 3}
MEAN_UNIT_SECONDS = 0.05


class User:
    """Owns the files of the experiment. Every `metacomm run` uses one job directory."""

    def __init__(self, workspace, clients, generator, unit_count):
        self.workspace = workspace
        self.clients = clients
        self.generator = generator
        self.unit_count = unit_count
        self.job = None
        self.accepts_changes = False
        self.experiment = {}
        for part in PARTS:
            self.set_part(part, 1)
        self.record_event("creation")

    def record_event(self, kind, **members):
        record_event(self.workspace.directory / "history", kind, **members)

    def set_part(self, part, value):
        self.experiment[part] = value
        new_path = self.workspace.directory / "new_file"
        if part == "version":
            shutil.copy(self.clients[value - 1], new_path)
        else:
            new_path.write_text(str(value))
        new_path.rename(self.workspace.directory / ("model" if part == "version" else part))

    def start_command(self):
        options = ["--job", "job", *["--accept-changes"] * self.accepts_changes]
        return self.workspace.start_job(
            "./model", self.unit_count, self.experiment["argument"], options=options
        )

    def start_job(self):
        """Returns once the master has checked the experiment, so that a later edit is one during the run."""
        self.record_event("launch", experiment=self.experiment, accepts_changes=self.accepts_changes)
        launch_time = time.time()
        self.job = self.start_command()

        def has_saved():
            return ((self.job.get_status() or {}).get("last_saved_at") or 0) > launch_time

        wait_until(lambda: self.job.process.poll() is not None or has_saved(), description="a saved result")
        return self.job

    def wait_for_exit(self):
        exit_status = self.job.process.wait(180)
        self.record_event("exit", exit_status=exit_status, output=self.job.read_output()[-2000:])
        return exit_status

    def edit(self):
        self.set_part(self.generator.choice(PARTS), self.generator.randint(1, VERSION_COUNT))

    def read_results(self):
        start_time = time.monotonic()
        export = self.workspace.run_metacomm("export", "output", "--provenance", expected_status=None)
        rows = list(csv.DictReader(io.StringIO(export.stdout))) if export.returncode == 0 else []
        results = [
            {name: float(row[name]) for name in ["unit_id", "revision", "start_time", *PARTS]} for row in rows
        ]
        self.record_event("export", start_time=start_time, results=results)
        return results

    def retry(self):
        results = self.read_results()
        if not results:
            return
        chosen = self.generator.choice(results)
        if self.generator.random() < 0.2:
            option = ["--revision", int(chosen["revision"])]
            units = [result["unit_id"] for result in results if result["revision"] == chosen["revision"]]
            possible_units = range(self.unit_count)
        else:
            # The units after the last saved one are running, in transit or spooled.
            first_unit = int(self.generator.choice([chosen, results[-1]])["unit_id"])
            possible_units = units = range(first_unit, min(first_unit + 40, self.unit_count))
            option = ["--units", f"{units[0]}-{units[-1]}"]
        self.record_event("retry", units=list(units), possible_units=list(possible_units))
        self.workspace.run_metacomm("retry", "output", *option)

    def limit(self):
        """The job may end meanwhile."""
        if results := self.read_results():
            unit_count = int(results[-1]["unit_id"]) + self.generator.randint(1, 20)
            self.workspace.run_metacomm("limit", "output", unit_count)
            self.record_event("limit", unit_count=unit_count, results=self.read_results())
            self.workspace.run_metacomm("limit", "output", "--undo")

    def run_twice(self):
        second_job = self.start_command()
        wait_until(lambda: second_job.process.poll() is not None or self.job.process.poll() is not None)
        if self.job.process.poll() is None:
            self.record_event("second_run", exit_status=second_job.process.poll())
        else:
            # The first had ended, so the second may be a resume.
            self.record_event("launch", experiment=self.experiment, accepts_changes=self.accepts_changes)
            second_job.process.terminate()
            second_job.process.wait(120)

    def cancel(self):
        self.workspace.run_metacomm("cancel", "output")

    def delete(self):
        """Removes the output directory of the running job, which keeps writing into it meanwhile."""
        self.read_results()
        wait_until(
            lambda: self.workspace.run_command("rm", "-rf", "output", expected_status=None).returncode == 0
        )
        self.job.process.wait(120)
        self.record_event("creation")


def run_user_scenario(workspace, clients, seed, duration, has_limits=False):
    """`clients` are the builds of user_client.c, by version."""
    generator = random.Random(seed)
    configuration, site_names = write_configuration(
        workspace, generator, reissue_timeout="3s", log_replicas=generator.choice([0, 2])
    )
    workspace.run_metacomm("init", "--config", configuration, "--job", "job")
    if seed % 2:
        workspace.write_file("handles_results", "")
    unit_count = int(duration * WORKERS_PER_SITE * len(site_names) / MEAN_UNIT_SECONDS)
    user = User(workspace, clients, generator, unit_count)
    user.record_event("scenario", unit_count=unit_count)
    injector = FaultInjector(workspace, user.start_job, site_names, generator, 3)
    actions = {
        user.edit: 8,
        user.retry: 8,
        user.read_results: 4,
        user.run_twice: 2,
        user.cancel: 3,
        user.delete: 1,
    } | ({user.limit: 12} if has_limits else {})
    weights = FAULTS | {(action, None): weight for action, weight in actions.items()}
    deadline = time.monotonic() + 3 * duration
    while (remaining_time := deadline - time.monotonic()) > 0:
        injector.inject_faults(weights, remaining_time)
        if user.job.process.poll() is not None:
            user.accepts_changes = user.wait_for_exit() == 2 or generator.random() < 0.3
            injector.job = user.start_job()
    # The last launch applies the pending retries, and no edit follows it.
    user.wait_for_exit()
    user.accepts_changes = True
    user.start_job()
    user.wait_for_exit()
    user.read_results()
    user.record_event("verify", exit_status=user.job.verify_results(None).returncode)
    return History(workspace.directory / "history")
