"""metacomm.map, through scripts and interactive sessions as users write them."""

import signal
import subprocess

import pytest
from harness import Job, wait_until
from python_scripts import install_wheel, write_script

BLOCKING_MODEL = """
    import helper

    SCALE = 1

    def simulate(index):
        with open("executions" if "METACOMM_RANK" in os.environ else os.devnull, "a") as file:
            print(index, file=file)
        while index >= 10 and not os.path.exists("release"):
            time.sleep(0.01)
        return helper.compute(index) * SCALE

    if __name__ == "__main__":
        SCALE = int(sys.argv[1])
        results = metacomm.map(
            simulate, {"index": range(30)}, output="output", workers=2, accept_changes=len(sys.argv) > 2
        )
        print(results["value"][:].tolist())
"""


def start_blocked_run(workspace, python):
    """Returns the Job of a script whose units from 10 on wait for the file `release`."""
    workspace.write_file("helper.py", "def compute(index):\n    return index + 1\n")
    process = workspace.start_command(python, write_script(workspace, BLOCKING_MODEL), 3)
    job = Job(workspace, workspace.directory / "output", process)
    job.wait_for_saved_count(1)
    return job


def test_values_cross_unlike_sites_unchanged(workspace, run_script):
    workspace.write_three_site_configuration(1)
    run_script("""
        import pandas

        def simulate(index, scale, name, weights, rain, terrain):
            assert type(index) is int and type(scale) is float and not terrain.flags.writeable
            time.sleep(0.02)
            return {
                "depth": (terrain * scale).astype(">f4").T,
                "total": int(rain.sum()) + 2**60,
                "label": name + "\\0é",
                "nested": {"is_wet": index % 2 == 0, "weight": weights[1]},
                "small": numpy.int8(-index),
            }

        terrain = numpy.arange(6.0).reshape(2, 3)
        rows = [
            {
                "index": index,
                "scale": index / 7,
                "name": f"=m{index}",
                "weights": numpy.array([1, index / 3], "f4"),
                "rain": numpy.arange(index + 1),
            }
            for index in range(120)
        ]
        for output, table in {"rows": rows, "frame": pandas.DataFrame(rows)}.items():
            shared = {"terrain": terrain}
            results = metacomm.map(simulate, table, output=output, config="job.toml", shared=shared)
            assert list(results) == ["depth", "label", "nested.is_wet", "nested.weight", "small", "total"]
            assert results["depth"].dtype == "f4" and results["small"].dtype == "i1"
            terrain.flags.writeable = False
            for unit_id, row in enumerate(rows):
                expected = simulate(**row, terrain=terrain) if unit_id % 10 == 0 else None
                if expected:
                    expected |= {f"nested.{name}": value for name, value in expected.pop("nested").items()}
                    numpy.testing.assert_equal({name: results[name][unit_id] for name in results}, expected)
    """)
    job = Job(workspace, workspace.directory / "rows", None)
    job.verify_results()
    rows = job.export_rows("--provenance", "--where", "scale>=1")
    assert [row["index"] for row in rows] == [str(index) for index in range(7, 120)]
    assert all(float(row["scale"]) == int(row["index"]) / 7 for row in rows)
    assert rows[0]["total"] == str(2**60 + 28)
    assert "legacy" in {row["site"] for row in rows}


def test_exceptions_and_crashes_fail_only_their_units(run_script):
    run_script("""
        import ctypes

        def simulate(index):
            if index == 0:
                raise ValueError("negative depth")
            if index == 5:
                ctypes.string_at(0)
            return None if index == 9 else index / 2

        try:
            metacomm.map(simulate, {"index": range(40)}, output="output", workers=4)
        except metacomm.UnitsFailedError as error:
            failures, results = error.failures, error.results
        assert sorted(failures) == [0, 5, 9], failures
        assert failures[0].startswith("ValueError: negative depth\\nTraceback")
        assert "in simulate" in failures[0]
        assert "SEGV" in failures[5] or "egmentation" in failures[5], failures[5]
        assert "NoneType" in failures[9], failures
        assert results.failures == failures and results["value"][39] == 19.5
        assert numpy.isnan(results["value"][:]).nonzero()[0].tolist() == [0, 5, 9]
    """)


def test_unit_timeout_fails_only_the_unit_that_hangs(run_script):
    run_script("""
        def simulate(index):
            time.sleep(1000 if index == 7 else 0)
            return index

        try:
            metacomm.map(simulate, {"index": range(20)}, output="output", workers=4, unit_timeout=3)
        except metacomm.UnitsFailedError as error:
            failures = error.failures
        assert list(failures) == [7] and "unit_timeout" in failures[7], failures
    """)


def test_first_saved_result_fixes_the_result_type(workspace, run_script):
    run_script("""
        def simulate(index):
            # Unit 1 is saved before unit 0, which returns a text.
            while index != 1 and not os.path.exists("release"):
                time.sleep(0.02)
            return [1 / index if index else "0", 2.5, True, "4", 5.0][index % 5]

        def release_unit():
            # A unit that read the log would depend on a file that changes.
            while True:
                with contextlib.suppress(metacomm.Error, OSError):
                    if metacomm.open("output").saved_count >= 1:
                        return open("release", "w").close()
                time.sleep(0.02)

        import contextlib, threading

        threading.Thread(target=release_unit, daemon=True).start()
        try:
            metacomm.map(simulate, {"index": range(20)}, output="output", workers=4)
        except metacomm.UnitsFailedError as error:
            failures, results = error.failures, error.results
        assert sorted(failures) == [0, 2, 3, 7, 8, 12, 13, 17, 18], failures
        assert "_Bool" in failures[2] and "double" in failures[2], failures
        assert results["value"].dtype == "f8" and results["value"][1] == 2.5
    """)
    assert Job(workspace, workspace.directory / "output", None).get_status()["failed_count"] == 9


def test_declared_type_units_and_precision(run_script):
    run_script("""
        def simulate(index):
            return {"flow": numpy.full(index, 0.12345, "f4"), "peak": 1.23456 if index < 5 else True}

        try:
            metacomm.map(
                simulate, {"index": range(6)}, output="output", workers=2, units={"flow": "m3 s-1"},
                result_type={"flow": ("f4", None), "peak": float}, precision={"flow": 0.01, "peak": 0.5},
            )
        except metacomm.UnitsFailedError as error:
            failures, results = error.failures, error.results
        assert list(failures) == [5] and "peak: bool" in failures[5], failures
        assert results["flow"][3].tolist() == [numpy.float32(0.12)] * 3 and results["flow"][0].size == 0
        assert results["peak"][0] == 1.0 and results["flow"].units == "m3 s-1"
    """)


def test_interrupt_stops_the_job_and_the_script_resumes_it(workspace, python):
    job = start_blocked_run(workspace, python)
    job.process.send_signal(signal.SIGINT)
    job.wait_for_exit(-signal.SIGINT)
    wait_until(lambda: not workspace.find_live_processes(), description="the end of the job")
    saved_ids = [row["unit_id"] for row in job.export_rows()]
    workspace.write_file("release", "")
    assert workspace.run_command(python, "model.py", 3).stdout == f"{[3 * index for index in range(1, 31)]}\n"
    executions = (workspace.directory / "executions").read_text().split()
    assert saved_ids and all(executions.count(unit_id) == 1 for unit_id in saved_ids)


def test_interrupt_after_any_step_of_a_poll_lets_the_job_stop(run_script):
    run_script("""
        import contextlib, pathlib, subprocess, tempfile

        def interrupt_step(frame, event, argument):
            if event == "c_return" and next(steps) == interrupted_step:
                raise KeyboardInterrupt

        for interrupted_step in range(5):
            job, steps = metacomm._job.LaunchedJob(pathlib.Path("output"), []), iter(range(100))
            job.process, job.messages = subprocess.Popen(["true"]), tempfile.TemporaryFile()
            with contextlib.suppress(KeyboardInterrupt):
                sys.setprofile(interrupt_step)
                job.is_running()
                sys.setprofile(None)
            job.stop()
    """)


def test_job_outlives_its_script_and_keeps_its_version(workspace, python):
    job = start_blocked_run(workspace, python)
    workspace.write_file("helper.py", "def compute(index):\n    return -1000\n")
    for index in range(2):
        job.kill_process("worker", index)
    job.kill_process("master")
    job.process.kill()
    workspace.write_file("release", "")
    wait_until(lambda: job.get_status()["state"] == "complete", description="the end of the detached job")
    assert [int(row["value"]) for row in job.export_rows()] == [3 * index for index in range(1, 31)]


def test_added_rows_run_if_a_takeover_restores_the_shorter_table(run_script):
    completed = run_script("""
        from pathlib import Path
        from metacomm._job import LaunchedJob

        def double(x):
            return 2 * x

        def restore_call_and_start(job):
            LaunchedJob.start = start
            Path("old.call").replace(path)
            start(job)

        metacomm.map(double, {"x": range(2)}, output="output", workers=1)
        path = Path("output/calls/0000000000000000.call")
        Path("old.call").write_bytes(path.read_bytes())
        start, LaunchedJob.start = LaunchedJob.start, restore_call_and_start
        print(metacomm.map(double, {"x": range(4)}, output="output", workers=1)["value"][:].tolist())
        """)
    assert completed.stdout == "[0, 2, 4, 6]\n"


def test_changed_code_is_refused_or_becomes_a_revision(workspace, python):
    job = start_blocked_run(workspace, python)
    job.process.send_signal(signal.SIGINT)
    job.process.wait()
    workspace.write_file("release", "")
    workspace.write_file("helper.py", "def compute(index):\n    return (index + 1) * 10\n")
    refusal = workspace.run_command(python, "model.py", 4, expected_status=1).stderr
    assert "RefusedError" in refusal and "global SCALE, module helper" in refusal
    workspace.run_command(python, "model.py", 4, "accept")
    rows = job.export_rows("--provenance")
    assert {row["revision"] for row in rows} == {"1", "2"}
    assert all(
        int(row["value"]) == (int(row["index"]) + 1) * {"1": 3, "2": 40}[row["revision"]] for row in rows
    )


def test_only_what_determines_the_results_must_stay_the_same(run_script):
    script = """
        import dataclasses, functools

        @dataclasses.dataclass
        class Reach:
            length: float

        @functools.lru_cache
        def get_length(name):
            return Reach(len(name) if name in {"a", "bb", "ccc", "dddd"} else 0.5).length

        def simulate(name):
            return float(get_length(name))

        print(metacomm.map(simulate, {"name": sys.argv[1:]}, output="output", workers=1)["value"][:].tolist())
    """
    assert run_script(script, "bb", "x").stdout == "[2.0, 0.5]\n"
    assert (
        run_script("\n\n        # Moved, and with other hashes of str.\n" + script, "bb", "x").stdout
        == "[2.0, 0.5]\n"
    )
    assert "another input at index 1" in run_script(script, "bb", "y", expected_status=1).stderr
    assert (
        "global Reach"
        in run_script(script.replace("float\n", "float = 0\n"), "bb", "x", expected_status=1).stderr
    )


def test_global_that_cannot_be_pickled_is_taken_from_the_script(run_script):
    script = """
        import ctypes

        library = ctypes.CDLL("libm.so.6")
        library.cbrt.restype, library.cbrt.argtypes = ctypes.c_double, [ctypes.c_double]

        def compute(volume):
            return library.cbrt(volume)

        if __name__ == "__main__":
            print(metacomm.map(compute, {"volume": [8.0]}, output="output", workers=1)["value"][0])
    """
    assert run_script(script).stdout == "2.0\n"
    changed_in_guard = script.replace(
        "            print(", "            library.cbrt.restype = int\n            print("
    )
    assert "global variable 'library'" in run_script(changed_in_guard, expected_status=1).stderr


@pytest.mark.parametrize(
    ("table", "expected_message"),
    [
        ('{"a": [1, 2], "b": [1]}', "different lengths"),
        ('{"a": [1, "x"]}', "column 'a': it has values of the types int64 and str"),
        ('{"a": [2**53 + 1, 0.5]}', "no exact float value"),
        ('{"a": [2**64]}', "outside the range of int64"),
        ('{"a": numpy.ma.array([1.0, 2.0], mask=[0, 1])}', "would lose its mask"),
        ('{"a": numpy.array([1], "f2")}', "float16"),
        ('__import__("pandas").DataFrame({"a": [1, None]}, dtype="Int64")', "missing values"),
        ('{"a": "text"}', "expected a sequence"),
        ('[{"a": 1}, {"b": 1}]', "row 1 has the columns"),
        ("[]", "no rows"),
        (
            '{name: __import__("pandas").Series([1, 2], list(name)) for name in ("ab", "ba")}',
            "different labels",
        ),
    ],
)
def test_table_that_would_change_is_refused(run_script, table, expected_message):
    completed = run_script(f'metacomm.map(print, {table}, output="output")', expected_status=1)
    assert expected_message in completed.stderr


def test_workers_do_not_inherit_the_binding_of_the_script(run_script):
    run_script(
        """
        import ctypes

        processor_count = len(os.sched_getaffinity(0))
        ctypes.CDLL("libgomp.so.1")
        assert len(os.sched_getaffinity(0)) == 1
        results = metacomm.map(lambda x: len(os.sched_getaffinity(0)), {"x": [1]}, output="output", workers=1)
        assert results["value"][0] == processor_count
        """,
        environment={"OMP_PROC_BIND": "true"},
    )


def test_script_runs_under_metacomm_run(workspace, python):
    write_script(
        workspace,
        """
        def simulate(index):
            return {"square": index * index * int(sys.argv[1])}

        if __name__ == "__main__":
            print("sum", metacomm.map(simulate, {"index": range(100)})["square"][:].sum())
        """,
    )
    configuration = workspace.write_three_site_configuration(1)
    for _ in range(2):
        assert (
            "sum 656700"
            in workspace.run_job(python, "model.py", 2, configuration=configuration).read_output()
        )
    workspace.run_job(python, "model.py", 3, configuration=configuration, expected_status=2)


def test_second_call_under_metacomm_run_is_refused(workspace, python):
    write_script(workspace, "for x in (1, 2):\n    metacomm.map(lambda x: x, {'x': [x]})\n")
    job = workspace.run_job(python, "model.py", options=["--workers", 1], expected_status=1)
    assert "a script has one call of metacomm.map" in job.read_output()


def test_labels_of_a_result_are_kept(run_script):
    run_script("""
        import pandas, pytest, xarray

        def simulate(index):
            step = 1 - 2 * index
            return {
                "score": pandas.Series({"nse": 0.5, "kge": 0.25}, dtype="f4").iloc[::step],
                "gauge": xarray.DataArray([1.0, 2, 3], {"gauge": [7, 9, 8]})[::step],
                "frame": pandas.DataFrame({"count": [2**53 + 1], "flow": [2.5]}).iloc[:, ::step],
                "flow": pandas.Series([1.0, 2.0], pandas.date_range("2020-01-01", periods=2)),
            }

        results = metacomm.map(simulate, {"index": [0, 1]}, output="output", workers=1)
        expected = {
            "score.nse": 0.5, "score.kge": 0.25, "gauge.7": 1, "gauge.8": 3, "gauge.9": 2,
            "frame.count": [2**53 + 1], "frame.flow": [2.5], "flow": [1, 2],
        }
        assert {name: results[name][:].tolist() for name in results} == {
            name: [value] * 2 for name, value in expected.items()
        }
        assert results["score.nse"].dtype == "f4"

        values = [
            [numpy.ma.masked_equal([1.0, -9999], -9999)] * 2,
            [pandas.Series({"a": 1, "b": 2}), pandas.Series({"b": 2, "a": 1})],
        ]
        with pytest.raises(metacomm.UnitsFailedError) as error:
            metacomm.map(lambda index: values[index], {"index": [0, 1]}, output="other", workers=1)
        assert "lose its mask" in error.value.failures[0] and "different labels" in error.value.failures[1]
    """)


def test_interactive_session_in_an_environment_with_nothing_else(workspace):
    interpreter = install_wheel(workspace)
    session = (
        "import metacomm\n"
        "def simulate(rain, name):\n    return {'peak': rain * 2, 'name': name * 2}\n\n"
        "results = metacomm.map(simulate, {'rain': [1.5, 2], 'name': 'a b'.split()}, output='output')\n"
        "print(results['peak'][1], results['name'][0], results.saved_count)\n"
    )
    environment = workspace.environment | {"PATH": "/usr/bin:/bin"}
    completed = subprocess.run(
        [interpreter, "-i"],
        input=session,
        text=True,
        capture_output=True,
        cwd=workspace.directory,
        env=environment,
    )
    assert completed.stdout == "4.0 aa 2\n", completed.stderr
    assert "1,saved,2.0,b,bb,4" in workspace.run_command("venv/bin/metacomm", "export", "output").stdout


@pytest.mark.parametrize("launcher", [[], ["mpiexec.mpich", "-launcher", "fork", "-n", 1]])
def test_works_beside_another_mpi_library(workspace, python, launcher):
    script = """
        import ctypes

        def count_ranks(index):
            mpi = ctypes.CDLL("libmpich.so", ctypes.RTLD_GLOBAL)
            size, is_initialized = ctypes.c_int(), ctypes.c_int()
            mpi.MPI_Initialized(ctypes.byref(is_initialized))
            assert is_initialized.value or mpi.MPI_Init(None, None) == 0
            mpi.MPI_Comm_size(0x44000000, ctypes.byref(size))
            return size.value + index

        assert count_ranks(0) == 1
        results = metacomm.map(count_ranks, {"index": [1, 2]}, output="output", workers=1)
        assert results["value"][:].tolist() == [2, 3]
        assert ctypes.CDLL("libmpich.so").MPI_Finalize() == 0
    """
    workspace.run_command(*launcher, python, write_script(workspace, script))
