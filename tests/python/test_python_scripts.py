"""Several scripts, or several versions of one, that use one output directory."""

import signal
import stat

import pytest
from harness import Job
from python_scripts import write_script


@pytest.mark.parametrize(
    "call",
    [
        "pool.map(lambda rain: rain * scale, [1])",
        "pool.map(functools.partial(operator.mul, scale), [1])",
        "pool.map((lambda rain: rain * TWO) if scale == 2 else (lambda rain: rain * THREE), [1])",
    ],
)
def test_accepted_removal_of_the_first_call_gives_no_other_call_its_results(run_script, call):
    script = f"""
        import functools, operator

        TWO, THREE, scales = 2, 3, [int(word) for word in os.environ["SCALES"].split()]
        with metacomm.Pool(output="output", workers=1, accept_changes=len(sys.argv) > 1) as pool:
            for scale in scales:
                print(*{call})
    """
    assert run_script(script, environment={"SCALES": "2 3"}).stdout == "2\n3\n"
    for arguments in (["accept"], []):
        assert run_script(script, *arguments, environment={"SCALES": "3"}).stdout == "3\n"


def test_accepted_edit_of_the_first_function_keeps_its_results(run_script):
    script = """
        def simulate(rain):
            return rain * 2

        with metacomm.Pool(output="output", workers=1, accept_changes=len(sys.argv) > 1) as pool:
            print([pool.map(simulate, [rain]) for rain in range(1, 2 + len(sys.argv))])
    """
    assert run_script(script).stdout == "[[2], [4]]\n"
    assert run_script(script.replace("* 2", "* 10"), "accept").stdout == "[[2], [4], [30]]\n"


def test_unrepeated_calls_wait_until_the_script_claims_them(workspace, python, run_script):
    script = """
        def simulate(index):
            while index < 2 and not os.path.exists("release"):
                time.sleep(0.01)
            return index

        with metacomm.Pool(output="output", workers=2) as pool:
            if len(sys.argv) > 1:
                assert pool.submit(simulate, 3).result() == 3
                assert pool.submit(simulate, 9).result() == 9
                open("release", "w").close()
            print([future.result() for future in [pool.submit(simulate, index) for index in range(3)]])
    """
    first_script = script.replace("range(3)", "range(4)")
    process = workspace.start_command(python, write_script(workspace, first_script))
    job = Job(workspace, workspace.directory / "output", process)
    job.wait_for_status(lambda status: status["unit_count"] == 4)
    process.send_signal(signal.SIGINT)
    process.wait()
    assert run_script(script, "reordered").stdout == "[0, 1, 2]\n"
    assert [(row["unit_id"], row["value"]) for row in job.export_rows()] == list(
        zip("01234", "01239", strict=True)
    )


def test_directory_belongs_to_one_pool_until_that_is_idle(run_script):
    run_script(
        """
        import pytest

        first = metacomm.Pool(output="output", workers=1)
        future = first.submit(time.sleep, 1)
        with pytest.raises(metacomm.RefusedError, match="in use by another run"):
            metacomm.Pool(output="output", workers=1).submit(abs, -1)
        with pytest.raises(metacomm.RefusedError, match="in use by another run"):
            metacomm.map(abs, {"x": [1]}, output="output")
        assert future.result() is None
        while first._session.job.is_running():
            time.sleep(0.05)
        with metacomm.Pool(output="output", workers=1) as second:
            assert second.submit(abs, -1).result() == 1
        """,
        environment={"METACOMM_POOL_IDLE_SECONDS": "1"},
    )


def test_file_is_compared_for_a_unit_that_ended_after_its_first_reader(workspace, run_script):
    script = """
        def simulate(index):
            time.sleep(1 - index)
            return open("rain").read()

        with metacomm.Pool(output="output", workers=2) as pool:
            futures = [pool.submit(simulate, int(index)) for index in sys.argv[1:]]
            print(futures[0].result())
    """
    workspace.write_file("rain", "1")
    assert run_script(script, 0, 1).stdout == "1\n"
    workspace.write_file("rain", "2")
    assert "differs in: file rain" in run_script(script, 0, expected_status=1).stderr


def list_public_files(directory):
    for path in directory.iterdir():
        if not path.is_symlink() and path.stat().st_mode & (stat.S_IRWXG | stat.S_IRWXO):
            yield from list_public_files(path) if path.is_dir() else [path] * path.is_file()


def test_other_users_cannot_read_a_variable_of_a_later_function(workspace, run_script):
    workspace.write_three_site_configuration(1)
    run_script("""
        os.umask(0o022)
        with metacomm.Pool(output="output", config="job.toml") as pool:
            pool.map(abs, [1])
            os.environ["PASSWORD"] = "EXAMPLE" + "-MARKER".lower()
            lengths = pool.map(lambda item: time.sleep(0.02) or len(os.environ["PASSWORD"]), range(50))
            assert lengths == [14] * 50
    """)
    paths = list(list_public_files(workspace.directory / "output"))
    assert paths and not [path for path in paths if b"EXAMPLE-marker" in path.read_bytes()]


def test_script_replaces_the_lost_file_of_its_function(workspace, run_script):
    script = (
        "print(metacomm.map(lambda x: 2 * x, {'x': range(COUNT)}, output='output', workers=1)['value'][:])"
    )
    assert run_script(script.replace("COUNT", "2")).stdout == "[0 2]\n"
    next((workspace.directory / "output/calls").glob("*.function")).unlink()
    assert run_script(script.replace("COUNT", "3")).stdout == "[0 2 4]\n"


@pytest.mark.parametrize("option", ["recompute", "accept_changes"])
def test_running_job_of_a_killed_script_refuses_a_new_revision(workspace, run_script, option):
    script = """
        options = dict.fromkeys(os.environ["OPTION"].split(), True)
        with metacomm.Pool(output="output", workers=1, **options) as pool:
            print(pool.map(lambda factor: factor * int(open("rain").read()), [1]), flush=True)
            if os.path.exists("kills_script"):
                os.remove("kills_script")
                os.kill(os.getpid(), 9)
    """
    workspace.write_file("rain", "1")
    workspace.write_file("kills_script", "")
    run_script(script, environment={"OPTION": ""}, expected_status=-signal.SIGKILL)
    workspace.write_file("rain", "2")
    assert "metacomm cancel" in run_script(script, environment={"OPTION": option}, expected_status=1).stderr
    workspace.run_command("metacomm", "cancel", "output")
    workspace.write_file("kills_script", "")
    for status in -signal.SIGKILL, 0:
        completed = run_script(script, environment={"OPTION": "recompute"}, expected_status=status)
        assert completed.stdout == "[2]\n"
