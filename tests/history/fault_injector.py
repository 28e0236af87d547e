"""Applies seeded random faults, several at a time, to the processes and links of one job."""

import contextlib
import heapq
import itertools
import os
import shutil
import signal
import struct
import time
from pathlib import Path

import psutil
from harness import TEST_ID_VARIABLE, wait_until, wait_until_stopped

from history.record import record_event

SIGNALS = {"kill": signal.SIGKILL, "drain": signal.SIGTERM, "pause": signal.SIGSTOP}
MEAN_GAP_SECONDS = 0.35
BLOCK_SIZE = 4096


def get_log_size(directory):
    return sum(path.stat().st_size for path in directory.glob("*.log"))


def read_commit_position(directory):
    with contextlib.suppress(OSError, struct.error):
        return struct.unpack_from(">Q", (directory / "commit").read_bytes(), 20)[0]
    return 0


class FaultInjector:
    """A fault is an (action, role) pair. Each one is recorded as an event with its `time` and `end_time`."""

    def __init__(self, workspace, start_job, site_names, generator, max_duration):
        self.workspace = workspace
        self.start_job = start_job
        self.site_names = site_names
        self.generator = generator
        self.max_duration = max_duration
        self.job = start_job()
        self._pending = []
        self._serial_numbers = itertools.count()
        self._paused_pids = set()
        self._snapshots = {}
        self._has_log_recovered = lambda: True

    def record_event(self, kind, **members):
        record_event(self.workspace.directory / "history", kind, **members)

    def inject_faults(self, weights, duration):
        """Draws faults by their weights until `duration` has passed or the job has ended, then undoes all."""
        deadline = time.monotonic() + duration
        while time.monotonic() < deadline and self.job.process.poll() is None:
            self.apply_fault(*self.generator.choices(list(weights), list(weights.values()))[0])
            self._run_pending_until(time.monotonic() + self.generator.expovariate(1 / MEAN_GAP_SECONDS))
        while self._pending:
            heapq.heappop(self._pending)[2]()

    def apply_fault(self, action, role):
        # Each fault has its own generator, so that timing does not change the later draws.
        choice = type(self.generator)(self.generator.random())
        fault = {"action": action, "role": role, "site": None, "time": time.monotonic()}
        duration = self.max_duration * choice.random() ** 2
        with contextlib.suppress(psutil.NoSuchProcess):
            if callable(action):
                action()
            elif role == "link":
                self._disturb_link(fault | {"site": choice.choice(self.site_names)}, duration, choice)
            elif role == "job":
                self._restart_job(fault)
            else:
                self._disturb_processes(fault, duration, choice)

    def _record_fault(self, fault):
        self.record_event("fault", end_time=time.monotonic(), **fault)

    def _schedule(self, delay, function):
        heapq.heappush(self._pending, (time.monotonic() + delay, next(self._serial_numbers), function))

    def _run_pending_until(self, end_time):
        while self._pending and self._pending[0][0] < end_time:
            due_time, _, function = heapq.heappop(self._pending)
            time.sleep(max(0, due_time - time.monotonic()))
            function()
        time.sleep(max(0, end_time - time.monotonic()))

    def _disturb_link(self, fault, duration, choice):
        def run_testbed(command, *options):
            # The emulator is absent while the job starts or ends.
            arguments = ["testbed", command, self.job.output_directory, fault["site"], *options]
            self.workspace.run_metacomm(*arguments, expected_status=None)

        def undo(command, *options):
            run_testbed(command, *options)
            self._record_fault(fault)

        peer = choice.choice([name for name in self.site_names if name != fault["site"]])
        direction = choice.choice(["inbound", "outbound"])
        options = choice.choice([[], [], ["--peer", peer], ["--direction", direction]])
        if fault["action"] == "reset":
            undo("reset")
        elif fault["action"] == "delay":
            run_testbed("shape", "--delay", "400ms", "--bandwidth", "2Mbit/s")
            self._schedule(duration, lambda: undo("shape"))
        else:
            run_testbed("cut", *options)
            for index in range(1, 7 if fault["action"] == "flap" else 0):
                command = "heal" if index % 2 else "cut"
                self._schedule(duration * index / 7, lambda command=command: run_testbed(command, *options))
            self._schedule(duration, lambda: undo("heal", *options))

    def _restart_job(self, fault):
        """Kills the launcher, interrupts it, or kills every process. Then runs the same command again."""
        if fault["action"] == "kill_all":
            self.workspace.kill_live_processes()
        else:
            self.job.process.send_signal(signal.SIGTERM if fault["action"] == "interrupt" else signal.SIGKILL)
        self.job.process.wait(120)
        self.job = self.start_job()
        wait_until(lambda: self.job.process.poll() is not None or self.job.find_processes("master"))
        self._record_fault(fault)

    def _find_targets(self, role):
        """Returns (status entry, process) pairs. A pid that another job has reused is left out."""
        status = self.job.get_status() or {}
        entries = [entry for entry in status.get("processes", []) if role in (entry["role"], "site")]
        if role == "agent":
            entries = [entry | {"role": role} for entry in status.get("agents", []) if entry["site"]]
        if role == "supervisor" and status.get("supervisor"):
            entries = [status["supervisor"] | {"role": role}]
        targets = []
        for entry in entries:
            with contextlib.suppress(psutil.Error, OSError):
                process = psutil.Process(entry["pid"])
                if process.environ().get(TEST_ID_VARIABLE) == self.workspace.environment[TEST_ID_VARIABLE]:
                    targets.append((entry, process))
        return targets

    def _disturb_processes(self, fault, duration, choice):
        """The role `site` selects all of a site but the master. A suffix `s` selects a site's whole role."""
        role = fault["role"]
        targets = self._find_targets(role.removesuffix("s"))
        if role == "site" or role.endswith("s"):
            site = choice.choice(self.site_names)
            targets = [pair for pair in targets if pair[0]["site"] == site and pair[0]["role"] != "master"]
        elif targets:
            targets = [choice.choice(targets)]
        for entry, process in targets:
            target_fault = fault | {key: entry.get(key) for key in ("role", "site", "pid", "rank", "index")}
            if fault["action"] not in SIGNALS:
                self._replace_disk(target_fault, process, Path(entry["data_directory"]))
            elif fault["action"] != "pause":
                process.send_signal(SIGNALS[fault["action"]])
                self._record_fault(target_fault)
            elif process.pid not in self._paused_pids:
                process.suspend()
                self._paused_pids.add(process.pid)
                self._schedule(duration, lambda pair=(target_fault, process): self._resume_process(*pair))

    def _resume_process(self, fault, process):
        with contextlib.suppress(psutil.NoSuchProcess):
            process.resume()
        self._paused_pids.remove(process.pid)
        self._record_fault(fault)

    def _replace_disk(self, fault, process, directory):
        """Restarts the process with an empty disk or a snapshot. Without one, `old_disk` only takes it."""
        is_log = fault["role"] != "gateway"
        # The log tolerates the loss of one disk at a time.
        if process.pid in self._paused_pids or (is_log and not self._has_log_recovered()):
            return
        process.suspend()
        wait_until_stopped(process.pid)
        if fault["action"] == "damaged_disk":
            self._damage_log(directory)
            self._record_fault(fault)
            process.kill()
            return
        spare_directory = self.workspace.directory / f"disk-{next(self._serial_numbers)}"
        if fault["action"] == "old_disk" and directory not in self._snapshots:
            # A copy fails if another thread of the process was still renaming a file.
            with contextlib.suppress(OSError):
                self._snapshots[directory] = shutil.copytree(directory, spare_directory)
            process.resume()
            self._record_fault(fault | {"action": "pause"})
            return
        if is_log:
            output_directory = self.job.output_directory
            logs = [output_directory / "log", *output_directory.glob("replicas/*")]
            log_size = max(map(get_log_size, logs))
            self._has_log_recovered = lambda: read_commit_position(directory) >= log_size
        with contextlib.suppress(FileNotFoundError):
            directory.rename(spare_directory)
        if fault["action"] == "old_disk":
            self._snapshots.pop(directory).rename(directory)
        self._record_fault(fault)
        process.kill()
        shutil.rmtree(spare_directory, ignore_errors=True)

    def _damage_log(self, directory):
        """Zeroes a block in the middle of the saved records."""
        path, offset = directory / "0000000000000000.log", read_commit_position(directory) // 2
        if offset < BLOCK_SIZE:
            return

        def read_block():
            with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
                return os.pread(file.fileno(), BLOCK_SIZE, offset)
            return None

        block, commit_position = read_block(), read_commit_position(directory)
        with path.open("r+b") as file:
            os.pwrite(file.fileno(), bytes(BLOCK_SIZE), offset)
        self._has_log_recovered = lambda: (
            read_block() == block and read_commit_position(directory) > commit_position
        )
