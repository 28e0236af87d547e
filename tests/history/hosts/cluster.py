"""Hosts that can be cut off. Each has an address, which is also its name, and a disk of its own."""

import contextlib
import shutil
import signal
import subprocess
import sys

import psutil
from harness import Workspace, wait_until
from simulated_hosts import send_signals, stop_processes

from history.hosts import mock_ssh

ENTER_HOST = """#!/bin/sh
export HISTORY_HOST=$1 HISTORY_FLAG_DIRECTORY={root}/flags HOME={root}/home LD_PRELOAD={shim}
shift
exec unshare --mount --uts sh -c '
  hostname "$HISTORY_HOST" && mount --bind "{root}/disks/$HISTORY_HOST/home" "$HOME" &&
    mount --bind "{root}/disks/$HISTORY_HOST/registry" {registry} && exec "$@"' sh "$@"
"""
REGISTRY_DIRECTORY = "/tmp/metacomm-holders-0"


class Host(Workspace):
    """Runs its commands on one host. All hosts share the workspace's directory, except `home` in it."""

    def __init__(self, workspace, address):
        self.__dict__.update(workspace.__dict__)
        self.address = address
        self.disk = self.directory / "disks" / address
        for name in ("home", "registry"):
            (self.disk / name).mkdir(0o700, parents=True, exist_ok=True)

    def run_command(self, *command, **options):
        return super().run_command(self.directory / "enter_host", self.address, *command, **options)

    def start_command(self, *command, **options):
        return super().start_command(self.directory / "enter_host", self.address, *command, **options)

    def find_processes(self):
        processes = []
        for process in psutil.process_iter():
            with contextlib.suppress(psutil.Error, OSError):
                if process.environ().get("HISTORY_HOST") == self.address:
                    processes.append(process)
        return processes

    def set_flag(self, name, is_set):
        path = self.directory / "flags" / f"{name}-{self.address}"
        path.touch() if is_set else path.unlink(missing_ok=True)

    def is_down(self):
        return (self.directory / f"flags/down-{self.address}").exists()

    def freeze(self):
        """Returns the stopped processes."""
        self.set_flag("down", True)
        return stop_processes(self.find_processes)

    def thaw(self):
        send_signals(self.find_processes(), signal.SIGCONT)
        self.set_flag("down", False)

    def kill(self):
        send_signals(self.freeze(), signal.SIGKILL)
        wait_until(lambda: send_signals(self.find_processes(), signal.SIGKILL) or not self.find_processes())

    def remove_files(self):
        """Keeps the two directories that are mounted."""
        for path in list(self.disk.glob("*/*")):
            shutil.rmtree(path, ignore_errors=True)

    def set_cut(self, destination, is_cut):
        """Drops what this host sends to the host `destination`, and ends the ssh sessions between the two."""
        destination.set_flag(f"cut-{self.address}", is_cut)
        rule = ["pref", "10", "from", self.address, "to", destination.address, "blackhole"]
        subprocess.run(["ip", "rule", "add" if is_cut else "del", *rule], check=True)
        for client, server in [(self, destination), (destination, self)] if is_cut else []:
            for process in server.find_processes():
                with contextlib.suppress(psutil.Error, OSError):
                    is_connector = process.cmdline()[1:3] == ["agent", "--name"]
                    if is_connector and process.environ().get("HISTORY_SSH_CLIENT") == client.address:
                        process.kill()


def create_hosts(workspace, shim_path, host_count):
    """Sets up this process's new network namespace, and returns the hosts 127.0.0.1 and up."""
    commands = "link set lo up\nrule add pref 100 lookup local\nrule del pref 0\n"
    subprocess.run(["ip", "-batch", "-"], input=commands, text=True, check=True)
    for path in (workspace.directory / "home", workspace.directory / "flags", REGISTRY_DIRECTORY):
        subprocess.run(["mkdir", "-p", "-m", "700", path], check=True)
    names = {"root": workspace.directory, "shim": shim_path, "registry": REGISTRY_DIRECTORY}
    workspace.write_file("enter_host", ENTER_HOST.format(**names), 0o755)
    client = f"{sys.executable} -I -S {mock_ssh.__file__} {workspace.directory / 'flags'}"
    workspace.write_file("mock_ssh", f'#!/bin/sh\nexec {client} "$@"\n', 0o755)
    mock_ssh.start_server(workspace)
    return [Host(workspace, f"127.0.0.{index + 1}") for index in range(host_count)]
