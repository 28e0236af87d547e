"""metacomm.Pool: repeated calls that are durable across restarts."""

import pytest
from harness import Job, wait_until
from python_scripts import write_script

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


def test_arguments_that_would_be_ignored_are_refused(run_script):
    run_script("""
        import pytest

        shared = {"rain": numpy.ones(2)}
        with metacomm.Pool(workers=1, shared=shared) as pool:
            with pytest.raises(TypeError, match="only one iterable"):
                pool.map(lambda left, right=0, rain=None: left + right, [1], [10])
            shared["rain"] *= 5
            with pytest.raises(ValueError, match="shared has changed"):
                pool.map(lambda item, rain: rain.sum(), [1])
    """)


@pytest.mark.parametrize("accepts_changes", [False, True])
def test_results_of_a_call_whose_file_is_lost_are_kept_for_its_inputs(workspace, run_script, accepts_changes):
    script = """
        def simulate(item):
            return item, time.time_ns()

        with metacomm.Pool(output="output", workers=1, accept_changes=len(sys.argv) > 2) as pool:
            for item in (0, int(sys.argv[1]), 2):
                print(pool.map(simulate, [item]))
    """
    expected_output = run_script(script, 1).stdout
    path = workspace.directory / f"output/calls/{1:016x}.call"
    path.unlink()
    if accepts_changes:
        assert "[(9, " in run_script(script, 9, "accept").stdout
        return
    for _ in range(2):
        assert "had another input at index 0" in run_script(script, 9, expected_status=1).stderr
    assert run_script(script, 1).stdout == expected_output


def test_workers_persist_between_calls(run_script):
    run_script("""
        pool = metacomm.Pool(workers=1)
        assert len({pool.map(lambda item: os.getpid(), [index])[0] for index in range(20)}) == 1
    """)
