"""The options cores, memory, gpus, nodes and priority of metacomm.map and Pool."""

import pytest
from python_scripts import write_script
from resource_support import write_host_configuration

HOSTS = {"count": 2, "cores": 4, "memory": "2GiB", "gpus": 2}


def test_map_takes_constants_columns_and_sequences(workspace, run_script):
    write_host_configuration(workspace, HOSTS)
    completed = run_script("""
        def simulate(threads, size):
            names = "OMP_NUM_THREADS", "METACOMM_MEMORY", "CUDA_VISIBLE_DEVICES"
            if "METACOMM_RANK" not in os.environ:  # The script's own check of a result.
                return 1
            cores, memory, gpus = (os.environ[name] for name in names)
            assert (int(cores), int(memory), gpus in ("0", "1")) == (threads, size << 20, True)
            return 1

        table = {"threads": [1, 4, 2, 3] * 3, "size": [300, 400, 500] * 4}
        options = dict(cores="threads", memory="{size}MiB", gpus=1, priority=range(12))
        print(metacomm.map(simulate, table, output="output", config="job.toml", **options).saved_count)
        try:
            metacomm.map(simulate, {"threads": [1, 0], "size": [1, 1]}, output="other", cores="threads")
        except ValueError as error:
            print(error)
    """)
    assert completed.stdout.splitlines() == [
        "12",
        """row 1, column 'threads': cores: "0" is not an integer from 1 to 4096""",
    ]


def test_pool_call_has_its_own_options_and_a_resume_may_change_them(workspace, run_script):
    write_host_configuration(workspace, HOSTS)
    script = """
        def check_cores(core_count):
            assert os.environ.get("METACOMM_CORES", str(core_count)) == str(core_count)
            return core_count

        with metacomm.Pool(output="output", config="job.toml", cores=2) as pool:
            print(pool.submit(check_cores, 2).result(), pool.with_options(cores=3).map(check_cores, [3, 3]))
            print(pool.with_options(cores=int(sys.argv[1])).submit(check_cores, 4).exception())
    """
    first_line, *failure = run_script(script, 5).stdout.splitlines()
    assert first_line == "2 [3, 3]"
    assert "fits no host: it needs 5 cores" in failure[0]
    workspace.run_metacomm("retry", "output")
    assert run_script(script, 4).stdout.splitlines() == ["2 [3, 3]", "None"]


def test_urgent_call_overtakes_the_submitted_ones(run_script):
    completed = run_script("""
        def wait(name):
            time.sleep(0.2)
            return name

        with metacomm.Pool(workers=1, output="output") as pool:
            for index in range(500):
                pool.submit(wait, index)
            pool.with_options(priority=1).submit(wait, "urgent")
            print(next(n for n, future in enumerate(pool.as_completed()) if future.result() == "urgent"))
            sys.stdout.flush()
            os.system(f"metacomm cancel {pool.output_directory} > /dev/null 2>&1")
            os._exit(0)
    """)
    assert int(completed.stdout) < 100


def test_call_that_exceeds_its_memory_is_repeated_with_more(workspace, run_script):
    write_host_configuration(workspace, HOSTS, max_attempts=1)
    completed = run_script("""
        def allocate(size):
            data = b"x" * size
            while int(os.environ.get("METACOMM_MEMORY", size)) < size:
                time.sleep(0.1)
            return len(data)

        with metacomm.Pool(config="job.toml", memory="100MiB") as pool:
            print(pool.map(allocate, [1 << 20, 250 << 20]))
    """)
    assert completed.stdout == f"{[1 << 20, 250 << 20]}\n"


@pytest.mark.parametrize(
    "statement",
    [
        'metacomm.map(count_threads, {"x": list(range(row_count))}, **options)',
        "with metacomm.Pool(**options) as pool: [pool.map(count_threads, [x]) for x in range(row_count)]",
    ],
    ids=["map", "pool"],
)
def test_resume_with_other_cores_is_checked(workspace, run_script, statement):
    write_host_configuration(workspace, {"count": 1, "cores": 2})
    script = f"""
        def count_threads(x):
            return 1000.0 * int(os.environ.get("METACOMM_CORES", 1)) + x

        core_count, row_count = map(int, sys.argv[1:])
        options = dict(output="output", config="job.toml", cores=core_count)
        try:
            {statement}
        except metacomm.Error as error:
            print(error)
    """
    assert run_script(script, 1, 2).stdout == ""
    assert "OMP_NUM_THREADS" in run_script(script, 2, 4).stdout
    assert run_script(script, 1, 4).stdout == ""


COUNT_THREADS = """
        def count_threads(x):
            return 1000.0 * int(os.environ.get("METACOMM_CORES", 1)) + x
"""


@pytest.mark.parametrize("call", ["submit(count_threads, 1).result()", "map(count_threads, [1])[0]"])
def test_later_call_with_other_cores_is_computed_again(workspace, run_script, call):
    write_host_configuration(workspace, {"count": 1, "cores": 3})
    script = f"""{COUNT_THREADS}
        with metacomm.Pool(output="output", config="job.toml") as pool:
            pool.map(abs, [0])
            print(pool.with_options(cores=int(sys.argv[1])).{call})
    """
    # The script's own check of a call has no cores.
    script = script.replace("return 1000.0 *", "return 1e-6 *")
    outputs = [run_script(script, core_count).stdout for core_count in (2, 3, 2)]
    assert outputs == ["1.000002\n", "1.000003\n", "1.000002\n"]
    assert len(workspace.run_metacomm("export", "output").stdout.splitlines()) == 1 + 3


def test_resume_under_metacomm_run_with_other_cores_is_checked(workspace, python):
    configuration = write_host_configuration(workspace, {"count": 1, "cores": 2})
    for core_count, row_count, expected_status in [(1, 2, 0), (2, 4, 2)]:
        workspace.write_file("counts.txt", f"{core_count} {row_count}")
        script = f"""{COUNT_THREADS}
        core_count, row_count = map(int, open("/proc/self/cwd/counts.txt").read().split())
        metacomm.map(count_threads, {{"x": range(row_count)}}, cores=core_count)
        """
        job = workspace.start_job(python, write_script(workspace, script), configuration=configuration)
        job.wait_for_exit(expected_status)
    assert "OMP_NUM_THREADS" in job.read_output()
