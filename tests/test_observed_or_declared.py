"""A unit is observed, or its files are declared (docs/files.md)."""

import random
import sys

import pytest
from checkpoint_support import wait_for_checkpoint
from harness import declare_unobserved, disable_observer
from table_support import format_numbered_table, list_column, run_table, start_table

KERNEL_FLAGS = {"old": [], "plain": ["-DDENIES_FILTERS"], "denied": ["-DDENIES_PTRACE"]}
# Each result is the number that main has read from the standard input.
PIPED_SOURCE = """
#include <metacomm.h>
#include <stdio.h>
#include <stdlib.h>
static int compute_result(uint64_t unit_id, const void* input, void* result, void* scale) {
  *(int*)result = *(int*)scale;
  return 0;
}
int main(void) {
  int scale = 0;
  if (scanf("%d", &scale) != 1) return 1;
  return mc_run_ensemble(
      &(mc_ensemble){.unit_count = 4, .result_type = MPI_INT, .compute_result = compute_result,
                     .context = &scale});
}
"""


def describe_site(compile_program, kernel, **settings):
    site = {"name": "home", "workers": 1} | settings
    if kernel in KERNEL_FLAGS:
        site["command_prefix"] = [
            compile_program("programs/old_kernel.c", *KERNEL_FLAGS[kernel], compiler="cc")
        ]
    return site


@pytest.mark.parametrize("seed", range(10))
def test_no_saved_result_has_a_second_version_of_an_input(workspace, compile_program, seed):
    generator = random.Random(seed)
    kernel = ["current", "old", "plain", "denied", "disabled"][seed % 5]
    data = workspace.directory / "data"
    workspace.write_file("data/gauges/rain", "1")
    read = generator.choice(["cat {0}/rain", "cat < {0}/rain", "cd {0}; cp rain $TMPDIR; cat $TMPDIR/rain"])
    read = read.format(data / "gauges")
    edit = generator.choice(
        [
            "printf 2 > data/gauges/rain",
            "printf 2 > new; mv new data/gauges/rain",
            "mv data old; mkdir -p data/gauges; printf 2 > data/gauges/rain",
            "mkdir new; printf 2 > new/rain; rm -r data/gauges; ln -s ../new data/gauges",
        ]
    )
    saved_count, is_edited_during_run = generator.randint(1, 3), generator.random() < 0.5
    # The observer ignores paths below /proc.
    barrier = f"/proc/self/root{workspace.directory}/barrier"
    command = ["sh", "-c", f"until [ {{x}} -lt {saved_count} -o -e {barrier} ]; do sleep 0.02; done; {read}"]

    def start_job(row_count, **settings):
        site = describe_site(compile_program, kernel)
        configuration = workspace.write_configuration([site], order="id", **settings)
        table = format_numbered_table(row_count)
        return start_table(workspace, table, *command, configuration=configuration, options=["--append"])

    settings = {"observe": False} if kernel == "disabled" else {}
    if kernel in ("denied", "disabled"):
        job = start_job(saved_count, **settings)
        job.wait_for_exit(2)
        assert "unobserved = { inputs = [], side_effects = false }" in job.read_output()
        assert job.get_status()["saved_count"] == 0
        settings |= declare_unobserved(generator.choice(["data", "data/gauges/", data / "gauges/rain"]))
    if is_edited_during_run:
        job = start_job(saved_count + 2, **settings)
        job.wait_for_saved_count(saved_count)
    else:
        start_job(saved_count, **settings).wait_for_exit()
    workspace.run_command("sh", "-c", edit)
    workspace.write_file("barrier", "")
    if not is_edited_during_run:
        job = start_job(saved_count + 2, **settings)
    job.wait_for_exit(2)
    assert "data" in job.read_output()
    assert list_column(job, "stdout", "--status", "saved") == ["1"] * saved_count


def test_members_in_one_directory_are_refused_without_a_filter(workspace, compile_program):
    directory = workspace.directory
    script = (
        f"cd {directory}; echo {{x}} > in; touch {{x}}; until [ -e 0 -a -e 1 ]; do sleep 0.02; done; cat in"
    )
    configuration = workspace.write_configuration([describe_site(compile_program, "plain", workers=2)])
    job = run_table(
        workspace,
        format_numbered_table(2),
        "sh",
        "-c",
        script,
        configuration=configuration,
        expected_status=2,
    )
    assert f"write {directory}/in and read it back" in job.read_output()


def test_new_file_in_a_declared_directory_is_refused(workspace):
    configuration = workspace.write_configuration(
        [{"name": "home", "workers": 1}], **disable_observer("data")
    )
    settings = {"configuration": configuration, "options": ["--append"]}
    command = ["sh", "-c", f"cat {workspace.directory}/data/*"]
    workspace.write_file("data/first", "1")
    run_table(workspace, format_numbered_table(1), *command, **settings)
    workspace.write_file("data/second", "2")
    job = run_table(workspace, format_numbered_table(2), *command, expected_status=2, **settings)
    assert list_column(job, "stdout", "--status", "saved") == ["1"]


def test_attempt_is_repeated_if_a_declared_input_is_changed_and_restored(workspace):
    rain, marker = workspace.write_file("rain", "1"), workspace.directory / "marker"
    configuration = workspace.write_configuration([{"name": "home", "workers": 1}], **disable_observer(rain))
    script = f"[ -e {marker} ] || printf 22 > {rain}; cat {rain}; "
    script += f"[ -e {marker} ] || echo -n 1 > {rain}; : > {marker}"
    job = run_table(workspace, "x\n1\n", "sh", "-c", script, configuration=configuration)
    assert list_column(job, "stdout") == ["1"]


def test_declaration_needs_both_keys(workspace):
    configuration = workspace.write_configuration([{"name": "home", "workers": 1}], unobserved={"inputs": []})
    arguments = ["run", "--config", configuration, "--output", "output", "--", "true"]
    assert (
        "unobserved.side_effects: is missing" in workspace.run_metacomm(*arguments, expected_status=2).stderr
    )


@pytest.mark.parametrize("kernel", ["current", "plain"])
@pytest.mark.parametrize(
    ("script", "name"),
    [
        ("cat scale | ./model", "scale"),
        ('value=$(cat scale); echo "$value" | exec ./model', "scale"),
        ("sed s/a/b/ scale > $TMPDIR/scale.$$; ./model < $TMPDIR/scale.$$", "scale"),
        ("sh prepare | ./model", "prepare"),
    ],
)
def test_edit_of_a_file_that_only_the_wrapper_reads_is_refused(
    workspace, compile_program, kernel, script, name
):
    workspace.run_command("mpicc.metacomm", workspace.write_file("model.c", PIPED_SOURCE), "-o", "model")
    workspace.write_file("wrapper", f"#!/bin/sh\nTMPDIR=$(mktemp -d -p .)\n{script}\n", 0o755)
    configuration = workspace.write_configuration([describe_site(compile_program, kernel)])
    for value, expected_status in [(1, 0), (1, 0), (2, 2)]:
        workspace.write_file("scale", f"{value}\n")
        workspace.write_file("prepare", f"echo {value}\n")
        job = workspace.run_job("./wrapper", configuration=configuration, expected_status=expected_status)
    assert f" {name} (modified" in job.read_output()


def test_wrapper_with_a_setuid_program_needs_a_declaration(workspace):
    workspace.run_command("mpicc.metacomm", workspace.write_file("model.c", PIPED_SOURCE), "-o", "model")
    workspace.run_command("install", "-m", "4755", "/bin/echo", "print_scale")
    for declaration, expected_status in [({}, 2), (declare_unobserved(), 0)]:
        configuration = workspace.write_configuration([{"name": "home", "workers": 1}], **declaration)
        job = workspace.run_job(
            "sh",
            "-c",
            "./print_scale 1 | ./model",
            configuration=configuration,
            expected_status=expected_status,
        )
        assert ("starts the setuid program" in job.read_output()) == (expected_status == 2)


@pytest.mark.parametrize(
    ("check", "rejection"),
    [
        ("! grep -qs ERROR model.log", "looks for model.log"),
        ("test ! -e model.log", "looks for model.log"),
        ("! find . -name '*.log' | grep -q .", "lists its directory"),
        ("cp flow.txt copy; echo warning >&2; test -s copy", None),
        (f"{sys.executable} check.py", None),
    ],
)
def test_added_check_passes_only_if_it_needs_no_unsaved_file(workspace, check, rejection):
    workspace.write_file("check.py", "import json\nassert json.load(open('flow.txt')) == 1\n")
    command = ["sh", "-c", "echo 1 > flow.txt; echo ERROR > model.log"]
    options = ["--output-file", "flow.txt", "--shared-input", "check.py"]
    run_table(workspace, "x\n1\n", *command, options=options)
    job = run_table(
        workspace,
        "x\n1\n",
        *command,
        options=[*options, "--check", check],
        expected_status=2 if rejection else 0,
    )
    assert rejection is None or rejection in job.read_output()


@pytest.mark.parametrize(("rain", "expected_output"), [("old", "continued old\n"), ("new", "new\n")])
def test_checkpoint_is_continued_only_with_its_declared_inputs(workspace, rain, expected_output):
    path, barrier = workspace.write_file("rain", "old"), workspace.directory / "barrier"
    script = f"""[ ! -e state ] || exec echo continued $(cat state)
        cp {path} new; mv new state; until [ -e {barrier} ]; do sleep 0.02; done; echo $(cat state)"""
    configuration = workspace.write_configuration(
        [{"name": "home", "workers": 1}], checkpoint_interval="100ms", **disable_observer("rain")
    )
    settings = {"configuration": configuration, "options": ["--checkpoint", "state"]}
    job = start_table(workspace, "x\n1\n", "sh", "-c", script, **settings)
    wait_for_checkpoint(workspace, b"old")
    workspace.run_metacomm("cancel", "output")
    job.wait_for_exit(3)
    path.write_text(rain)
    barrier.touch()
    job = run_table(workspace, "x\n1\n", "sh", "-c", script, **settings)
    assert list_column(job, "stdout") == [expected_output]


def test_declared_directory_of_another_site_equals_the_masters(workspace):
    rain = workspace.write_file("data/rain", "1")
    away = {"name": "away", "workers": 1} | declare_unobserved("data")
    configuration = workspace.write_configuration([{"name": "home", "workers": 0}, away])
    job = run_table(
        workspace, format_numbered_table(3), "sh", "-c", f"cat {rain}", configuration=configuration
    )
    assert list_column(job, "stdout") == ["1"] * 3


def test_unit_may_start_its_own_linked_program(workspace):
    source = """
    #include <metacomm.h>
    #include <stdlib.h>
    static int compute_result(uint64_t unit_id, const void* input, void* result, void* context) {
      return *(int*)result = system("./model helper");
    }
    int main(int argument_count, char** arguments) {
      if (argument_count > 1) return 0;
      return mc_run_ensemble(
          &(mc_ensemble){.unit_count = 2, .result_type = MPI_INT, .compute_result = compute_result});
    }
    """
    workspace.run_command("mpicc.metacomm", workspace.write_file("model.c", source), "-o", "model")
    job = workspace.run_job("./model", options=["--workers", 1])
    assert "not observed" not in str(job.get_status()["warnings"])


def test_added_worker_that_cannot_be_observed_does_not_end_the_job(workspace, compile_program):
    barrier = f"/proc/self/root{workspace.directory}/barrier"
    script = f"until [ {{x}} = 0 -o -e {barrier} ]; do sleep 0.02; done"
    configuration = workspace.write_configuration([{"name": "home", "workers": 1}], order="id")
    job = start_table(workspace, format_numbered_table(3), "sh", "-c", script, configuration=configuration)
    job.wait_for_saved_count(1)
    prefix = describe_site(compile_program, "denied")["command_prefix"]
    program = (job.output_directory / "table_program").read_text().split()
    worker = workspace.run_command(
        *prefix, "metacomm", "worker", "--job", "output", "--", *program, expected_status=None
    )
    assert worker.returncode != 0 and "cannot be observed" in worker.stderr
    workspace.write_file("barrier", "")
    job.wait_for_exit()
