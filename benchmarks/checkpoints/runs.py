"""Runs one job on this machine, under worker kills or in allocations that expire."""

import contextlib
import json
import random
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import psutil

KILL_DELAY_SECONDS = 2  # From the SIGTERM at the end of an allocation to SIGKILL.
TIMEOUT_SECONDS = 900


@dataclass
class Run:
    metacomm: Path
    directory: Path
    options: Sequence[str]
    program: Sequence[str]
    checkpoint_seconds: float

    def run_metacomm(self, *arguments: str) -> str:
        return subprocess.check_output([self.metacomm, *arguments], cwd=self.directory, text=True)

    def read_status(self) -> dict[str, Any]:
        status: dict[str, Any] = json.loads(self.run_metacomm("status", "output", "--json"))
        return status

    def start_job(self, worker_count: int) -> subprocess.Popen[bytes]:
        # The results of the stepped model have the time of their attempt.
        configuration = f'checkpoint_interval = "{self.checkpoint_seconds}s"\nresult_tolerance = inf\n'
        configuration += f'[[site]]\nname = "local"\nworkers = {worker_count}\n'
        (self.directory / "sites.toml").write_text(configuration)
        command = ["run", "--quiet", "--config", "sites.toml", "--output", "output", *self.options]
        job = subprocess.Popen(
            [self.metacomm, *command, "--", *self.program], cwd=self.directory, stdout=subprocess.DEVNULL
        )
        while not (self.directory / "output/master_status.json").exists() and job.poll() is None:
            time.sleep(0.02)
        return job

    def finish_job(self, job: subprocess.Popen[bytes], start_time: float) -> float:
        """Returns the time until the last result was saved."""
        try:
            if job.wait(TIMEOUT_SECONDS) != 0:
                raise RuntimeError(f"metacomm run exited with status {job.returncode}")
        finally:
            job.terminate()
        return float(self.read_status()["last_saved_at"]) - start_time

    def run_with_kills(self, worker_count: int, kill_count: int, gap_seconds: float, seed: int) -> float:
        generator = random.Random(seed)
        start_time = time.time()
        job = self.start_job(worker_count)
        for _ in range(kill_count):
            time.sleep(generator.uniform(0.5, 1.5) * gap_seconds)
            if workers := [entry for entry in self.read_status()["processes"] if entry["role"] == "worker"]:
                with contextlib.suppress(psutil.NoSuchProcess):
                    psutil.Process(generator.choice(workers)["pid"]).kill()
        return self.finish_job(job, start_time)

    def run_in_allocations(self, host_count: int, worker_count: int, limit_seconds: float) -> float:
        """Each host's allocation is renewed as soon as its command has exited or its time is up."""
        job = self.start_job(0)
        table_program = self.directory / "output/table_program"
        program = table_program.read_text().split() if table_program.exists() else self.program
        command = [str(self.metacomm), "worker", "--job", "output", "--count", str(worker_count)]
        command += ["--time-limit", f"{limit_seconds}s", "--", *program]
        arguments = (command, self.directory, limit_seconds, lambda: job.poll() is None)
        start_time = time.time()
        threads = [threading.Thread(target=renew_allocations, args=arguments) for _ in range(host_count)]
        for thread in threads:
            thread.start()
        try:
            return self.finish_job(job, start_time)
        finally:
            for thread in threads:
                thread.join()


def signal_tree(process: subprocess.Popen[bytes], signal_number: int) -> None:
    with contextlib.suppress(psutil.NoSuchProcess):
        root = psutil.Process(process.pid)
        for target in [root, *root.children(recursive=True)] if process.poll() is None else []:
            with contextlib.suppress(psutil.NoSuchProcess):
                target.send_signal(signal_number)


def renew_allocations(
    command: list[str], directory: Path, limit_seconds: float, is_needed: Callable[[], bool]
) -> None:
    while is_needed():
        process = subprocess.Popen(
            command, cwd=directory, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
        )
        try:
            process.wait(limit_seconds)
        except subprocess.TimeoutExpired:
            signal_tree(process, signal.SIGTERM)
            threading.Timer(KILL_DELAY_SECONDS, signal_tree, [process, signal.SIGKILL]).start()
