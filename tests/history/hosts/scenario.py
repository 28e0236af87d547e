"""Derives a job on up to eight hosts, its faults and its steering commands from a seed, and runs them."""

import contextlib
import json
import random
import subprocess
import time

from harness import wait_until

from history.hosts import faults
from history.hosts.cluster import Host, create_hosts
from history.hosts.workloads import UNIT_SECONDS, WORKLOADS
from history.record import History, record_event
from history.scenarios import REISSUE_TIMEOUT

MASTER_SITE_HOST_COUNT = 6
# Many times what a takeover takes, for loaded machines. A passing history never waits this long.
PROGRESS_TIMEOUT = 60
# Includes the time after which a host that has missed the end of the run gives up.
EXIT_TIMEOUT = 150
# A manual host that is started after the end waits this much longer.
LATE_START_SECONDS = 100 * REISSUE_TIMEOUT
SECONDS_PER_FAULT = 7


class WaitTimeoutError(Exception):
    pass


class HostScenario:
    def __init__(self, workspace, program_directory, seed, fault_count, fault_names=()):
        """`fault_names` replace the first random faults."""
        self.workspace = workspace
        self.program_directory = program_directory
        self.seed = seed
        self.fault_names = list(fault_names)
        self.fault_count = fault_count
        self.generator = generator = random.Random(seed)
        self.history_directory = workspace.directory / "history"
        self.history_directory.mkdir()
        self.output_directory = workspace.directory / "home/output"
        host_count = MASTER_SITE_HOST_COUNT + generator.choice([0, 2])
        self.hosts = create_hosts(workspace, program_directory / "host_shim.so", host_count)
        self.origin = self.hosts[0]
        self.unit_count = int(fault_count * SECONDS_PER_FAULT * (host_count - 1) / UNIT_SECONDS) // 3 * 3
        self.workload = WORKLOADS[seed % len(WORKLOADS)](self)
        self.launcher = generator.choice(self.workload.launchers)
        self.sites = self.describe_sites()
        self.configuration = self.write_configuration()
        self.commands = {}  # By host; those that no fault has ended.
        self.rebooted_hosts, self.emptied_hosts = set(), set()  # By the latest fault, until they rejoin.
        self.adopts_run = False
        self.faulty_host = None
        self.is_paused = False
        self.command_count = 0

    def describe_sites(self):
        addresses = [host.address for host in self.hosts]
        sites = [
            {"name": "a", "hosts": addresses[1:MASTER_SITE_HOST_COUNT]},
            {"name": "b", "hosts": addresses[MASTER_SITE_HOST_COUNT:]},
        ]
        if not self.workload.is_ensemble:
            sites[1]["abi"] = self.generator.choice(["s390x", "ppc32"])
        common = {"launcher": self.launcher}
        if self.launcher == "ssh":
            common |= {"ssh_command": [self.workspace.directory / "mock_ssh"], "directory": "metacomm"}
        return [site | common for site in sites if site["hosts"]]

    def write_configuration(self):
        settings = {"master_host": self.origin.address, "reissue_timeout": f"{REISSUE_TIMEOUT}s"}
        path = self.workspace.write_configuration(self.sites, **settings, **self.workload.settings)
        if self.launcher == "manual":
            self.origin.run_metacomm("init", "--config", path, "--job", "job")
        return path

    def add_host(self):
        """It is the first of the master's site in the file, so every other host has a new position."""
        self.hosts.append(Host(self.workspace, f"127.0.0.{100 + len(self.sites[0]['hosts'])}"))
        self.sites[0]["hosts"].insert(0, self.hosts[-1].address)

    def remove_second_site(self):
        addresses = [address for site in self.sites[1:] for address in site["hosts"]]
        self.hosts = [host for host in self.hosts if host.address not in addresses]
        del self.sites[1:]

    def record_event(self, kind, **members):
        record_event(self.history_directory, kind, **members)

    def kill_host(self, host):
        self.commands.pop(host, None)
        host.kill()

    def boot_host(self, host):
        """Repeats the user's command wherever the documentation asks for that."""
        host.thaw()
        if self.launcher == "manual" or host is self.origin:
            self.commands[host] = self.workload.start_job(host)

    def restart_all_hosts(self, change_sites=None):
        for host in self.hosts:
            host.freeze()
        for host in self.hosts:
            self.kill_host(host)
        if change_sites:
            change_sites()
            self.write_configuration()
        self.start_job()

    def start_job(self):
        for host in reversed(self.hosts):
            self.boot_host(host)

    def get_host(self, address):
        return next(host for host in self.hosts if host.address == address)

    def choose_holder(self):
        """Returns a host of the master's site on which commands should work."""
        hosts = self.hosts[:MASTER_SITE_HOST_COUNT]
        return random.choice([host for host in hosts if host is not self.faulty_host and not host.is_down()])

    def get_status(self):
        host = self.choose_holder()
        completed = host.run_metacomm("status", self.output_directory, "--json", expected_status=None)
        if completed.returncode != 0:
            return None
        status = json.loads(completed.stdout)
        keys = ["state", "message", "saved_count", "master_host", "excluded_hosts", "takeover", "exit_status"]
        self.record_event("status", host=host.address, **{key: status[key] for key in keys})
        return status

    def wait_until(self, get_value, description, timeout=PROGRESS_TIMEOUT):
        try:
            return wait_until(lambda: time.sleep(0.15) or get_value(), timeout)
        except AssertionError:
            self.record_event("timeout", description=description)
            raise WaitTimeoutError from None

    def wait_for_status(self, predicate, description):
        """Returns None if the job is complete instead."""

        def get_matching_status():
            status = self.get_status()
            return status if status and (status["state"] == "complete" or predicate(status)) else None

        status = self.wait_until(get_matching_status, description)
        return None if status["state"] == "complete" else status

    def wait_for_progress(self):
        if not self.workload.is_ensemble:
            generation = self.workload.get_generation()
            return self.wait_until(lambda: self.workload.get_generation() > generation + 1, "a generation")
        start_time = time.time()
        return self.wait_for_status(
            lambda status: (status["last_saved_at"] or 0) > start_time + 0.5, "a saved result"
        )

    def wait_for_pause(self):
        start_time = time.time()
        self.wait_for_status(
            lambda status: status["state"] == "paused" and status["updated_at"] > start_time,
            "a paused master",
        )

    def wait_for_recovery(self, needs_all_holders=False):
        """Waits until the job would survive another fault."""
        if not self.workload.is_ensemble:
            time.sleep(2 * REISSUE_TIMEOUT)  # For a spare gateway.
            return self.wait_for_progress()
        start_time = time.time() + (1 if needs_all_holders else 2 * REISSUE_TIMEOUT)

        def has_recovered(status):
            roles = {holder["role"] for holder in status["takeover"]["holders"]}
            is_current = status["updated_at"] > start_time and status["takeover"]["is_available"]
            is_serving = status["state"] in ("running", "paused")
            return (
                is_current
                and is_serving
                and not (needs_all_holders and roles & {"unreachable", "catching_up"})
            )

        return self.wait_for_status(has_recovered, "the availability of takeover")

    def send_command(self, name, *arguments, host=None):
        """Returns whether the command was confirmed."""
        host = host or self.choose_holder()
        start_time, exit_status, error = time.monotonic(), None, ""
        with contextlib.suppress(subprocess.TimeoutExpired):
            completed = host.run_metacomm(
                name, self.output_directory, *arguments, expected_status=None, timeout=PROGRESS_TIMEOUT
            )
            exit_status, error = completed.returncode, completed.stderr
        members = {"name": name, "arguments": arguments, "start_time": start_time, "error": error}
        self.record_event("command", host=host.address, exit_status=exit_status, **members)
        return exit_status == 0

    def use_job(self, host):
        """Does on `host` one of the things that a user does."""
        self.command_count += 1
        actions = [
            lambda: self.send_command("exclude", f"absent-{self.command_count}", host=host),
            lambda: self.workload.read_results(host),
            lambda: self.workload.retry_units(host),
        ]
        self.generator.choice(actions)()

    def choose_fault(self, master_host, is_at_end):
        if self.fault_names:
            name, _, address = self.fault_names.pop(0).partition("@")
            return getattr(faults, name), self.get_host(address or master_host)
        is_ensemble = self.workload.is_ensemble
        hosts = self.hosts if is_ensemble else self.hosts[1:]
        host = self.generator.choice(hosts)
        if is_ensemble and self.generator.random() < 0.6:
            host = self.get_host(master_host)
        candidates = faults.ORIGIN_FAULTS if host is self.origin else faults.ALL_FAULTS
        candidates = candidates + (faults.STOPS if is_ensemble else [])
        return self.generator.choice(faults.TRANSIENT_FAULTS if is_at_end else candidates), host

    def inject_fault(self, master_host=None, is_at_end=False):
        generator = self.generator
        fault, host = self.choose_fault(master_host, is_at_end)
        is_steered = self.workload.is_ensemble and not is_at_end
        is_paused = self.is_paused = (
            is_steered and generator.random() < 0.2 and fault is not faults.roll_back_disk
        )
        if is_steered:
            self.use_job(self.choose_holder())
        if is_paused:
            self.wait_until(lambda: self.send_command("pause"), "a confirmed pause")
        self.record_event("fault", action=fault.__name__, host=host.address, master_host=master_host)
        self.faulty_host = host
        self.rebooted_hosts, self.emptied_hosts = set(), set()
        with fault(self, host):
            time.sleep(generator.uniform(0, 1.5 * REISSUE_TIMEOUT))
            if is_steered:
                is_reachable = fault in (faults.cut_off, faults.cut_one_way) and generator.random() < 0.3
                self.use_job(host if is_reachable else self.choose_holder())
            if is_at_end:
                time.sleep(generator.choice([0, 2 * REISSUE_TIMEOUT]))
            elif generator.random() < 0.7:
                self.wait_for_pause() if is_paused else self.wait_for_progress()
        self.faulty_host = None
        self.record_event("repair", host=host.address)
        if self.is_paused and self.wait_for_settled_status():
            self.wait_until(lambda: self.send_command("resume"), "a confirmed resume")

    def wait_for_end_without(self, host):
        others = [other for other in self.hosts if other is not host]
        if self.is_paused:
            self.wait_until(lambda: self.send_command("resume"), "a confirmed resume")
        while self.wait_for_progress():
            pass
        self.wait_for_hosts_to_exit(others)

    def wait_for_settled_status(self):
        status = self.wait_for_recovery(needs_all_holders=True)
        if status:
            self.rebooted_hosts, self.emptied_hosts = set(), set()
            self.record_event("settled", state=status["state"], excluded_hosts=status["excluded_hosts"])
        return status

    def run_ensemble(self):
        for _ in range(self.fault_count):
            status = self.wait_for_progress() and self.wait_for_settled_status()
            if not status or (status["saved_count"] > 0.7 * self.unit_count and not self.fault_names):
                break
            self.inject_fault(status["master_host"])
        status = self.wait_for_progress() and self.wait_for_settled_status()
        while status and status["saved_count"] < self.unit_count - 30:
            status = self.wait_for_progress()
        if status and self.generator.random() < 0.4:
            time.sleep(self.generator.uniform(0, 1))
            self.inject_fault(status["master_host"], is_at_end=True)

    def run_mpi_job(self):
        for _ in range(self.fault_count):
            self.wait_for_progress()
            self.inject_fault()
        self.wait_for_progress()
        self.workspace.write_file("stop", "")

    def wait_for_hosts_to_exit(self, hosts):
        may_start_late = self.launcher == "manual" and self.rebooted_hosts
        timeout = EXIT_TIMEOUT + (LATE_START_SECONDS if may_start_late else 0)
        self.wait_until(
            lambda: not any(host.find_processes() for host in hosts), "the exit of every host", timeout
        )

    def wait_for_exits(self):
        if self.launcher == "manual" and self.origin in self.rebooted_hosts:
            # After the end, the origin's command begins a resume, and waits for those of the replicas.
            self.wait_for_hosts_to_exit(self.hosts[1:])
            if self.origin.find_processes():
                self.kill_host(self.origin)
                # With an empty disk it has begun another run, as documented for a command without --adopt.
                self.adopts_run = self.origin in self.emptied_hosts
        self.wait_for_hosts_to_exit(self.hosts)
        for host, process in self.commands.items():
            output = process.log_path.read_text(errors="replace")[-1000:]
            self.record_event("exit", host=host.address, exit_status=process.wait(), output=output)

    def repeat_command(self):
        """Completes a retry that came after the end, and brings the results to the output directory."""
        if self.adopts_run:
            self.origin.remove_files()
        self.start_job()
        self.wait_until(lambda: self.commands[self.origin].poll() is not None, "the repeated command")
        verification = self.origin.run_metacomm("verify", self.output_directory, expected_status=None)
        exit_statuses = [self.commands[self.origin].returncode, verification.returncode]
        self.record_event("repetition", exit_statuses=exit_statuses, output=verification.stderr)
        self.workload.read_results(self.origin)

    def run(self):
        names = {"workload": type(self.workload).__name__, "launcher": self.launcher}
        self.record_event("scenario", unit_count=self.unit_count, reissue_timeout=REISSUE_TIMEOUT, **names)
        with contextlib.suppress(WaitTimeoutError):
            self.start_job()
            self.run_ensemble() if self.workload.is_ensemble else self.run_mpi_job()
            self.wait_for_exits()
            if self.workload.is_ensemble:
                self.repeat_command()
        return History(self.history_directory)
