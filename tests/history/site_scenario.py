"""Seeded faults of whole sites and hosts on the testbed, with readers and steering commands at every site."""

import contextlib
import csv
import fcntl
import io
import itertools
import random
import shutil
import subprocess
import threading
import time

import psutil
from harness import Job, wait_until
from random_studies import RandomStudy, compare_with_reference, run_reference
from site_campaign import LONG_TIMEOUT, SITES, Campaign, find_voter

from history.record import History, record_event

HOST_VARIABLE = "METACOMM_EMULATED_HOST"
# A member is slow while `gate` is locked. One row in 50 fails while `failures` is.
MEMBER = """#!/bin/sh
flock --nonblock --shared DIRECTORY/gate true || sleep 1.5
if [ $(($1 % 50)) = 7 ]; then flock --nonblock --shared DIRECTORY/failures true || exit 1; fi
result="$1 $(cat "input$1.txt") $(date +%N)-$$"
echo "$result" >> DIRECTORY/executions.txt
printf %s "$result"
"""
FAULT_NAMES = [
    *["kill_site", "erase_site", "erase_site", "kill_master_host", "kill_host", "shut_down_master_host"],
    *["cut_site", "cut_site_one_way", "cut_link", "cut_site_and_kill_another", "flap_links"],
]
OPERATION_NAMES = ["pause_job", "drain_site", "retry_units", "append_rows", "cancel_job", "exclude_host"]


class SiteScenario:
    sites, fault_names, operation_names = SITES, FAULT_NAMES, OPERATION_NAMES

    def __init__(self, workspace, seed, step_count, is_study):
        self.workspace, self.step_count, self.random = workspace, step_count, random.Random(seed)
        self.campaign = Campaign(workspace)
        self.history_directory = workspace.directory / "history"
        self.history_directory.mkdir()
        self.output_directory = workspace.directory / "output"
        self.numbers = itertools.count()
        self.is_finished = threading.Event()
        self.allowed_statuses = {0, 1}
        self.row_count = 0
        self.study = None
        self.holders = []
        self.is_paused = False
        self.write_job(seed, is_study)

    def write_job(self, seed, is_study):
        workspace, has_ssh = self.workspace, self.random.random() < 0.5
        self.campaign.write_configuration(self.sites, has_ssh=has_ssh, site_takeover_timeout="4s")
        if is_study:
            self.study = RandomStudy(
                workspace, seed, 12 * self.step_count, stores=["master", "temporary"], delay=0.7
            )
            self.arguments = ["--study", "study.toml"]
            return
        self.failure_lock = workspace.write_file("failures", "").open()
        fcntl.flock(self.failure_lock, fcntl.LOCK_EX)
        workspace.write_file("member.sh", MEMBER.replace("DIRECTORY", str(workspace.directory)), 0o755)
        self.write_rows(700)
        self.arguments = ["--table", "rows.csv", "--input", "input{row}.txt", "--", "./member.sh", "{row}"]

    def record_event(self, kind, **members):
        record_event(self.history_directory, kind, **members)

    def write_rows(self, row_count):
        for row in range(self.row_count, row_count):
            self.workspace.write_file(f"input{row}.txt", f"input{row}")
        self.row_count = row_count
        self.workspace.write_file("rows.csv", "row\n" + "".join(f"{row}\n" for row in range(row_count)))

    def start_launcher(self, *options):
        arguments = ["run", "--config", "job.toml", "--output", "output", *options, *self.arguments]
        self.record_event("launch", options=options)
        return Job(
            self.workspace, self.output_directory, self.workspace.start_command("metacomm", *arguments)
        )

    def record_exit(self):
        job = self.campaign.job
        members = {"allowed_statuses": sorted(self.allowed_statuses), "output": job.read_output()[-1500:]}
        self.record_event("exit", exit_status=job.process.returncode, **members)
        self.allowed_statuses = {0, 1}

    def wait_for_status(self, description, predicate):
        """Repeats the command of a job that has stopped. Returns None if the job has ended."""

        def get_status():
            exit_status = self.campaign.job.process.poll()
            if exit_status in (0, 1):
                return [None]
            if exit_status is not None:
                assert exit_status in self.allowed_statuses, self.campaign.job.read_output()
                self.record_exit()
                self.campaign.job = self.start_launcher()
            status = self.campaign.job.get_status()
            return status and predicate(status) and [status]

        start_time = time.monotonic()
        (status,) = wait_until(get_status, LONG_TIMEOUT, description)
        self.record_event("wait", description=description, start_time=start_time)
        return status

    def wait_for_all_voters(self):
        def has_all_voters(status):
            is_live = status["is_current"] and status["state"] in ("running", "paused", "stalled")
            return (
                is_live
                and status["takeover"]["is_available"]
                and all(find_voter(status, site) for site in SITES)
            )

        status = self.wait_for_status("a voter at each site", has_all_voters)
        if status:
            self.holders = status["takeover"]["holders"]
        return status

    def wait_for_all_copies(self):
        """A status lists a voter for some seconds after its loss, and only one copy may be lost at a time."""
        marker = f"marker{next(self.numbers)}"
        self.steer_job("exclude", marker)

        def has_marker(pattern):
            with contextlib.suppress(OSError):
                paths = (path for path in self.output_directory.glob(pattern) if path.is_file())
                return any(marker.encode() in path.read_bytes() for path in paths)

        patterns = ["log/*.log", *(f"testbed/sites/{site}/*/replicas/*/*.log" for site in SITES[1:])]
        self.wait_for_status("a copy at each site", lambda _: all(map(has_marker, patterns)))
        return self.wait_for_all_voters()

    def run_at_holder(self, holder, name, *arguments):
        """Returns the exit status, which is None if the host is down, and the output."""
        host_directory = self.output_directory / "testbed/hosts" / holder["host"]
        pattern = f"testbed/sites/{holder['site']}/*/holders/{holder['index'] - 1}"
        directory = (
            next(self.output_directory.glob(pattern), None) if holder["index"] else self.output_directory
        )
        if not directory or (host_directory / "down").exists():
            return None, ""
        command = ["metacomm", name, directory, *arguments]
        environment = self.workspace.environment | {HOST_VARIABLE: str(host_directory)}
        pipes = {"stdin": subprocess.DEVNULL, "stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
        with subprocess.Popen(command, env=environment, text=True, **pipes) as process:
            while not (host_directory / "down").exists() and not self.is_finished.is_set():
                with contextlib.suppress(subprocess.TimeoutExpired):
                    output, errors = process.communicate(timeout=0.5)
                    return process.returncode, errors if process.returncode else output
            process.kill()
            process.wait()
        return None, ""

    def run_command(self, holder, *arguments):
        start_time, job = time.monotonic(), self.campaign.job
        exit_status, output = self.run_at_holder(holder, *arguments)
        self.record_event(
            "command",
            arguments=arguments,
            exit_status=exit_status,
            output=output if exit_status else "",
            start_time=start_time,
            is_job_live=job.process.poll() is None and 3 not in self.allowed_statuses,
            host=holder["host"],
            site=holder["site"],
        )
        return exit_status

    def find_holder(self, site):
        return find_voter({"takeover": {"holders": self.holders}}, site)

    def read_results(self, holder):
        if self.study:
            return
        reader = {"host": holder["host"], "site": holder["site"], "start_time": time.monotonic()}
        exit_status, output = self.run_at_holder(holder, "export")
        if exit_status == 0:
            rows = csv.DictReader(io.StringIO(output))
            results = {row["row"]: row["stdout"] for row in rows if row["stdout"]}
            self.record_event("read", results=results, **reader)
        elif exit_status:
            self.record_event("read_error", output=output, **reader)

    def run_client(self, site):
        """Reads and steers at the voter of `site`, as of the last time that all sites had one."""
        while not self.is_finished.wait(1):
            holder = self.find_holder(site)
            self.read_results(holder)
            self.run_command(holder, "exclude", f"unused{next(self.numbers)}")

    def choose_voter(self):
        return self.find_holder(self.random.choice(SITES))

    def choose_site(self, status):
        return status["master_site"] if self.random.random() < 0.6 else self.random.choice(SITES)

    def sleep_randomly(self):
        """From much less than site_takeover_timeout to much more."""
        time.sleep(self.random.choice([0.5, 2, 4, 5, 6, 8, 12]) * self.random.uniform(0.8, 1.2))

    @contextlib.contextmanager
    def inject_fault(self, **keys):
        name = f"fault{next(self.numbers)}"
        self.campaign.inject_fault(name, **keys)
        self.record_event("fault", name=name, keys=keys)
        yield
        self.record_event("fault_end", name=name)
        self.campaign.end_fault(name)

    def expect_saving(self, down_site):
        """Sometimes waits for the other sites to save a result."""
        self.sleep_randomly()
        if self.random.random() < 0.5 or self.study or self.is_paused:
            return
        site = self.random.choice([site for site in SITES[1:] if site != down_site])
        view = self.campaign.job if down_site != "home" else None
        if not view:
            index = self.find_holder(site)["index"]
            directory = next(self.output_directory.glob(f"testbed/sites/{site}/*/holders/{index - 1}"))
            view = Job(self.workspace, directory, None)
        counts = []

        def has_saved(_):
            status = view.get_status()
            counts.extend([status["saved_count"]] if status else [])
            return status and (counts[-1] > counts[0] + 6 or status["exit_status"] is not None)

        self.wait_for_status(f"a saved result without {down_site}", has_saved)

    def kill_site(self, status):
        site = self.choose_site(status)
        with self.inject_fault(role="site", site=site):
            self.expect_saving(site)

    def erase_site(self, status):
        site = self.choose_site(status)
        with self.inject_fault(role="site", site=site, erase=True):
            if site == "home":
                shutil.rmtree(self.output_directory / "log")
            self.expect_saving(site)

    def kill_master_host(self, _):
        with self.inject_fault(role="master_host", erase=self.random.random() < 0.5):
            self.sleep_randomly()

    def kill_host(self, _):
        with self.inject_fault(role="host", site=self.random.choice(SITES), erase=True):
            self.sleep_randomly()

    def shut_down_master_host(self, status):
        self.allowed_statuses.add(3)
        self.record_event("shutdown", host=status["master_host"])
        for process in self.workspace.find_live_processes():
            with contextlib.suppress(psutil.Error):
                if process.environ().get(HOST_VARIABLE, "").endswith("/" + status["master_host"]):
                    process.terminate()
        self.sleep_randomly()
        # The emulated links stop with the host of `metacomm run`, until the command is repeated.
        self.wait_for_all_copies()

    def cut_site(self, status):
        site = self.choose_site(status)
        with self.inject_fault(action="cut", site=site):
            self.expect_saving(site)

    def cut_site_one_way(self, status):
        site = self.choose_site(status)
        with self.inject_fault(
            action="cut", site=site, direction=self.random.choice(["inbound", "outbound"])
        ):
            self.expect_saving(site)

    def cut_link(self, _):
        site, peer = self.random.sample(SITES, 2)
        keys = self.random.choice([{}, {"direction": "outbound"}])
        with self.inject_fault(action="cut", site=site, peer=peer, **keys):
            self.expect_saving("home" if "home" not in (site, peer) else None)

    def cut_site_and_kill_another(self, _):
        """The two others have results that the cut-off site lacks, and one of them loses its disks."""
        cut_site, erased_site = self.random.sample(SITES, 2)
        with contextlib.ExitStack() as kill:
            with self.inject_fault(action="cut", site=cut_site):
                self.sleep_randomly()
                kill.enter_context(self.inject_fault(role="site", site=erased_site, erase=True))
            self.sleep_randomly()

    def flap_links(self, _):
        for _ in range(3):
            with self.inject_fault(action="cut", site=self.random.choice(SITES)):
                self.sleep_randomly()

    def steer_job(self, *arguments):
        """Repeats the command until a voter confirms it."""
        self.wait_for_status(
            f"the confirmation of {arguments}",
            lambda _: self.run_command(self.choose_voter(), *arguments) == 0,
        )

    # Each operation surrounds a fault.

    @contextlib.contextmanager
    def pause_job(self):
        self.steer_job("pause")
        self.is_paused = True
        yield
        self.wait_for_status("the pause", lambda status: status["state"] == "paused")
        self.steer_job("resume")

    @contextlib.contextmanager
    def drain_site(self):
        site = self.random.choice(SITES)
        self.steer_job("drain", "--site", site)
        yield
        self.wait_for_status(
            f"the drain of {site}",
            lambda status: (
                status["master_site"] != site and status["sites"][SITES.index(site)]["drain"] == "drained"
            ),
        )
        self.steer_job("drain", "--site", site, "--undo")

    @contextlib.contextmanager
    def retry_units(self):
        self.steer_job("retry")
        yield

    @contextlib.contextmanager
    def exclude_host(self):
        host = f"{self.random.choice(SITES)}-0"
        self.steer_job("exclude", host)
        yield
        self.steer_job("exclude", "--undo", host)

    @contextlib.contextmanager
    def append_rows(self):
        if not self.study:
            self.write_rows(self.row_count + 20)
            job = self.start_launcher("--append")
            wait_until(
                lambda: "rows now" in job.read_output() or job.process.poll() is not None, LONG_TIMEOUT
            )
            self.record_event("append", exit_status=job.process.poll(), output=job.read_output())
            if "add the rows there" in job.read_output():
                self.write_rows(self.row_count - 20)
            else:
                self.campaign.job.process.kill()
                self.campaign.job = job
        yield

    @contextlib.contextmanager
    def cancel_job(self):
        yield
        self.allowed_statuses.add(3)
        if self.run_command(self.choose_voter(), "cancel") == 0:
            self.campaign.job.process.wait(LONG_TIMEOUT)

    def run_steps(self):
        choose = self.random.choice
        for operation, fault in [
            (choose(self.operation_names), choose(self.fault_names)) for _ in range(self.step_count)
        ]:
            self.is_paused = False
            if not (status := self.wait_for_all_copies()):
                return
            self.record_event("step", operation=operation, fault=fault, master_host=status["master_host"])
            with getattr(self, operation)():
                if self.campaign.job.process.poll() is None:
                    getattr(self, fault)(status)

    def finish_job(self):
        self.campaign.open_gate()
        if not self.study:
            self.failure_lock.close()
        self.wait_for_status("the end of the job", lambda _: False)
        self.record_exit()
        self.wait_for_exit_of_processes()
        if self.campaign.job.process.returncode == 1 and not self.study:
            self.workspace.run_metacomm("retry", "output")
            self.campaign.job = self.start_launcher()
            self.campaign.job.wait_for_exit(0, LONG_TIMEOUT)
            self.wait_for_exit_of_processes()

    def wait_for_exit_of_processes(self):
        wait_until(lambda: not self.workspace.find_live_processes(), description="the exit of all processes")

    def record_history(self):
        self.campaign.job = self.start_launcher()
        self.wait_for_all_voters()
        clients = [threading.Thread(target=self.run_client, args=[site]) for site in self.sites]
        for client in clients:
            client.start()
        try:
            self.run_steps()
        finally:
            self.is_finished.set()
            for client in clients:
                client.join()
        self.finish_job()
        self.record_final_state()
        return History(self.history_directory)

    def record_final_state(self):
        job = self.campaign.job
        final = {"results": {}, "executions": [], "excluded_hosts": job.get_status()["excluded_hosts"]}
        if self.study:
            assert job.process.returncode == run_reference(self.workspace), job.read_output()
            compare_with_reference(job)
        else:
            shutil.rmtree(self.output_directory / "testbed")
            final["results"] = {row["row"]: row["stdout"] for row in job.export_rows()}
            final["executions"] = (self.workspace.directory / "executions.txt").read_text().splitlines()
        job.verify_results()
        self.record_event("final", row_count=self.row_count, **final)
