"""A real sshd and a real Slurm on the loopback interface, private to one test."""

import getpass
import os
import socket
from pathlib import Path

from harness import TEST_ID_VARIABLE, wait_until
from launcher_support import reserve_ports


class SshServer:
    """Serves the hosts 127.0.0.2 to 127.0.0.6 for the current user."""

    HOSTS = [f"127.0.0.{number}" for number in range(2, 7)]

    def __init__(self, workspace, *settings, name="ssh"):
        """`settings` are lines of sshd_config that take precedence."""
        self.workspace = workspace
        self.directory = workspace.directory / name
        self.directory.mkdir()
        for key in ("host_key", "user_key"):
            workspace.run_command("ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-f", self.directory / key)
        port = reserve_ports()
        workspace.write_file(
            f"{name}/sshd_config",
            "".join(f"{line}\n" for line in settings)
            + "".join(f"ListenAddress {host}:{port}\n" for host in self.HOSTS)
            + f"HostKey {self.directory}/host_key\nAuthorizedKeysFile {self.directory}/user_key.pub\n"
            + "PidFile none\nStrictModes no\nPasswordAuthentication no\nKbdInteractiveAuthentication no\n"
            + f"UsePAM {'yes' if os.geteuid() == 0 else 'no'}\n"
            + f"SetEnv {TEST_ID_VARIABLE}={workspace.environment[TEST_ID_VARIABLE]} HOME={self.directory}\n",
        )
        workspace.write_file(f"{name}/known_hosts", "server " + (self.directory / "host_key.pub").read_text())
        client_configuration = workspace.write_file(
            f"{name}/ssh_config",
            f"Port {port}\nIdentityFile {self.directory}/user_key\nIdentitiesOnly yes\nIdentityAgent none\n"
            f"HostKeyAlias server\nUserKnownHostsFile {self.directory}/known_hosts\n",
        )
        self.command = ["ssh", "-F", client_configuration]
        if os.geteuid() == 0:
            Path("/run/sshd").mkdir(exist_ok=True)  # sshd's privilege separation needs it.
        self.start()

    def start(self):
        command = ["/usr/sbin/sshd", "-D", "-e", "-f", self.directory / "sshd_config"]
        process = self.process = self.workspace.start_command(*command)
        wait_until(lambda: process.log_path.read_text().count("Server listening") == len(self.HOSTS))

    def count_log_lines(self, text):
        return self.process.log_path.read_text().count(text)

    def stop(self):
        self.process.terminate()
        self.process.wait()

    def describe_site(self, name, **settings):
        """Returns a [[site]] table that uses this server, with a directory of its own."""
        directory = self.workspace.directory / f"{name} files"
        return {
            "name": name,
            "launcher": "ssh",
            "ssh_command": self.command,
            "directory": directory,
        } | settings


def write_jump_configuration(workspace, login, server, route):
    """Returns an ssh_config in which `server` serves the hosts n*, which `route` reaches through `login`."""
    sections = {"login": login.command[2].read_text(), "n*": server.command[2].read_text() + route}
    text = "".join(f"Host {name}\nHostName 127.0.0.2\n{lines}\n" for name, lines in sections.items())
    return workspace.write_file("jump_config", text)


class SlurmCluster:
    """The nodes node1 to node3, with two processors and 1000 MiB each."""

    def __init__(self, workspace):
        self.workspace = workspace
        directory = workspace.directory / "slurm"
        port = reserve_ports()
        host = socket.gethostname().split(".")[0]
        user = getpass.getuser()
        configuration = workspace.write_file(
            "slurm/slurm.conf",
            f"""ClusterName=test
SlurmctldHost={host}(127.0.0.1)
SlurmctldPort={port}
SlurmUser={user}
SlurmdUser={user}
AuthInfo=socket={directory}/munge
CommunicationParameters=NoInAddrAny,NoCtldInAddrAny
StateSaveLocation={directory}/state
SlurmdSpoolDir={directory}/%n
SlurmctldPidFile={directory}/slurmctld.pid
SlurmdPidFile={directory}/%n.pid
SlurmdParameters=config_overrides
ProctrackType=proctrack/linuxproc
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU
SchedulerParameters=sched_interval=1,sched_min_interval=0
NodeName=DEFAULT CPUs=2 RealMemory=1000
"""
            + "".join(
                f"NodeName=node{number} NodeHostname={host} NodeAddr=127.0.0.1 Port={port + number}\n"
                for number in (1, 2, 3)
            )
            + "PartitionName=batch Nodes=ALL Default=YES\n",
        )
        workspace.write_file("slurm/cgroup.conf", "CgroupPlugin=cgroup/v1\n")
        workspace.environment["SLURM_CONF"] = str(configuration)
        key_path = workspace.write_file("slurm/munge.key", os.urandom(128), 0o600)
        files = [f"--{name}-file={directory}/munge.{name}" for name in ("pid", "seed")]
        workspace.start_command(
            "/usr/sbin/munged",
            "--foreground",
            "--force",
            f"--socket={directory}/munge",
            f"--key-file={key_path}",
            *files,
        )
        wait_until((directory / "munge").exists)
        workspace.start_command("/usr/sbin/slurmctld", "-D", "-i")
        for number in (1, 2, 3):
            workspace.start_command("/usr/sbin/slurmd", "-D", "-N", f"node{number}")
        wait_until(
            lambda: (
                workspace.run_command("sinfo", "-h", "-o%D %t", expected_status=None).stdout == "3 idle\n"
            ),
            description="idle Slurm nodes",
        )

    def list_jobs(self):
        """Returns the ids of the pending and running jobs."""
        return self.workspace.run_command("squeue", "-h", "-o%i", "--states=PD,R").stdout.split()
