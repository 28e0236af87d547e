"""Seeded protocols, in each of which one worker is killed up to three times, or at each event."""

import random

import pytest

OPTION_CHOICES = [
    ["", "requests"],
    ["early_parameter", "late_parameter", "wildcard_parameter", "broadcast_parameter"],
    ["", "", "acknowledgement", "wildcard_acknowledgement"],
    ["stop_tag", "stop_value", "counted"],
    ["", "probe", "iprobe", "test"],
    ["", "", "synchronous"],
    ["", "barrier"],
]


def make_protocol(seed):
    """Returns the program's arguments and the configuration."""
    generator = random.Random(seed)
    options = list(filter(None, map(generator.choice, OPTION_CHOICES)))
    task_count = generator.randint(1, 4)
    result_count = 1 + ("requests" in options)
    crashes = generator.sample(range(3 * task_count * (1 + result_count)), generator.randint(1, 3))
    configuration = f"""
        max_attempts = 4
        site = [{{ name = "home", workers = 2 }}]
        [mpi_reissue]
        task_tags = [1]
        result_tags = [2, 3]
        result_messages = {generator.choice([result_count, "any"])!r}
    """
    return [*options, f"task_count={task_count}", *(f"crash={number}" for number in crashes)], configuration


def check_protocol(workspace, compile_program, seed, *extra_arguments, is_stateless=False):
    arguments, configuration = make_protocol(seed)
    arguments += extra_arguments
    if "crash_everywhere" in arguments:
        configuration = configuration.replace("max_attempts = 4", "max_attempts = 20")
    if is_stateless:
        configuration += "stateless_workers = true\n"
    workspace.write_file("sites.toml", configuration)
    program = compile_program("programs/mpi/configurable_farm.c")
    completed = workspace.run_command(
        "metacomm", "run", "--config", "sites.toml", "--output", "output", "--", program, *arguments
    )
    assert completed.stdout == "passed\n"
    assert "rank 1 has died" in completed.stderr


def select_stateless_seeds(seeds):
    """A loop that counts its tasks has state."""
    return [seed for seed in seeds if "counted" not in make_protocol(seed)[0]]


# In the single seeds, a wildcard receive can take an acknowledgement for a task.
PROTOCOL_SEEDS = [*range(32), 70, 111, 166, 191]


@pytest.mark.parametrize("seed", PROTOCOL_SEEDS)
def test_random_protocol_gives_correct_answers(workspace, compile_program, seed):
    check_protocol(workspace, compile_program, seed)


@pytest.mark.parametrize("seed", select_stateless_seeds(PROTOCOL_SEEDS))
def test_random_protocol_gives_correct_answers_with_omitted_tasks(workspace, compile_program, seed):
    check_protocol(workspace, compile_program, seed, is_stateless=True)


@pytest.mark.parametrize(
    ("seed", "reply_mask"),
    [(47, 6), (199, 13), (385, 14), (552, 12), (638, 5), (696, 13), (905, 2), (1605, 4)],
)
def test_counted_loop_may_await_replies_to_some_results(workspace, compile_program, seed, reply_mask):
    check_protocol(workspace, compile_program, seed, f"reply_mask={reply_mask}")


@pytest.mark.parametrize("seed", select_stateless_seeds(range(32)))
def test_stateless_worker_is_killed_at_each_message(workspace, compile_program, seed):
    check_protocol(
        workspace, compile_program, seed, "crash_everywhere", f"reply_mask={seed}", is_stateless=True
    )


@pytest.mark.parametrize("seed", range(16))
def test_trace_of_rank_0_equals_that_without_a_kill(workspace, compile_program, seed):
    workspace.write_file(
        "sites.toml", 'max_attempts = 20\nsite = [{name = "home", workers = 2}]\n[mpi_reissue]\n'
    )
    program = compile_program("programs/mpi/random_protocol.c")
    intact, killed = (
        workspace.run_metacomm(
            "run", "--config", "sites.toml", "--output", name, "--", program, seed, *arguments
        )
        for name, arguments in [("intact", []), ("killed", ["kill"])]
    )
    assert killed.stdout == intact.stdout != ""
    assert killed.stderr.count("rank 1 has died") >= 24
