"""metacomm.Pool: repeated calls that are durable across restarts."""

import collections
import shutil
import tarfile

import pytest
from harness import Job, wait_until
from python_scripts import write_script
from released_runs import data_runs, python_runs

CALIBRATION = """
    import scipy.optimize

    def compute_error(parameters, target):
        with open("executions", "a") as file:
            print(os.environ.get("METACOMM_RANK"), file=file)
        return float(((parameters - target) ** 2).sum())

    def count_generation(parameters, convergence):
        generations.append(parameters)
        if len(generations) == 4 and not os.path.exists("stopped"):
            open("stopped", "w").close()
            os.kill(os.getpid(), 9)

    def calibrate(workers, **options):
        return scipy.optimize.differential_evolution(
            compute_error, [(-5, 5)] * 3, args=(numpy.array([1.0, 2, 3]),), seed=int(sys.argv[1]), maxiter=9,
            popsize=5, tol=0, polish=False, updating="deferred", workers=workers, **options
        )

    if __name__ == "__main__":
        generations = []
        with metacomm.Pool(output="output", workers=2) as pool:
            result = calibrate(pool.map, callback=count_generation)
        assert result.x.tolist() == calibrate(map).x.tolist()
"""


def count_worker_executions(workspace):
    return sum(line != "None" for line in (workspace.directory / "executions").read_text().split())


def test_killed_calibration_resumes_without_checkpoint_code(workspace, run_script):
    run_script(CALIBRATION, 1, expected_status=-9)
    job = Job(workspace, workspace.directory / "output", None)
    assert len(job.export_rows()) == 5 * 15
    execution_count = count_worker_executions(workspace)
    assert "another input at index 0" in run_script(CALIBRATION, 2, expected_status=1).stderr
    run_script(CALIBRATION, 1)
    assert len(job.export_rows()) == 10 * 15
    assert count_worker_executions(workspace) - execution_count < 6 * 15
    wait_until(lambda: not workspace.find_live_processes(), description="the end of the job")


def test_calibration_under_metacomm_run_survives_the_death_of_its_script(workspace, python):
    workspace.run_job(python, write_script(workspace, CALIBRATION), 1, options=["--workers", 2])
    assert (workspace.directory / "stopped").exists()


def test_later_call_with_other_inputs_or_code_is_refused(run_script):
    script = """
        with metacomm.Pool(output="output", workers=1) as pool:
            print(pool.map(abs, [-1, 2]))
            offset = int(sys.argv[1])
            print(pool.map(lambda item: item + offset, [int(word) for word in sys.argv[2:]]))
    """
    assert run_script(script, 10, 1, 2).stdout == "[1, 2]\n[11, 12]\n"
    for arguments, expected_message in [
        ((10, 1, 3), "another input at index 1"),
        ((20, 1, 2), "global offset"),
    ]:
        completed = run_script(script, *arguments, expected_status=1)
        assert completed.stdout == "[1, 2]\n" and expected_message in completed.stderr


def test_calls_may_differ_in_function_and_types(workspace, run_script):
    workspace.write_three_site_configuration(1)
    run_script("""
        calls = [
            (lambda item, base: item * base, range(50)),
            (lambda item, base: {"text": item[0] * item[1], "raw": b"\\0"}, [("a", 2), ("é", 0)]),
            (lambda item, base: (sum(item["flow"]), len(item)), [{"flow": [1.0] * size} for size in (1, 4)]),
            (lambda item, base: item[::-1], numpy.arange(6, dtype="u2").reshape(3, 2)),
            (lambda item, base: item, []),
        ]
        with metacomm.Pool(config="job.toml", shared={"base": 1.5}) as pool:
            for function, items in calls:
                numpy.testing.assert_equal(pool.map(function, items), [function(item, 1.5) for item in items])
            try:
                pool.map(lambda item, base: [0.5, 1][item] / (item < 3) if item != 1 else "1", range(4))
            except metacomm.UnitsFailedError as error:
                failures = list(error.failures.values())
            first_words = [message.split()[0] for message in failures]
            assert first_words == ["IndexError:", "IndexError:"], failures
            assert pool.map(lambda item, base: -item, [1]) == [-1]
        assert not pool.output_directory.exists()
    """)


def test_changed_shared_input_is_refused(run_script):
    run_script("""
        import pytest

        shared = {"rain": numpy.ones(2)}
        with metacomm.Pool(workers=1, shared=shared) as pool:
            shared["rain"] *= 5
            with pytest.raises(ValueError, match="shared has changed"):
                pool.map(lambda item, rain: rain.sum(), [1])
    """)


def test_accepted_change_of_a_later_call_replaces_it_in_the_sequence(run_script):
    script = """
        def simulate(item):
            return item, time.time_ns()

        with metacomm.Pool(output="output", workers=1, accept_changes=sys.argv[1] == "accept") as pool:
            for item in sys.argv[2:]:
                print(pool.map(simulate, [item]))
    """
    first_lines = run_script(script, "", "a", "b", "c").stdout.splitlines()
    lines = run_script(script, "accept", "a", "x").stdout.splitlines()
    assert lines[0] == first_lines[0] and "'x'" in lines[1]
    assert run_script(script, "", "a", "x", "y").stdout.splitlines()[:2] == lines


def test_calls_with_large_inputs_and_results_are_repeated_from_the_log(run_script):
    script = """
        items = numpy.arange(900_000.0).reshape(30, -1)
        with metacomm.Pool(output="output", workers=2) as pool:
            stamps, sums = zip(*pool.map(lambda row: (time.time_ns(), row.sum()), items))
            assert list(sums) == items.sum(axis=1).tolist()
            assert (pool.submit(numpy.ravel, items).result() == items.ravel()).all()
        print(stamps)
    """
    assert run_script(script).stdout == run_script(script).stdout


def test_map_adds_rows_to_a_finished_and_to_a_running_job(workspace, python, run_script):
    script = """
        def simulate(x):
            # The script's own process may repeat a unit, to check its result.
            with open("executions" if "METACOMM_RANK" in os.environ else os.devnull, "a") as file:
                print(x, file=file)
            while x == 2 and os.path.exists("hold"):
                time.sleep(0.05)
            return 2 * x

        table = {"x": list(range(int(sys.argv[1])))}
        print(metacomm.map(simulate, table, output="output", workers=2)["value"][:].tolist())
    """
    run_script(script, 2)
    hold_path = workspace.write_file("hold", "")
    first_process = workspace.start_command(python, "model.py", 4)
    job = Job(workspace, workspace.directory / "output", first_process)
    job.wait_for_status(lambda status: status["unit_count"] == 4 and len(job.find_processes("worker")) == 2)
    processes = job.find_processes("worker"), job.find_processes("master")
    second_process = workspace.start_command(python, "model.py", 6)
    job.wait_for_saved_count(5)
    assert (job.find_processes("worker"), job.find_processes("master")) == processes
    hold_path.unlink()
    for process in (first_process, second_process):
        assert process.wait(60) == 0, process.log_path.read_text()
    assert "[0, 2, 4, 6, 8, 10]" in second_process.log_path.read_text()
    assert (workspace.directory / "executions").read_text().split().count("0") == 1
    assert "had 6 inputs" in run_script(script, 5, expected_status=1).stderr


def test_workers_persist_between_calls(run_script):
    run_script("""
        pool = metacomm.Pool(workers=1)
        assert len({pool.map(lambda item: os.getpid(), [index])[0] for index in range(20)}) == 1
    """)


def test_run_of_release_0_2_0_compares_its_named_files(workspace, python):
    data_runs.extract_archive(workspace, "0.2.0")
    workspace.write_file("model/data.txt", "4\n")
    refusal = workspace.run_command(python, "script.py", expected_status=1).stderr
    assert "file model/data.txt" in refusal and "file starts" not in refusal
    workspace.write_file("model/data.txt", "3\n")
    # The stored run may have the digest of another interpreter.
    assert (
        "file model/data.txt" not in workspace.run_command(python, "script.py", expected_status=None).stderr
    )
    workspace.write_file("model/data.txt", "4\n")
    for environment in ({"ACCEPT": "1"}, {}):
        workspace.run_command(python, "script.py", environment=environment)


@pytest.mark.parametrize("name", python_runs.SAVED_COUNTS)
@pytest.mark.parametrize("release", ["0.2.0", "0.3.0", "0.4.0", "0.5.0"])
def test_run_of_earlier_release_resumes(workspace, python, name, release):
    with tarfile.open(python_runs.get_archive_path(release)) as archive:
        archive.extractall(workspace.directory)
    python_runs.write_sources(workspace)
    job = Job(workspace, workspace.directory / name, None)
    stored_rows = job.export_rows("--provenance") if release >= "0.3.0" else []
    expected_lines = (
        ["[20, 22, 24, 26]"]
        if name == "table"
        else ["[0, 2, 4, 6]", "[-20, -22, -24, -26]", "[40, 42, 44, 46]"]
    )
    # The stored run has the digest of another machine's interpreter.
    for environment in ({"ACCEPT": "1"}, {}):
        assert (
            workspace.run_command(python, "script.py", name, environment=environment).stdout.splitlines()
            == expected_lines
        )
    executions = collections.Counter((workspace.directory / "executions").read_text().split())
    # The check of the new context repeats one saved unit. So does 0.3.0's check of each function.
    repeated_count = len(executions.keys() - {"13", "20", "21", "22", "23"})
    assert executions["13"] > 0 and repeated_count <= (3 if release >= "0.3.0" else 1)
    assert job.export_rows("--provenance")[: len(stored_rows)] == stored_rows


@pytest.mark.parametrize(("name", "row_count"), [("table", 4), ("pool", 12)])
@pytest.mark.parametrize("release", ["0.4.0", "0.5.0"])
def test_finished_run_of_earlier_release_keeps_its_results(workspace, python, name, row_count, release):
    with tarfile.open(python_runs.get_archive_path(release)) as archive:
        archive.extractall(workspace.directory)
    shutil.rmtree(workspace.directory / name)
    (workspace.directory / "finished" / name).rename(workspace.directory / name)
    python_runs.write_sources(workspace)
    job = Job(workspace, workspace.directory / name, None)
    stored_rows = job.export_rows("--provenance")
    assert len(stored_rows) == row_count
    workspace.run_command(python, "script.py", name, environment={"ACCEPT": "1"})
    assert job.export_rows("--provenance") == stored_rows


def test_job_of_another_release_is_refused_and_goes_on(workspace, python, run_script):
    script = """
        with metacomm.Pool(output="output", workers=1) as pool:
            pool.map(time.sleep, [600])
    """
    process = workspace.start_command(python, write_script(workspace, script))
    job = Job(workspace, workspace.directory / "output", process)
    job.wait_for_status(lambda status: status["unit_count"] == 1)
    process.kill()
    plan_path = job.output_directory / "run/launch_plan"
    plan_path.write_text("metacomm launch plan 2\n")
    assert "RefusedError: metacomm: another release" in run_script(script, expected_status=1).stderr
    assert plan_path.read_text() == "metacomm launch plan 2\n"
    assert job.get_status()["state"] == "running"
