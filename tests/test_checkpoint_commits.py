"""--checkpoint-commit: a member with several restart files continues only from the end of a cycle."""

import functools
import random
import subprocess

import pytest
from checkpoint_support import read_checkpoints, wait_for_checkpoint, write_configuration
from harness import DEFAULT_TIMEOUT, disable_observer
from resource_support import write_host_configuration
from table_support import list_column, run_table, start_table

DAY_COUNT = 5


def run_on_random_nodes(commands, generator):
    """Each part of `commands` between two marks gets one of two nodes."""
    parts = commands.split("; mark; ")
    hosts = [generator.choice(["head", "tail"]) + ' -n 1 "$METACOMM_HOST_FILE"' for _ in parts]
    return "; mark; ".join(
        f'metacomm-rsh $({host}) "{part}"' for host, part in zip(hosts, parts, strict=True)
    )


def make_model(generator, distribute=lambda commands: commands):
    """Returns a script with 1 to 3 state files and the commit file day.rst. `mark` follows each write."""
    loads, steps, results = [], [], []
    for index in range(generator.randint(1, 3)):
        name, value = f"f{index}.rst", f"v{index}"
        style = generator.choice(["truncate", "rename", "series", "trailer", "remove", "sparse", "log"])
        load = f"{value}=0; [ ! -e {name} ] || read {value} < {name}"
        write = f"echo ${value} > {name}"
        if style == "rename":
            write = f"echo ${value} > new; mv new {name}"
        elif style == "trailer":
            write += f"; mark; echo END >> {name}"
        elif style == "remove":
            write = f"rm -f {name}; mark; {write}"
        elif style == "series":
            write = f"echo ${value} > f{index}_$day.rst"
            load = f"{value}=0; for path in f{index}_*; do [ ! -e $path ] || read {value} < $path; done"
        elif style == "log":
            write = f"echo 7 >> {name}"
            load = f"{value}=0; [ ! -e {name} ] || {value}=$((7 * $(wc -l < {name})))"
        step = f"{value}=$(({value} + 7)); {distribute(write)}"
        steps.append(f"if [ $((day % 2)) = 0 ]; then {step}; fi" if style == "sparse" else step)
        loads.append(load)
        results.append(f"${value}")
    commit = generator.choice(["echo $day > day.rst", "echo $day > new; mv new day.rst"])
    cycle = "; mark\n".join([*steps, distribute(commit), "done"])
    if generator.random() < 0.25:
        cycle = "{\n" + "; mark\n".join([*steps, "echo $day >&3"]) + "\n} 3> day.rst; mark\ndone"
    return "\n".join(
        [
            *loads,
            "day=0; [ ! -e day.rst ] || read day < day.rst",
            generator.choice(["", "echo $day > day.rst"]),
            f"while [ $day -lt {DAY_COUNT} ]; do day=$((day + 1))",
            cycle,
            f"printf '%s ' $day {' '.join(results)}",
        ]
    )


@pytest.mark.parametrize("node_count", [1, 2])
def test_random_models_continue_to_the_undisturbed_result(workspace, node_count):
    member_count, expected_texts = 24, []
    (workspace.directory / "attempts").mkdir()
    for seed in range(member_count):
        generator = random.Random(seed)
        model = make_model(generator)
        directory = workspace.directory / f"serial{seed}"
        directory.mkdir()
        script = "mark() { :; }\n" + model
        expected_texts.append(subprocess.check_output(["sh", "-c", script], cwd=directory, text=True))
        if node_count > 1:
            model = make_model(
                random.Random(seed), functools.partial(run_on_random_nodes, generator=generator)
            )
        # The first attempt is interrupted at one of its marks after the first cycle.
        mark_count = model.count("mark")
        prologue = f"""count={generator.randint(mark_count + 1, mark_count * (DAY_COUNT - 1))}
        mkdir {workspace.directory}/attempts/{seed} 2> /dev/null || count=0
        mark() {{ sleep 0.03; count=$((count - 1)); [ $count != 0 ] || kill -KILL $$; }}
        """
        workspace.write_file(f"models/{seed}.sh", prologue + model)
    options = ["--shared-input", "models", "--checkpoint", "*.rst", "--checkpoint-commit", "day.rst"]
    if node_count > 1:
        options += ["--nodes", "2", "--cores", "1"]
        hosts = {"count": 2, "cores": 4, "memory": "4GiB"}
        configuration = write_host_configuration(workspace, hosts, checkpoint_interval="10ms", max_attempts=1)
    else:
        configuration = write_configuration(workspace, worker_count=8, checkpoint_interval="10ms")
    job = start_table(
        workspace,
        "x\n" + "".join(f"{seed}\n" for seed in range(member_count)),
        *["sh", "models/{x}.sh"],
        options=options,
        configuration=configuration,
    )
    # Each write on two nodes starts several processes.
    job.wait_for_exit(timeout=DEFAULT_TIMEOUT * (5 if node_count > 1 else 1))
    rows = job.export_rows("--provenance")
    assert [row["stdout"].split() for row in rows] == [text.split() for text in expected_texts]
    assert any(row["restart_count"] == "1" for row in rows)


def start_script(workspace, script, *options, **settings):
    configuration = write_configuration(workspace, **settings)
    return start_table(workspace, "x\n1\n", "sh", "-c", script, options=options, configuration=configuration)


def test_model_that_never_pauses_gets_a_checkpoint(workspace):
    script = """if [ -e last ]; then cmp -s first last && printf equal; exit; fi
    while true; do day=$((day + 1)); echo day $day > first; echo day $day > last; done"""
    job = start_script(workspace, script, "--checkpoint", "first", "--checkpoint-commit", "last")
    wait_for_checkpoint(workspace, b"day")
    job.kill_process("worker")
    job.wait_for_exit()
    assert list_column(job, "stdout") == ["equal"]


@pytest.mark.parametrize(
    ("script", "settings", "expected_cause"),
    [
        ("exec 3> flow; echo 1 > last", {}, "they keep flow open for writing"),
        ("echo 1 > flow; echo 1 > last", disable_observer(), "they are not observed"),
    ],
)
def test_status_says_why_nothing_is_committed(workspace, script, settings, expected_cause):
    options = ["--checkpoint", "flow", "--checkpoint-commit", "last"]
    job = start_script(workspace, script + "; sleep 1000", *options, **settings)
    job.wait_for_status(lambda status: any(expected_cause in warning for warning in status["warnings"]))
    assert read_checkpoints(workspace) == []


@pytest.mark.parametrize(
    ("patterns", "script"),
    [
        (["day.rst", "flow.txt"], "true"),
        (["*.rst"], "true"),
        (["restart"], "mkdir restart"),
        (["restart"], "mkdir restart; echo 1 > restart/day; sleep 1000"),
    ],
    ids=["several", "glob", "directory_of_short_member", "directory_of_long_member"],
)
def test_several_files_without_a_declaration_are_refused(workspace, patterns, script):
    options = [word for pattern in patterns for word in ("--checkpoint", pattern)]
    job = run_table(workspace, "x\n1\n", "sh", "-c", script, options=options, expected_status=2)
    assert "add --checkpoint-commit FILE" in job.read_output()
    assert read_checkpoints(workspace) == []
