"""Hosts on one machine. Each is a loopback address, a directory, and the processes that inherit its name."""

import collections
import contextlib
import os
import shutil
import signal
import socket

import psutil
from harness import TEST_ID_VARIABLE, Job, wait_until, wait_until_stopped
from launcher_support import assign_ports

HOST_VARIABLE = "END_TO_END_TEST_HOST"
ORIGIN = "127.0.0.1"
# Gateways take the first hosts, replicas the last two, and spares those before them.
HOSTS = [f"127.0.0.{number}" for number in range(2, 6)]
MOCK_SSH = f"""#!/bin/sh
for word; do host=$command; command=$word; done
test -e "$(dirname "$0")/down-$host" && {{ echo "ssh: $host: No route to host" >&2; exit 255; }}
mkdir -p "$(dirname "$0")/$host" && cd "$(dirname "$0")/$host" || exit 255
# As with a real sshd, the caller's variables do not arrive. The others stand for the host's configuration.
exec env -i PATH="$PATH" HOME="$HOME" ${{SLURM_CONF:+SLURM_CONF="$SLURM_CONF"}} \\
  {TEST_ID_VARIABLE}="${TEST_ID_VARIABLE}" {HOST_VARIABLE}="$host" sh -c "$command"
"""


def count_starts(workspace):
    """Returns the number of executions of each unit of scheduling_probe.c."""
    return collections.Counter(
        int(line.split()[0]) for line in (workspace.directory / "starts").read_text().splitlines()
    )


def send_signals(processes, signal_number):
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.send_signal(signal_number)


def stop_processes(find_processes):
    """Stops all that find_processes() returns, also those that they start meanwhile, and returns them."""

    def is_tracer(process):
        with contextlib.suppress(psutil.NoSuchProcess):
            return process.name() == "metacomm-tracer"

    processes = []
    while new_processes := [process for process in find_processes() if process not in processes]:
        # A traced process stops only with the help of its tracer.
        group = [process for process in new_processes if not is_tracer(process)] or new_processes
        send_signals(group, signal.SIGSTOP)
        for process in group:
            wait_until_stopped(process.pid)
        processes += group
    return processes


class SimulatedHosts:
    """One job whose master starts on ORIGIN. `launcher` is ssh, slurm or manual."""

    def __init__(self, workspace, launcher, program, options=(), site=None, other_sites=(), **settings):
        self.workspace = workspace
        self.launcher = launcher
        self.program = program
        self.options = options
        self.commands = {}
        hosts = {} if launcher == "slurm" else {"hosts": HOSTS}
        site = {"name": "x86", "launcher": launcher, "workers": len(HOSTS)} | hosts | (site or {})
        if launcher != "manual":
            site["ssh_command"] = [workspace.write_file("hosts/ssh", MOCK_SSH, 0o755)]
        settings = {"reissue_timeout": "3s", "master_host": ORIGIN} | settings
        self.configuration = workspace.write_configuration(assign_ports([site, *other_sites]), **settings)
        if launcher == "manual":
            workspace.run_metacomm("init", "--config", self.configuration, "--job", "job")

    def find_paths(self, host, pattern):
        """Unlike Path.rglob, it tolerates directories that a running job removes."""
        paths = (
            self.get_disk(host) / parent / name
            for parent, directories, files in os.walk(self.get_disk(host))
            for name in directories + files
        )
        return (path for path in paths if path.match(pattern))

    def get_disk(self, host):
        return self.workspace.directory / "hosts" / host

    def get_output_directory(self, host):
        """Returns the path that a user on this host gives to commands."""
        return self.get_disk(host if self.launcher == "manual" else ORIGIN) / "output"

    def get_job(self, host):
        return Job(self.workspace, self.get_output_directory(host), self.commands.get(host))

    def start_command(self, host, output_directory=None, options=()):
        """Runs the user's command on a host, and returns its Job."""
        (self.workspace.directory / f"hosts/down-{host}").unlink(missing_ok=True)
        if self.launcher == "manual":
            arguments = ["node", "--job", "job", "--host", host]
        else:
            arguments = ["run", "--config", self.configuration, *self.options]
        output_directory = output_directory or self.get_output_directory(host)
        arguments += [
            "--output",
            output_directory,
            *options,
            *(["--", *self.program] if self.program else []),
        ]
        self.commands[host] = self.workspace.start_command(
            "metacomm", *arguments, environment={HOST_VARIABLE: host}
        )
        return Job(self.workspace, output_directory, self.commands[host])

    def start(self):
        for host in HOSTS if self.launcher == "manual" else []:
            self.start_command(host)
        return self.start_command(ORIGIN)

    def find_processes(self, *hosts):
        processes = []
        for process in self.workspace.find_live_processes():
            with contextlib.suppress(psutil.Error, OSError):
                if process.environ().get(HOST_VARIABLE) in hosts:
                    processes.append(process)
        return processes

    def signal_host(self, host, signal_number):
        """Returns whether any process has got the signal. All are stopped first, so that none reacts."""
        processes = stop_processes(lambda: self.find_processes(host))
        send_signals(processes, signal_number)
        return bool(processes)

    def freeze_host(self, host):
        self.freeze_hosts(host)

    def freeze_hosts(self, *hosts):
        """One search finds the processes of all, so that none has the time to take over from another."""
        for host in hosts:
            self.workspace.write_file(f"hosts/down-{host}", "")
        stop_processes(lambda: self.find_processes(*hosts))

    def thaw_host(self, host):
        self.signal_host(host, signal.SIGCONT)
        (self.workspace.directory / f"hosts/down-{host}").unlink(missing_ok=True)

    def kill_host(self, host, loses_disk=False):
        self.freeze_host(host)
        wait_until(lambda: not self.signal_host(host, signal.SIGKILL), description=f"the end of host {host}")
        if loses_disk:
            shutil.rmtree(self.get_disk(host))

    def get_status(self, host):
        """Returns the status as a user on this host sees it, with `master_host` as an address."""
        status = self.get_job(host).get_status()
        if status and status["master_host"] == socket.gethostname():
            status["master_host"] = ORIGIN
        return status

    def wait_for_status(self, host, predicate):
        def get_matching_status():
            status = self.get_status(host)
            return status if status and predicate(status) else None

        try:
            return wait_until(get_matching_status)
        except AssertionError as error:
            raise AssertionError(f"{error}; the last status on {host} was {self.get_status(host)}") from None

    def wait_for_exit(self, host, expected_statuses=(0,)):
        """Returns the job's final status on `host`."""
        status = self.wait_for_status(host, lambda status: status["exit_status"] is not None)
        assert status["exit_status"] in expected_statuses, status
        return status

    def wait_for_takeover_availability(self, host, lost_hosts=()):
        """Returns the master's host, once it is none of lost_hosts and the job would survive its loss."""

        def is_available(status):
            return status["takeover"]["is_available"] and status["master_host"] not in ("", *lost_hosts)

        return self.wait_for_status(host, is_available)["master_host"]

    def wait_for_following_origin(self, host):
        """Returns the master's host, once a user on this host sees the origin follow another master."""

        def is_following(status):
            roles = [holder["role"] for holder in status["takeover"]["holders"]]
            # All hosts share /tmp, where the origin finds a replica's status while its own is outdated.
            if host == ORIGIN and status["output_directory"] != str(self.get_output_directory(ORIGIN)):
                return False
            return "master" in roles and roles[0] in ("follower", "voter") and status["master_host"] != ORIGIN

        return self.wait_for_status(host, is_following)["master_host"]
