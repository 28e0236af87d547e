"""A script gets the results that its own process would compute, or a refusal."""

import os

import pytest
from harness import DEFAULT_TIMEOUT, wait_until
from python_scripts import write_script

MODEL = """
    import ctypes

    def simulate(flow):
        return ctypes.CDLL("./routing.so").get_roughness() * float(os.environ["SCALE"]) * flow

    ctypes.CDLL("./routing.so").set_roughness(int(sys.argv[1]))
    options = dict.fromkeys(sys.argv[2:], True) | {"output": "output", "workers": 1, "progress": False}
    options["per_process"] = os.environ.get("PER_PROCESS", "").split()
"""
CALLS = {
    "map": 'print(metacomm.map(simulate, {"flow": [1.0, 2.0]}, **options)["value"][:].tolist())',
    "pool": "print(metacomm.Pool(**options).map(simulate, [1.0, 2.0]))",
    "submit": "print([metacomm.Pool(**options).submit(simulate, 1.0).result()])",
}


@pytest.fixture
def run_model(workspace, run_script):
    source = (
        "static int n = 1; void set_roughness(int value) { n = value; } int get_roughness(void) { return n; }"
    )
    workspace.run_command(
        "cc", "-shared", "-fPIC", workspace.write_file("routing.c", source), "-o", "routing.so"
    )

    def run(call, roughness, scale, *keywords, expected_status=0, per_process=""):
        script, environment = f"{MODEL}    {CALLS[call]}\n", {"SCALE": str(scale), "PER_PROCESS": per_process}
        return run_script(
            script, roughness, *keywords, environment=environment, expected_status=expected_status
        )

    return run


@pytest.mark.parametrize("call", CALLS)
def test_setting_that_does_not_reach_the_workers_is_refused(run_model, call):
    errors = run_model(call, 7, 1, expected_status=1).stderr
    assert "RefusedError: the static data of routing.so differs" in errors
    errors = run_model(call, 7, 1, expected_status=1, per_process="routing.so").stderr
    assert "RefusedError: the script's own process does not reproduce" in errors and "by 600%" in errors


def test_changed_variable_is_refused_until_the_results_are_computed_again(run_model):
    assert run_model("map", 1, 1).stdout == "[1.0, 2.0]\n"
    assert "RefusedError" in run_model("map", 1, 5, expected_status=1).stderr
    assert "2 of 2 results come from an earlier revision" in run_model("map", 1, 5, "accept_changes").stderr
    completed = run_model("map", 1, 5, "recompute")
    assert (completed.stdout, completed.stderr) == ("[5.0, 10.0]\n", "")


@pytest.mark.parametrize(
    "call",
    [
        'values = metacomm.map(simulate, {"flow": range(4)}, **options)["value"][:].tolist()',
        "with metacomm.Pool(**options) as pool: values = pool.map(simulate, range(4))",
    ],
)
def test_results_of_a_refused_context_are_computed_again(workspace, python, call):
    script = write_script(
        workspace,
        f"""
        import subprocess

        def simulate(flow):
            while flow >= 2 and os.path.exists("hold"):
                time.sleep(0.02)
            return float(subprocess.check_output("model", shell=True)) * (flow + 1)

        options = {{"output": "output", "workers": 1, "progress": False}}
        {call}
        print(values)
        """,
    )
    # A program that is added to PATH would stay hidden from the units, so the model has an optional file.
    environment = {"PATH": f"{workspace.directory}/bin:{workspace.environment['PATH']}"}
    workspace.write_file("bin/model", "#!/bin/sh\ncat override 2> /dev/null || echo 1\n", 0o755)
    hold = workspace.write_file("hold", "")
    process = workspace.start_command(python, script, environment=environment)
    wait_until(lambda: "saved 2 " in workspace.run_metacomm("status", "output", expected_status=None).stdout)
    override = workspace.write_file("override", "100\n")
    hold.unlink()
    assert process.wait(DEFAULT_TIMEOUT) == 1 and "RefusedError" in process.log_path.read_text()
    override.unlink()
    assert workspace.run_command(python, script, environment=environment).stdout == "[1.0, 2.0, 3.0, 4.0]\n"


def test_random_results_and_later_changes_of_the_script_are_no_difference(run_script):
    completed = run_script("""
        scale = 1.0

        def simulate(flow):
            return {"flow": scale * flow, "noise": numpy.random.normal(), "process": os.getpid()}

        with metacomm.Pool(workers=1) as pool:
            future = pool.submit(simulate, 3.0)
            scale = 2.0
            print(future.result()["flow"])
    """)
    assert (completed.stdout, completed.stderr) == ("3.0\n", "")


def test_interrupt_during_the_check_of_the_script_is_raised(run_script):
    run_script("""
        def simulate(index, script_id):
            if "METACOMM_RANK" not in os.environ:
                os.system(f"kill -INT {script_id}")
            return index + 0.5

        try:
            metacomm.map(simulate, {"index": range(4)}, shared={"script_id": os.getpid()}, output="output")
        except KeyboardInterrupt:
            sys.exit(0)
        sys.exit("the interrupt was lost")
    """)


@pytest.mark.parametrize(
    ("per_process", "expected_message"),
    [("", "static data of routing.so"), ("routing.so", "does not reproduce")],
)
def test_setting_that_changes_between_calls_is_refused(run_model, run_script, per_process, expected_message):
    script = f"""{MODEL}
    with metacomm.Pool(**options) as pool:
        for roughness in (1, 7):
            ctypes.CDLL("./routing.so").set_roughness(roughness)
            print(pool.submit(simulate, 1.0).result())
    """
    completed = run_script(
        script, 1, environment={"SCALE": "1", "PER_PROCESS": per_process}, expected_status=1
    )
    assert completed.stdout == "1.0\n" and expected_message in completed.stderr


def test_memoized_setting_is_checked_whenever_it_changes(run_script):
    script = """
        import functools

        @functools.lru_cache(maxsize=4)
        def get_settings():
            return {"roughness": 1.0}

        with metacomm.Pool(workers=1) as pool:
            for roughness in [1.0] * 6 + [2.0]:
                get_settings()["roughness"] = roughness
                print(*pool.map(lambda flow: flow * get_settings()["roughness"], [1.0]))
    """
    completed = run_script(script, expected_status=1)
    assert completed.stdout == "1.0\n" * 6 and "does not reproduce" in completed.stderr


def test_long_unit_is_repeated_only_by_the_first_script(run_script):
    script = """
        def simulate(flow):
            if "METACOMM_RANK" in os.environ:
                time.sleep(5.1)
            else:
                os.mkdir(f"check{os.getpid()}")
            return flow

        metacomm.map(simulate, {"flow": [1.0]}, output="output", workers=1)
        print(sum(name.startswith("check") for name in os.listdir()))
    """
    assert [run_script(script).stdout for _ in range(2)] == ["1\n"] * 2


def test_later_calls_are_not_repeated_beyond_the_time_budget(run_script):
    run_script("""
        def simulate(flow):
            if "METACOMM_RANK" not in os.environ:
                os.mkdir(f"check{os.getpid()}")
            time.sleep(3)
            return flow

        with metacomm.Pool(workers=1) as pool:
            assert [pool.map(simulate, [flow]) for flow in range(2)] == [[0], [1]]
        assert sum(name.startswith("check") for name in os.listdir()) == 1
    """)


SAMPLED_SCRIPT = """
    import decimal
    import metacomm._row_sampler, metacomm._script_check

    # On a busy machine, the sampler would get no processor, and a first check that times out starts none.
    metacomm._row_sampler.IDLE_NICENESS = 0
    metacomm._script_check.BASE_TIMEOUT_SECONDS = 120

    def simulate(index):
        # The last row keeps the job running until the script has repeated the others.
        if "METACOMM_RANK" not in os.environ:
            os.makedirs(f"repeated/{index}", exist_ok=True)
        while index == 5 and not os.path.exists("may_end"):
            time.sleep(0.05)
        return 1.0 + (EXPRESSION if index == 4 else 0)

    decimal.getcontext().prec = 1
    print(metacomm.map(simulate, {"index": range(6)}, output="output", workers=2)["value"][4])
"""


def test_setting_that_affects_only_a_later_row_is_refused(workspace, run_script):
    script = SAMPLED_SCRIPT.replace("EXPRESSION", "decimal.getcontext().prec")
    assert "does not reproduce the saved unit 4" in run_script(script, expected_status=1).stderr
    workspace.write_file("may_end", "")
    assert "does not reproduce the saved unit 4" in run_script(script, expected_status=1).stderr


def test_later_row_that_a_new_interpreter_does_not_reproduce_either_is_no_difference(workspace, python):
    script = SAMPLED_SCRIPT.replace("EXPRESSION", '("METACOMM_RANK" in os.environ)')
    script = script.replace('repeated/{index}"', 'repeated/{index}/{decimal.getcontext().prec}"')
    process = workspace.start_command(
        python, write_script(workspace, script), environment={"OPENBLAS_NUM_THREADS": "1"}
    )
    wait_until((workspace.directory / "repeated/4/28").exists)
    # The sampler's thread ends with its verdict.
    wait_until(lambda: len(os.listdir(f"/proc/{process.pid}/task")) == 1 or process.poll() is not None)
    workspace.write_file("may_end", "")
    assert process.wait(DEFAULT_TIMEOUT) == 0 and process.log_path.read_text().endswith("2.0\n")
