"""A private cluster of each batch system, behind one interface.

Slurm, Grid Engine and HTCondor are real. PBS and LSF are the commands of stand_in.py.
"""

import json
import os
import shlex
import sys
from pathlib import Path

import psutil
import pytest
from cluster_services import SlurmCluster
from harness import TEST_ID_VARIABLE, wait_until
from launcher_support import find_processes_named, reserve_ports

DIRECTORY = Path(__file__).parent
PACKAGE_CACHE = Path(os.environ.get("XDG_CACHE_HOME", Path.home() / ".cache")) / "metacomm"


def require_packages(name, script):
    if os.geteuid() != 0 or not (PACKAGE_CACHE / name / "complete").exists():
        pytest.skip(f"it needs root, and the packages from {script}")
    if any(state.isup for interface, state in psutil.net_if_stats().items() if interface != "lo"):
        pytest.skip("its daemons run only in a network namespace with loopback alone")
    return PACKAGE_CACHE / name


class BatchCluster:
    """Puts the system's commands on the workspace's PATH, behind wrappers that log them and inject faults."""

    launcher = submit_command = list_command = ""
    hold_options: tuple[str, ...] = ()
    hold_reason = ""
    # Options with which no job can start, and the system's message about them.
    refused_options: tuple[str, ...] = ()
    refusal = ""

    def __init__(self, workspace):
        self.workspace = workspace
        self.directory = workspace.directory / f"{self.launcher}-cluster"
        self.commands = {}
        (self.directory / "bin").mkdir(parents=True)
        (self.directory / "submissions").touch()
        workspace.environment["PATH"] = f"{self.directory}/bin:{workspace.environment['PATH']}"

    def add_command(self, name, *words):
        self.commands[name] = words
        command, directory = shlex.join(map(str, words)) + ' "$@"', shlex.quote(str(self.directory))
        lines = ["#!/bin/sh"]
        if name == self.submit_command:
            lines += [
                f'echo "$@" >> {directory}/submissions',
                f"if rm {directory}/loses_reply 2> /dev/null; then",
                f"  {self.format_lost_submission(command)} > /dev/null; echo timeout >&2; exit 1",
                "fi",
            ]
        if name == self.list_command:
            lines += [f"if rm {directory}/fails_query 2> /dev/null; then echo timeout >&2; exit 1; fi"]
        self.workspace.write_file(
            self.directory / "bin" / name, "\n".join([*lines, f"exec {command}\n"]), 0o755
        )

    def format_lost_submission(self, command):
        return command

    def run_command(self, name, *arguments, **options):
        """Bypasses the wrapper, and returns the standard output."""
        return self.workspace.run_command(*self.commands[name], *arguments, **options).stdout

    def inject_fault(self, name):
        """`name` is loses_reply or fails_query. The returned file is removed by the next such command."""
        return self.workspace.write_file(self.directory / name, "")

    def list_submissions(self):
        return (self.directory / "submissions").read_text().splitlines()

    def describe_site(self, *options, workers=2, **settings):
        site = {"name": self.launcher, "launcher": self.launcher, "workers": workers, "address": "127.0.0.1"}
        return site | {"first_port": reserve_ports(), self.launcher: {"options": options} | settings}

    def start_daemon(self, *command, **variables):
        """The daemon, and so its jobs, get none of the test's variables."""
        variables |= {"PATH": "/usr/sbin:/usr/bin:/sbin:/bin"}
        variables[TEST_ID_VARIABLE] = self.workspace.environment[TEST_ID_VARIABLE]
        return self.workspace.start_command(
            "env", "-i", *(f"{k}={v}" for k, v in variables.items()), *command
        )

    def stop_daemon(self, name):
        for process in find_processes_named(self.workspace, name):
            process.terminate()
        wait_until(lambda: not find_processes_named(self.workspace, name))


class Slurm(BatchCluster):
    launcher, submit_command, list_command = "slurm", "srun", "squeue"
    hold_options, hold_reason = ("--hold",), "JobHeldUser"
    refused_options, refusal = ("--partition=missing",), "Invalid partition name"

    def __init__(self, workspace):
        super().__init__(workspace)
        self.list_jobs = SlurmCluster(workspace).list_jobs
        for name in ("srun", "squeue", "scontrol", "scancel"):
            self.add_command(name, f"/usr/bin/{name}")

    def format_lost_submission(self, command):
        return """sbatch --hold "$(printf '%s\\n' "$@" | grep -m1 ^--job-name=)" --wrap true"""

    def release_job(self, job_id):
        self.run_command("scontrol", "release", job_id)

    def cancel_job(self, job_id):
        self.run_command("scancel", job_id)

    requeue_job = cancel_job  # Slurm does that to a job of srun that it would otherwise requeue.

    def stop_controller(self):
        self.stop_daemon("slurmctld")

    def start_controller(self):
        self.workspace.start_command("/usr/sbin/slurmctld", "-D", "-i")
        wait_until(lambda: "UP" in self.run_command("scontrol", "ping", expected_status=None))

    def describe_job(self, job_id):
        return self.run_command("scontrol", "--details", "show", "job", job_id)


class GridEngine(BatchCluster):
    launcher, submit_command, list_command = "gridengine", "qsub", "qstat"
    hold_options, hold_reason = ("-h",), "hqw"
    refused_options, refusal = ("-l", "arch=missing"), "no suitable queues"

    def __init__(self, workspace):
        package_root = require_packages("gridengine", "scripts/install_dependencies.sh test")
        super().__init__(workspace)
        port = reserve_ports()
        variables = {"SGE_ROOT": self.directory / "root", "SGE_CELL": "default"}
        variables |= {"SGE_QMASTER_PORT": port, "SGE_EXECD_PORT": port + 1}
        script = DIRECTORY / "start_gridengine.sh"
        process = self.start_daemon("unshare", "--mount", "--uts", script, package_root, **variables)
        wait_until(lambda: "started\n" in process.log_path.read_text() or process.poll() is not None)
        assert process.poll() is None, process.log_path.read_text()
        prefix = ["nsenter", f"--target={process.pid}", "--mount", "--uts", "--wd=.", "env"]
        prefix += [f"{name}={value}" for name, value in variables.items()]
        for name in ("qsub", "qstat", "qdel", "qrls", "qmod", "sge_qmaster"):
            self.add_command(name, *prefix, f"/usr/lib/gridengine/{name}")

    def list_jobs(self):
        return [line.split()[0] for line in self.run_command("qstat").splitlines()[2:]]

    def release_job(self, job_id):
        self.run_command("qrls", job_id)

    def cancel_job(self, job_id):
        self.run_command("qdel", job_id)

    def requeue_job(self, job_id):
        self.run_command("qmod", "-f", "-rj", job_id)

    def stop_controller(self):
        self.stop_daemon("sge_qmaster")

    def start_controller(self):
        self.workspace.start_command(*self.commands["sge_qmaster"])
        wait_until(
            lambda: self.workspace.run_command(*self.commands["qstat"], expected_status=None).returncode == 0
        )

    def describe_job(self, job_id):
        script_path = self.directory / "root/spool/qmaster/job_scripts" / job_id
        return self.run_command("qstat", "-j", job_id) + script_path.read_text()


class HtCondor(BatchCluster):
    """It refuses root's jobs, so it runs in user namespaces in which root is nobody."""

    launcher, submit_command, list_command = "htcondor", "condor_submit", "condor_q"
    hold_options, hold_reason = ("hold = true",), "submitted on hold"
    refused_options, refusal = ("request_disk = 1 +",), "Parse error"

    def __init__(self, workspace):
        package_root = require_packages("htcondor", "scripts/unpack_htcondor.sh")
        super().__init__(workspace)
        for name in ("log", "spool", "execute", "lock", "run"):
            (self.directory / name).mkdir()
        self.hide_directories()
        settings = {
            "RELEASE_DIR": package_root / "usr",
            "LIBEXEC": "$(RELEASE_DIR)/libexec/condor",
            "LOCAL_DIR": self.directory,
            "LOCK": self.directory / "lock",
            "RUN": self.directory / "run",
            "DAEMON_LIST": "MASTER COLLECTOR NEGOTIATOR SCHEDD STARTD",
            "COLLECTOR_HOST": f"127.0.0.1:{reserve_ports()}",
            "SEC_DEFAULT_AUTHENTICATION_METHODS": "FS",
            "DEFAULT_DOMAIN_NAME": "test",
            "MAIL": "/bin/true",
            # The unpacked starter reports none of its abilities.
            "HasFileTransfer": "true",
            "STARTD_ATTRS": "HasFileTransfer",
            "NUM_CPUS": 4,
            "MEMORY": 4096,
            "STARTER_JOB_ENVIRONMENT": f'"{TEST_ID_VARIABLE}={workspace.environment[TEST_ID_VARIABLE]}"',
            "USER_JOB_WRAPPER": self.directory / "job_wrapper",
        }
        addresses = "CONDOR_HOST NETWORK_INTERFACE ALLOW_READ ALLOW_WRITE ALLOW_DAEMON ALLOW_NEGOTIATOR"
        # The pool changes no kernel setting or control group, and sends no report.
        disabled = "BIND_ALL_INTERFACES ENABLE_IPV6 ENABLE_KERNEL_TUNING RUNBENCHMARKS STARTD_DETECT_GPUS"
        # The default intervals delay each job by up to a minute.
        intervals = "NEGOTIATOR_INTERVAL NEGOTIATOR_CYCLE_DELAY NEGOTIATOR_MIN_INTERVAL SCHEDD_INTERVAL"
        for names, value in {
            addresses + " ALLOW_ADMINISTRATOR": "127.0.0.1",
            disabled + " USE_SHARED_PORT": "false",
            intervals + " SCHEDD_MIN_INTERVAL UPDATE_INTERVAL PERIODIC_EXPR_INTERVAL": 1,
            "CONDOR_DEVELOPERS CONDOR_DEVELOPERS_COLLECTOR": "NONE",
            "BASE_CGROUP FILETRANSFER_PLUGINS": "",
            "NO_DNS": "true",
        }.items():
            settings |= dict.fromkeys(names.split(), value)
        text = "".join(f"{name} = {value}\n" for name, value in settings.items())
        path = workspace.write_file(self.directory / "config", text + "use FEATURE : PartitionableSlot\n")
        prefix = ["unshare", "--map-user=nobody", "--map-group=nogroup", "env", f"CONDOR_CONFIG={path}"]
        for name in ("submit", "q", "rm", "release", "vacate_job", "status"):
            self.add_command(f"condor_{name}", *prefix, package_root / f"usr/bin/condor_{name}")
        for name in ("off", "on"):
            self.add_command(f"condor_{name}", *prefix, package_root / f"usr/sbin/condor_{name}")
        self.start_daemon(*prefix, package_root / "usr/sbin/condor_master", "-f")
        wait_until(lambda: "slot1" in self.run_command("condor_status", "-af", "Name", expected_status=None))
        wait_until(self.has_schedd)

    def hide_directories(self, *paths):
        """Later jobs see these directories as empty."""
        script = "".join(f"mount -t tmpfs none {shlex.quote(str(path))} && " for path in paths) + 'exec "$@"'
        prefix = (
            shlex.join(["unshare", "--map-root-user", "--mount", "sh", "-c", script, "sh"]) if paths else ""
        )
        text = f'#!/bin/sh\nPATH=/usr/bin:/bin\nexec {prefix} "$@"\n'
        self.workspace.write_file(self.directory / "job_wrapper", text, 0o755)

    def has_schedd(self):
        return self.workspace.run_command(*self.commands["condor_q"], expected_status=None).returncode == 0

    def list_jobs(self):
        return self.run_command("condor_q", "-af", "ClusterId").split()

    def release_job(self, job_id):
        self.run_command("condor_release", job_id)

    def cancel_job(self, job_id):
        self.run_command("condor_rm", job_id)

    def requeue_job(self, job_id):
        """Evicts it without warning."""
        self.run_command("condor_vacate_job", "-fast", job_id)

    def stop_controller(self):
        self.run_command("condor_off", "-fast", "-daemon", "schedd")
        wait_until(lambda: not self.has_schedd())

    def start_controller(self):
        wait_until(lambda: (self.run_command("condor_on", "-daemon", "schedd"), self.has_schedd())[1])

    def describe_job(self, job_id):
        return self.run_command("condor_q", "-long", job_id)


class StandInCluster(BatchCluster):
    command_names: tuple[str, ...] = ()

    def __init__(self, workspace):
        super().__init__(workspace)
        for name in self.command_names:
            self.add_command(name, sys.executable, "-S", DIRECTORY / "stand_in.py", self.directory, name)
        self.start_daemon(
            sys.executable, DIRECTORY / "stand_in.py", self.directory, "serve", HOME=self.directory
        )

    def list_jobs(self):
        return sorted(path.stem for path in self.directory.glob("*.json"))

    def list_submitted_jobs(self):
        path = self.directory / "history"
        return list(map(json.loads, path.read_text().splitlines())) if path.exists() else []

    def release_job(self, job_id):
        (self.directory / f"{job_id}.held").unlink()

    def cancel_job(self, job_id):
        (self.directory / f"{job_id}.cancelled").touch()

    def requeue_job(self, job_id):
        (self.directory / f"{job_id}.requeued").touch()

    def stop_controller(self):
        (self.directory / "down").touch()

    def start_controller(self):
        (self.directory / "down").unlink()

    def describe_job(self, job_id):
        return (self.directory / f"{job_id}.json").read_text()


class Pbs(StandInCluster):
    launcher, submit_command, list_command = "pbs", "qsub", "qselect"
    command_names = ("qsub", "qselect", "qstat", "qdel", "pbsdsh")
    hold_options, hold_reason = ("-h",), "held"
    refused_options, refusal = ("-q", "missing"), "qsub: Unknown queue"


class Lsf(StandInCluster):
    launcher, submit_command, list_command = "lsf", "bsub", "bjobs"
    command_names = ("bsub", "bjobs", "bkill", "blaunch")
    hold_options, hold_reason = ("-H",), "suspended by the user"
    refused_options, refusal = ("-q", "missing"), "No such queue"
