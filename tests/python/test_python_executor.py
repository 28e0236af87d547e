"""metacomm.Pool as a concurrent.futures.Executor."""

import json
import signal

import pytest
from harness import Job

OPTIMIZER = """
    import random

    def compute_error(parameter):
        with open("executions" if "METACOMM_RANK" in os.environ else os.devnull, "a") as file:
            print(parameter, file=file)
        time.sleep(hash(parameter) % 20 / 1000)
        return parameter, (parameter - 3) ** 2

    generator, best, order = random.Random(1), (math.inf, 0.0), []
    with metacomm.Pool(output="output", workers=4) as pool:
        for _ in range(6):
            pool.submit(compute_error, generator.uniform(-5, 5))
        for future in pool.as_completed():
            parameter, error = future.result()
            best = min(best, (error, parameter))
            order.append(parameter)
            if len(order) == int(sys.argv[1]):
                print(order, flush=True)
                os.kill(os.getpid(), 9)
            if len(order) + 6 <= 120:
                pool.submit(compute_error, generator.gauss(best[1], 0.5))
    print(order)
""".replace("import random", "import math, random")


def read_status(workspace):
    status = Job(workspace, workspace.directory / "output", None).get_status()
    return status["state"], status["unit_count"], status["saved_count"], status["failed_count"]


def test_killed_optimizer_repeats_its_order_and_no_saved_call(workspace, run_script):
    killed_order = json.loads(run_script(OPTIMIZER, 60, expected_status=-9).stdout)
    (workspace.directory / "executions").unlink()
    order = json.loads(run_script(OPTIMIZER, 0).stdout)
    assert len(order) == 120 and order[:60] == killed_order
    assert set(map(float, (workspace.directory / "executions").read_text().split())).isdisjoint(killed_order)
    assert read_status(workspace) == ("complete", 120, 120, 0)
    assert json.loads(run_script(OPTIMIZER, 0).stdout) == order


def test_futures_follow_the_contract_of_an_executor(run_script):
    run_script("""
        import asyncio, concurrent.futures, dataclasses, pytest

        @dataclasses.dataclass
        class Reach:
            length: float

        class DryReachError(Exception):
            pass

        def capture(*arguments, **keywords):
            return arguments, keywords

        def route(reach):
            if reach.length == 0:
                raise DryReachError("no water", 7)
            return Reach(2 * reach.length)

        async def add_on_pool(pool):
            loop = asyncio.get_running_loop()
            return sum(await asyncio.gather(*(loop.run_in_executor(pool, pow, 2, n) for n in range(4))))

        with metacomm.Pool(workers=2) as pool:
            assert isinstance(pool, concurrent.futures.Executor)
            future = pool.submit(capture, 1, self=2, function=None)
            assert future.result() == ((1,), {"self": 2, "function": None})
            assert pool.submit(route, Reach(1.5)).result() == Reach(3.0)
            assert pool.submit(capture, lambda: 5).result()[0][0]() == 5
            assert pool.submit(pow, 2, 100).result() == 2**100
            assert pool.map(pow, range(4), range(9)) == [1, 1, 4, 27]
            assert pool.starmap(pow, [(2, 3), (3, 2)]) == [8, 9]
            assert pool.map(route, [Reach(1), Reach(2)]) == [Reach(2), Reach(4)]
            assert asyncio.run(add_on_pool(pool)) == 15
            error = pool.submit(route, Reach(0)).exception()
            assert type(error) is DryReachError and error.args == ("no water", 7)
            assert "in route" in str(error.__cause__)
            futures, called_back = [pool.submit(abs, -n) for n in range(5)], []
            for future in futures:
                future.add_done_callback(called_back.append)
            results = [future.result() for future in concurrent.futures.as_completed(futures)]
            assert sorted(results) == [*range(5)]
            with pytest.raises(ValueError, match="the limit is"):
                pool.submit(len, bytes(251 << 20))
            last_future = pool.submit(time.sleep, 0.2)
        assert set(called_back) == set(futures) and last_future.result(0) is None
        with pytest.raises(RuntimeError, match="after shutdown"):
            pool.submit(abs, 1)
    """)


def test_cancelled_calls_never_run(workspace, run_script):
    run_script("""
        import concurrent.futures

        def record_call(index):
            open(f"call{index}", "w").close()
            while not os.path.exists("released"):
                time.sleep(0.01)

        pool = metacomm.Pool(output="output", workers=1)
        futures = [pool.submit(record_call, index) for index in range(20)]
        while not os.path.exists("call0"):
            time.sleep(0.01)
        assert futures[0].running() and not futures[0].cancel()
        assert futures[2].cancel() and concurrent.futures.wait([futures[2]]).done
        pool.shutdown(wait=False, cancel_futures=True)
        concurrent.futures.wait(futures[2:])
        open("released", "w").close()
        pool.shutdown()
        assert [future.cancelled() for future in futures] == [index >= 2 for index in range(20)]
        assert len(list(pool.as_completed())) == 20
    """)
    assert sorted(path.name for path in workspace.directory.glob("call*")) == ["call0", "call1"]
    assert read_status(workspace) == ("complete", 2, 2, 0)


def test_repeated_calls_match_in_any_order_and_a_retry_discards_no_other(workspace, run_script):
    script = """
        import concurrent.futures, json

        def stamp(item):
            return time.time_ns()

        with metacomm.Pool(output="output", workers=2) as pool:
            if sys.argv[1] == "threads":
                with concurrent.futures.ThreadPoolExecutor(4) as threads:
                    stamps = threads.map(lambda item: pool.map(stamp, [item])[0], sys.argv[2:])
                    print(json.dumps(list(stamps)))
            else:
                print(json.dumps([pool.submit(stamp, item).result() for item in sys.argv[2:]]))
    """
    first, second, third = json.loads(run_script(script, "submit", "a", "b", "a").stdout)
    assert first != third
    workspace.run_metacomm("retry", "output", "--units", 1)
    stamps = json.loads(run_script(script, "submit", "c", "a", "a", "b", "a").stdout)
    assert stamps[1:3] == [first, third] and min(stamps[0], *stamps[3:]) > third
    stamps = json.loads(run_script(script, "threads", *"defgh").stdout)
    assert json.loads(run_script(script, "threads", *"hgfed").stdout) == stamps[::-1]


def test_threads_do_not_wait_for_each_other(run_script):
    run_script("""
        import concurrent.futures

        def meet_others(index):
            open(f"call{index}", "w").close()
            while not all(os.path.exists(f"call{other}") for other in range(3)):
                time.sleep(0.01)
            return index

        with metacomm.Pool(workers=3) as pool, concurrent.futures.ThreadPoolExecutor(3) as threads:
            results = threads.map(lambda index: pool.map(meet_others, [index]), range(3))
            assert list(results) == [[0], [1], [2]]
    """)


def test_submitted_call_sees_the_current_variables(workspace, run_script):
    workspace.write_file("settings.py", "scale = 1\n")
    run_script("""
        import settings

        offsets, factor = numpy.zeros(2), 1

        class Model:
            bias = 0

        def simulate():
            return float(offsets.sum() + factor * settings.scale + Model.bias)

        with metacomm.Pool(workers=1) as pool:
            for change in ("", "offsets[1] = 5", "factor = 2", "settings.scale = 10", "Model.bias = 100", ""):
                exec(change)
                assert pool.submit(simulate).result() == simulate(), change
    """)


@pytest.mark.parametrize("start_method", ["fork", "spawn", "forkserver"])
def test_function_may_use_its_own_process_pool(run_script, start_method):
    run_script(
        """
        import multiprocessing

        def compute_square(value):
            return value * value

        def sum_squares(count, start_method):
            with multiprocessing.get_context(start_method).Pool(2) as processes:
                return sum(processes.map(compute_square, range(count)))

        if __name__ == "__main__":
            with metacomm.Pool(workers=1) as pool:
                assert pool.submit(sum_squares, 4, sys.argv[1]).result() == 14
        """,
        start_method,
    )


@pytest.mark.parametrize(
    "call",
    [
        "pool.map(compute, rows)",
        "pool.map(compute, map(numpy.array, rows), 'a' * len(rows))",
        "metacomm.map(lambda index, size: compute((index, size)), dict(zip(['index', 'size'], zip(*rows))), "
        "output='table', workers=6)",
    ],
)
@pytest.mark.exclusive
def test_long_call_starts_before_its_turn(workspace, run_script, call):
    run_script(f"""
        import numpy

        def compute(row, label=""):
            with open("starts", "a") as file:
                print(int(row[0]), file=file)
            time.sleep(0.04 * row[1])
            return 0

        rows = [[float(index), 40.0 if index == 110 else 1.0 + index * 7 % 10] for index in range(120)]
        with metacomm.Pool(output="output", workers=6) as pool:
            {call}
    """)
    assert (workspace.directory / "starts").read_text().split().index("110") < 95


def test_interrupt_stops_the_job_with_many_submitted_calls(workspace, run_script):
    script = """
        with metacomm.Pool(output="output", workers=1) as pool:
            pool.submit(abs, 1).result()
            futures = [pool.submit(time.sleep, 600) for _ in range(10000)]
            raise KeyboardInterrupt
    """
    run_script(script, expected_status=-signal.SIGINT)
    assert read_status(workspace)[0] == "interrupted"
