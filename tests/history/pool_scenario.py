"""A script with Pool(store=...) on emulated sites, which fetches its stored fields during faults."""

import os
import signal
import sys
import zipfile

from harness import Job, wait_until
from site_campaign import LONG_TIMEOUT

from history.record import History
from history.site_scenario import SiteScenario

CALLS_PER_STEP = 72
# Each generation's arguments are the tokens of the one before, as in a calibration.
SCRIPT = """
import fcntl, json, os, sys, time
import numpy
import metacomm

def simulate(index, argument):
    with open("DIRECTORY/gate") as gate:
        try:
            fcntl.flock(gate, fcntl.LOCK_SH | fcntl.LOCK_NB)
        except BlockingIOError:
            time.sleep(1.5)
    token = int.from_bytes(os.urandom(4), "little")
    return {"token": token, "argument": argument, "depth": numpy.arange(5000.0) + token}

def record_event(kind, **members):
    with open(f"DIRECTORY/history/script{os.getpid()}.jsonl", "a") as file:
        print(json.dumps({"kind": kind, "time": time.monotonic()} | members), file=file)

def fetch_depth(index, result):
    try:
        values = numpy.unique(result["depth"].fetch() - numpy.arange(5000.0)).tolist()
        record_event("fetch", index=index, values=values[:3])
    except (metacomm.Error, OSError) as error:
        record_event("fetch_error", index=index, message=str(error))

if __name__ == "__main__":
    results, arguments = [], [0] * 12
    with metacomm.Pool(output="output", config="job.toml", store={"depth": "site"}) as pool:
        for first_index in range(0, int(sys.argv[1]), 12):
            generation = pool.map(simulate, range(first_index, first_index + 12), arguments)
            for index, result in enumerate(generation):
                tokens = {"token": int(result["token"]), "used_argument": int(result["argument"])}
                record_event("result", index=first_index + index, argument=arguments[index], **tokens)
                results.append(result)
            arguments = [int(result["token"]) for result in results[-12:]]
            fetch_depth(first_index, results[first_index])
    record_event("close")
    for index, result in enumerate(results):
        fetch_depth(index, result)
"""


class PoolScenario(SiteScenario):
    """A Pool waits for its own site, so the faults of whole sites are at the others."""

    fault_names = [
        *["kill_site", "erase_site", "kill_host", "kill_master_host", "cut_site", "cut_site_one_way"],
        *["flap_links", "kill_script", "kill_script"],
    ]

    def write_job(self, seed, is_study):
        self.study = "none"
        ignored_paths = ["gate", "history/*"]
        self.campaign.write_configuration(
            replica_sites=None, site_takeover_timeout=None, ignored_paths=ignored_paths
        )
        self.workspace.write_file("script.py", SCRIPT.replace("DIRECTORY", str(self.workspace.directory)))
        self.package_directory = self.workspace.directory / "packages"
        with zipfile.ZipFile(next(self.workspace.prefix.glob("share/metacomm/python/*.whl"))) as wheel:
            for member in wheel.infolist():
                os.chmod(wheel.extract(member, self.package_directory), 0o755)

    def start_launcher(self):
        self.record_event("launch")
        process = self.workspace.start_command(
            *[sys.executable, "script.py", CALLS_PER_STEP * self.step_count],
            environment={"PYTHONPATH": str(self.package_directory)},
        )
        return Job(self.workspace, self.output_directory, process)

    def choose_site(self, status):
        return self.random.choice(self.sites[1:])

    def kill_script(self, _):
        self.record_event("fault", name="kill_script", keys={})
        self.campaign.job.process.send_signal(self.random.choice([signal.SIGKILL, signal.SIGINT]))
        self.campaign.job.process.wait(LONG_TIMEOUT)
        self.campaign.job = self.start_launcher()

    def wait_for_new_result(self):
        """Returns False if the script has ended."""

        def count_calls():
            return len(History(self.history_directory).group_by("index", "result"))

        call_count = count_calls()
        wait_until(
            lambda: count_calls() > call_count or self.campaign.job.process.poll() is not None, LONG_TIMEOUT
        )
        return call_count < CALLS_PER_STEP * self.step_count and self.campaign.job.process.poll() is None

    def finish_job(self):
        self.campaign.job.process.wait(LONG_TIMEOUT)
        self.allowed_statuses = {0}
        self.record_exit()
        self.wait_for_exit_of_processes()

    def record_history(self):
        self.campaign.job = self.start_launcher()
        for fault in self.random.choices(self.fault_names, k=self.step_count):
            if not self.wait_for_new_result():
                break
            if not (
                status := self.wait_for_status("replicas", lambda status: status["takeover"]["is_available"])
            ):
                break
            self.record_event("step", fault=fault, master_host=status["master_host"])
            getattr(self, fault)(status)
        self.campaign.open_gate()
        self.finish_job()
        self.campaign.job = self.start_launcher()
        self.finish_job()
        self.record_event("final", call_count=CALLS_PER_STEP * self.step_count)
        return History(self.history_directory)
