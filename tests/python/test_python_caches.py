"""The workers of a Pool are replaced when the script changes what they may have cached, and only then."""

import pytest

MODULE = """
import contextlib, functools, os, sqlite3, time

@functools.cache
def get_setup_time():
    return time.time()

@functools.cache
def count_gauges():
    return len(os.listdir("gauges"))

def execute_statement(statement):
    with contextlib.closing(sqlite3.connect("forcing.db", isolation_level=None)) as database:
        return database.execute(statement).fetchone()

def write_rain(rain):
    execute_statement(f"pragma user_version = {rain}")

@functools.cache
def read_rain():
    return execute_statement("pragma user_version")[0]
"""


@pytest.mark.parametrize(
    "definition", ["basin.count_gauges", "functools.cache(lambda: len(os.listdir('gauges')))"]
)
def test_cache_clear_reaches_the_workers(workspace, run_script, definition):
    workspace.write_file("basin.py", MODULE)
    script = f"""
        import basin, functools, shutil

        count_gauges = {definition}

        def simulate():
            return count_gauges(), basin.get_setup_time()

        shutil.rmtree("gauges", ignore_errors=True)
        with metacomm.Pool(workers=1, output="out") as pool:
            results = []
            for index in range(3):
                os.makedirs(f"gauges/{{index}}", exist_ok=True)
                count_gauges.cache_clear()
                results.append(pool.submit(simulate).result())
                assert pool.submit(simulate).result() == results[-1]
        counts, setup_times = zip(*results)
        assert counts == (1, 2, 3) and len(set(setup_times)) == 3, results
        print(results)
    """
    assert run_script(script).stdout == run_script(script).stdout


def test_database_that_another_function_updates_is_read_again(workspace, run_script):
    workspace.write_file("basin.py", MODULE)
    run_script("""
        import basin

        def call_function(function_name, *arguments):
            return {"read": basin.read_rain, "write": basin.write_rain}[function_name](*arguments)

        # The two functions use the same variables, so the worker keeps its modules between them.
        with metacomm.Pool(workers=1) as pool:
            for rain in 1, 2, 3:
                pool.submit(lambda rain: call_function("write", rain), rain).result()
                assert pool.submit(lambda: call_function("read")).result() == rain
    """)


VERSION_MODULE = """
import os, pathlib, tempfile

SCALE, OFFSET = 1, 0

def simulate(index):
    import colorsys, importlib.metadata

    importlib.metadata.entry_points()
    with tempfile.TemporaryDirectory() as directory:
        for path in pathlib.Path(directory, "depth"), pathlib.Path("work"), pathlib.Path(f"result{index}"):
            path.exists()
            path.write_text(str(SCALE * index))
            path.read_text()
    os.path.exists("optional"), pathlib.Path("rain").read_text(), os.listdir("gauges")
    return os.getpid()

def get_process_id(index):
    return os.getpid() + OFFSET
"""


def test_process_is_replaced_exactly_when_its_version_changes(workspace, run_script):
    workspace.write_file("basin.py", VERSION_MODULE)
    workspace.write_file("rain", "1")
    workspace.write_file("job.toml", 'result_tolerance = inf\n[[site]]\nname = "lab"\nworkers = 1\n')
    run_script("""
        import basin

        os.mkdir("gauges")
        with metacomm.Pool(config="job.toml") as pool:
            process_id = pool.submit(basin.simulate, 0).result()
            for index, (statement, is_replaced) in enumerate([
                ("", False),
                ("open('unrelated', 'w').close()", False),
                ("assert pool.submit(basin.get_process_id, 0).result() == process_id", False),
                ("basin.OFFSET = 1", False),
                ("basin.SCALE = 2", True),
                ("open('rain', 'r+b', buffering=0).write(b'2')", True),
                ("os.mkdir('optional')", True),
                ("os.mkdir('gauges/north')", True),
                ("os.remove('work')", True),
                ("os.environ['SCENARIO'] = 'wet'", True),
                ("", False),
            ], 1):
                exec(statement)
                previous_id, process_id = process_id, pool.submit(basin.simulate, index).result()
                assert (process_id != previous_id) == is_replaced, statement
    """)


@pytest.mark.exclusive
def test_process_is_replaced_once_the_checks_of_its_files_outweigh_its_work(run_script):
    run_script("""
        def find_gauges(count):
            return sum(os.path.exists(f"gauges/{index}") for index in range(count)) + os.getpid()

        with metacomm.Pool(workers=1) as pool:
            process_id = pool.submit(find_gauges, 10000).result()
            assert any(pool.submit(find_gauges, 0).result() != process_id for _ in range(5000))
    """)


def test_forked_worker_is_reported_like_any_other(workspace, run_script):
    source = """
import numpy, os
SCALE = 1

def get_parent_id(dies):
    return os.abort() if dies else SCALE and os.getppid()
"""
    workspace.write_file("basin.py", source)
    # The script's own process has another parent.
    workspace.write_file(
        "job.toml", 'max_attempts = 1\nresult_tolerance = inf\n[[site]]\nname = "lab"\nworkers = 1\n'
    )
    run_script("""
        import basin

        with metacomm.Pool(output="output", config="job.toml") as pool:
            parent_ids = [pool.submit(basin.get_parent_id, False).result() for basin.SCALE in range(1, 6)]
            assert parent_ids[0] != parent_ids[1] and len(set(parent_ids[1:])) < 4, parent_ids
            assert "signal 6" in str(pool.submit(basin.get_parent_id, True).exception())
            assert pool.submit(basin.get_parent_id, False).result() != parent_ids[-1]
    """)
    assert "worker deaths 1," in workspace.run_metacomm("status", "output", expected_status=None).stdout
