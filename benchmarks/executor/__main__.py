"""Measures metacomm.Pool as an executor, and Dask beside it. Each run prints one line of JSON.

Run it with a Python that has the wheel, and Dask and Optuna for their scenarios.
"""

import argparse
import concurrent.futures
import contextlib
import json
import math
import os
import random
import signal
import statistics
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import metacomm


def increment_value(value: int) -> int:
    return value + 1


def sleep_for(seconds: float) -> tuple[float, float]:
    start_time = time.time()
    time.sleep(seconds)
    return start_time, time.time()


@contextlib.contextmanager
def open_executor(options: argparse.Namespace) -> Iterator[Any]:
    """Yields once every worker has started."""
    executor: Any
    with contextlib.ExitStack() as stack:
        if options.system == "dask":
            import distributed

            process_count = min(options.workers, 4)
            cluster = distributed.LocalCluster(
                n_workers=process_count,
                threads_per_worker=options.workers // process_count,
                host="127.0.0.1",
                dashboard_address=None,
            )
            executor = stack.enter_context(distributed.Client(stack.enter_context(cluster))).get_executor(
                pure=False
            )
        else:
            workers = None if options.config else options.workers
            output = stack.enter_context(tempfile.TemporaryDirectory(dir=options.directory))
            executor = stack.enter_context(
                metacomm.Pool(output=output, config=options.config, workers=workers)
            )
        function = sleep_for if options.scenario in ("optimizer", "optuna") else increment_value
        executor.submit(function, 0).result()
        while options.system != "dask" and len(list_connected_workers(executor)) < options.workers:
            time.sleep(0.5)
        concurrent.futures.wait([executor.submit(function, 1) for _ in range(options.workers)])
        yield executor


def read_status(pool: metacomm.Pool) -> Any:
    return json.loads(subprocess.check_output(["metacomm", "status", "--json", pool.output_directory]))


def list_connected_workers(pool: metacomm.Pool) -> list[int]:
    """Returns their process ids."""
    status = read_status(pool)
    connected_count = sum(site["worker_count"] for site in status["sites"])
    return [process["pid"] for process in status["processes"] if process["role"] == "worker"][
        :connected_count
    ]


def measure_latency(executor: Any, options: argparse.Namespace) -> dict[str, float]:
    durations = []
    for index in range(options.count or 500):
        start_time = time.perf_counter()
        assert executor.submit(increment_value, index).result() == index + 1
        durations.append(1000 * (time.perf_counter() - start_time))
    return {"median_ms": statistics.median(durations), "p99_ms": statistics.quantiles(durations, n=100)[-1]}


def measure_rate(executor: Any, options: argparse.Namespace) -> dict[str, float]:
    count, start_time = options.count or 20000, time.perf_counter()
    futures = [executor.submit(increment_value, index) for index in range(count)]
    assert all(future.result() == index + 1 for index, future in enumerate(futures))
    figures = {"calls_per_second": count / (time.perf_counter() - start_time)}
    if options.system != "dask":
        master_id = next(
            item["pid"] for item in read_status(executor)["processes"] if item["role"] == "master"
        )
        figures["master_peak_mb"] = (
            int(Path(f"/proc/{master_id}/status").read_text().split("VmHWM:")[1].split()[0]) / 1000
        )
        figures["log_mb"] = (
            sum(path.stat().st_size for path in executor.output_directory.glob("log/*.log")) / 1e6
        )
    return figures


def kill_workers(pool: metacomm.Pool, interval: float, has_ended: threading.Event) -> None:
    while not has_ended.wait(interval):
        with contextlib.suppress(ProcessLookupError):
            os.kill(random.choice(list_connected_workers(pool)), signal.SIGKILL)


def measure_optimizer(executor: Any, options: argparse.Namespace) -> dict[str, float]:
    """Each result starts one call. Reports the workers' time in saved calls, until the last submission."""
    generator, count = random.Random(options.seed), options.count or 20 * options.workers
    durations = [generator.lognormvariate(math.log(options.seconds), 1) for _ in range(count)]
    has_ended, intervals, submission_times = threading.Event(), [], []
    if options.kill_interval:
        threading.Thread(target=kill_workers, args=(executor, options.kill_interval, has_ended)).start()
    all_ended = threading.Semaphore(0)

    def submit_next(future: Any = None) -> None:
        if future:
            intervals.append(future.result())
            all_ended.release()
        try:
            seconds = durations.pop()
        except IndexError:
            return has_ended.set()
        submission_times.append(time.time())
        executor.submit(sleep_for, seconds).add_done_callback(submit_next)

    for _ in range(options.concurrent or options.workers):
        submit_next()
    for _ in range(count):
        all_ended.acquire()
    begin_time, end_time = submission_times[0], submission_times[-1]
    busy_seconds = sum(min(end, end_time) - start for start, end in intervals if start < end_time)
    return {"busy_share": busy_seconds / options.workers / (end_time - begin_time)}


def measure_optuna(executor: Any, options: argparse.Namespace) -> dict[str, float]:
    import optuna

    optuna.logging.set_verbosity(optuna.logging.WARNING)
    generator = random.Random(options.seed)
    durations = [generator.lognormvariate(math.log(options.seconds), 0.5) for _ in range(options.count or 96)]

    def compute_objective(trial: Any) -> float:
        executor.submit(sleep_for, durations[trial.number]).result()
        return trial.suggest_float("x", -1, 1) ** 2

    start_time = time.perf_counter()
    optuna.create_study().optimize(compute_objective, n_trials=len(durations), n_jobs=options.workers)
    return {"seconds": time.perf_counter() - start_time}


SCENARIOS: dict[str, tuple[Callable[[Any, argparse.Namespace], dict[str, float]], int]] = {
    "latency": (measure_latency, 1),
    "rate": (measure_rate, 4),
    "optimizer": (measure_optimizer, 64),
    "optuna": (measure_optuna, 16),
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", choices=SCENARIOS)
    parser.add_argument("--system", choices=["metacomm", "dask"], default="metacomm")
    parser.add_argument("--config", help="sites on this host; --workers must be their total")
    parser.add_argument("--workers", type=int)
    parser.add_argument("--count", type=int, help="of calls")
    parser.add_argument(
        "--concurrent", type=int, help="calls that the optimizer keeps submitted; default: --workers"
    )
    parser.add_argument("--seconds", type=float, default=0.5, help="median duration of a sleeping call")
    parser.add_argument(
        "--kill-interval", type=float, help="seconds between the optimizer's kills of a worker"
    )
    parser.add_argument("--directory", help="for the log; default: the temporary directory")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    measure, default_worker_count = SCENARIOS[options.scenario]
    options.workers = options.workers or default_worker_count
    with open_executor(options) as executor:
        figures = {name: round(value, 3) for name, value in measure(executor, options).items()}
    print(
        json.dumps(
            {"scenario": options.scenario, "system": options.system, **figures, "load": os.getloadavg()[0]}
        )
    )


if __name__ == "__main__":
    main()
