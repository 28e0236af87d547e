"""The workers of a Pool drop a cache when the script clears it or its file changes, and only then."""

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
