"""Histories of table runs and of metacomm.map, with exports and retries among the faults."""

import csv
import json
import random
import sys

from harness import SOURCE_DIRECTORY, Job
from simulated_hosts import HOST_VARIABLE, HOSTS, ORIGIN, SimulatedHosts

from history.fault_injector import FaultInjector
from history.member_client import FLOW_LENGTH, compute_flow
from history.record import History, record_event
from history.scenarios import ENSEMBLE_PROFILES, REISSUE_TIMEOUT, write_configuration

CLIENT_PATH = SOURCE_DIRECTORY / "tests/history/member_client.py"


def format_numbers(numbers):
    return "".join(f"{number!r}\n" for number in numbers)


class MemberScenario:
    """Uses metacomm.map with the interpreter `python`, and a table run if that is None."""

    def __init__(self, workspace, python, seed, unit_count):
        self.workspace = workspace
        self.python = python
        self.generator = generator = random.Random(seed)
        self.unit_count = unit_count
        self.history_directory = workspace.directory / "history"
        self.scales = [generator.uniform(-2, 2) for _ in range(unit_count)]
        self.rains = [
            [round(generator.expovariate(1), 2) for _ in range(generator.choice([1, 40, 2000]))]
            for _ in range(unit_count)
        ]
        self.terrain = [generator.uniform(0, 900) for _ in range(10000)]
        self.write_inputs()

    def write_inputs(self):
        write_file = self.workspace.write_file
        write_file("client.py", CLIENT_PATH.read_text())
        if self.python:
            write_file(
                "inputs.json",
                json.dumps({"scales": self.scales, "rains": self.rains, "terrain": self.terrain}),
            )
            return
        write_file("members.csv", "scale\n" + format_numbers(self.scales))
        write_file("scale.txt.tpl", "{scale}\n")
        write_file("terrain.txt", format_numbers(self.terrain))
        for unit, rain in enumerate(self.rains):
            write_file(f"rain/{unit}.txt", format_numbers(rain))

    def record_event(self, kind, **members):
        record_event(self.history_directory, kind, **members)

    def start_job(self, configuration, output_directory, environment=None):
        if self.python:
            command = [self.python, "client.py", "map", self.history_directory]
            process = self.workspace.start_command(
                *command, output_directory, configuration, environment=environment
            )
            return Job(self.workspace, output_directory, process)
        options = ["--table", "members.csv", "--template", "scale.txt.tpl", "--shared-input", "terrain.txt"]
        options += ["--input", "rain/{unit_id}.txt:rain.txt", "--discard-stdout"]
        options += ["--output-column", "execution=execution.txt,type=int64,shape=scalar"]
        options += ["--output-array", f"flow=flow.bin,type=double,shape={FLOW_LENGTH}"]
        return self.workspace.start_job(
            *[sys.executable, "-S", "client.py", "member", self.history_directory, "{unit_id}"],
            configuration=configuration,
            output=output_directory,
            options=options,
            environment=environment,
        )

    def export_results(self, output_directory):
        """Records the exported executions, and the units whose row or values are not the expected ones."""
        completed = self.workspace.run_metacomm("export", output_directory, expected_status=None)
        executions, wrong_units = {}, []
        for row in csv.DictReader(completed.stdout.splitlines() if completed.returncode == 0 else []):
            unit = int(row["unit_id"])
            expected = [self.scales[unit], *compute_flow(self.scales[unit], self.rains[unit], self.terrain)]
            cells = [row["scale"], *(row[f"flow[{index}]"] for index in range(FLOW_LENGTH))]
            if row["status"] == "saved" and list(map(float, cells)) == expected:
                executions[unit] = int(row["execution"])
            else:
                wrong_units.append((unit, row["error"]))
        self.record_event("export", executions=list(executions.items()), wrong_units=wrong_units)
        return executions

    def retry_saved_units(self, output_directory):
        saved_units = list(self.export_results(output_directory))
        if units := self.generator.sample(saved_units, min(5, len(saved_units))):
            self.record_event("retry_start", units=units)
            completed = self.workspace.run_metacomm(
                "retry", output_directory, "--units", ",".join(map(str, units)), expected_status=None
            )
            self.record_event("retry", units=units, exit_status=completed.returncode, error=completed.stderr)

    def finish_run(self, job, start_job):
        """Repeats the command, since a retry may have come after the end of the job."""
        job.wait_for_exit(timeout=300)
        start_job().wait_for_exit(timeout=300)
        job.verify_results()
        self.export_results(job.output_directory)
        self.record_event("scenario", unit_count=self.unit_count)
        return History(self.history_directory)

    def run_without_faults(self):
        """Retries some units after the end of the job."""
        self.history_directory.mkdir()
        configuration = self.workspace.write_configuration([{"name": "local", "workers": 2}])

        def start_job():
            return self.start_job(configuration, self.workspace.directory / "output")

        job = start_job()
        job.wait_for_exit()
        self.retry_saved_units(job.output_directory)
        return self.finish_run(job, start_job)

    def run_with_process_faults(self, duration):
        output_directory = self.workspace.directory / "output"
        configuration, site_names = write_configuration(
            self.workspace, self.generator, reissue_timeout=f"{REISSUE_TIMEOUT}s", log_replicas=2
        )

        def start_job():
            return self.start_job(configuration, output_directory)

        injector = FaultInjector(self.workspace, start_job, site_names, self.generator, 1.7 * REISSUE_TIMEOUT)
        injector.job.wait_for_saved_count(1)
        user_actions = {
            (lambda: self.export_results(output_directory), None): 5,
            (lambda: self.retry_saved_units(output_directory), None): 5,
        }
        injector.inject_faults(ENSEMBLE_PROFILES["everything"] | user_actions, duration)
        return self.finish_run(injector.job, start_job)

    def run_with_host_loss(self):
        """Loses the first master's host just after a retry, retries on another host, and brings it back."""
        self.history_directory.mkdir()
        hosts = SimulatedHosts(self.workspace, "ssh", [])
        output_directory = hosts.get_output_directory(ORIGIN)

        def start_job():
            hosts.get_disk(ORIGIN).mkdir(exist_ok=True)
            hosts.thaw_host(ORIGIN)
            return self.start_job(hosts.configuration, output_directory, {HOST_VARIABLE: ORIGIN})

        job = start_job()
        hosts.wait_for_takeover_availability(ORIGIN)
        job.wait_for_saved_count(20)
        self.retry_saved_units(output_directory)
        fault = self.generator.choice(["freeze", "reboot", "empty_disk"])
        self.record_event("fault", action=fault)
        if fault == "freeze":
            hosts.freeze_host(ORIGIN)
        else:
            hosts.kill_host(ORIGIN, loses_disk=fault == "empty_disk")
        hosts.wait_for_takeover_availability(HOSTS[-1], [ORIGIN])
        self.retry_saved_units(output_directory)
        if fault == "freeze":
            hosts.thaw_host(ORIGIN)
        else:
            job = start_job()
        return self.finish_run(job, start_job)


def check_exact_values(history):
    """Each exported result has the expected values, and is that of an execution of its unit."""
    executions = {(start.unit, start.execution) for start in history.select("start")}
    for export in history.select("export"):
        if export.wrong_units:
            yield f"the units {export.wrong_units[:5]} have failed, or have wrong values"
        if unknown_executions := set(map(tuple, export.executions)) - executions:
            yield f"{sorted(unknown_executions)[:5]} were never executed"


def check_durability(history):
    """Every unit ends with a result, and an exported one changes only if the unit is retried."""
    final_executions = dict(history.get_last("export").executions)
    if len(final_executions) != history.get_last("scenario").unit_count:
        yield f"only {len(final_executions)} units have a result"
    retried_units = {unit for retry in history.select("retry") for unit in retry.units}
    for export in history.select("export"):
        for unit, execution in export.executions:
            if unit not in retried_units and final_executions.get(unit) != execution:
                yield f"execution {execution} of unit {unit} became {final_executions.get(unit)}"


def check_retries(history):
    """After a retry with status 0, its units end with executions that started after the request."""
    final_executions = dict(history.get_last("export").executions)
    start_times = {start.execution: start.time for start in history.select("start")}
    for request, retry in zip(history.select("retry_start"), history.select("retry"), strict=True):
        old_units = [unit for unit in retry.units if start_times[final_executions[unit]] < request.time]
        if retry.exit_status == 0 and old_units:
            yield f"the units {old_units} kept results from before {retry}"


MEMBER_CHECKS = [check_exact_values, check_durability, check_retries]
