"""The files that units read and write (docs/files.md)."""

import contextlib
import shutil
import sqlite3
import subprocess
import sys
from pathlib import Path

import psutil
import pytest
from harness import declare_unobserved, disable_observer, wait_until
from revision_support import HELD_UNIT, UNIT_COUNT, Probe, export_column
from table_support import format_numbered_table, list_column, run_table, start_table

# Multiplies the number in the file that its argument names, which it reads in main, by the unit id.
SETTINGS_SOURCE = """
#include <metacomm.h>
#include <stdio.h>
static int compute_result(uint64_t unit_id, const void* input, void* result, void* scale) {
  *(int*)result = *(int*)scale * (int)unit_id;
  return 0;
}
int main(int argument_count, char** arguments) {
  int scale = 0;
  if (fscanf(fopen(arguments[1], "r"), "%d", &scale) != 1) return 1;
  const int status = mc_run_ensemble(
      &(mc_ensemble){.unit_count = 4, .result_type = MPI_INT, .compute_result = compute_result,
                     .context = &scale});
  return fputs("9", fopen(arguments[2], "w")) < 0 || status != MC_SUCCESS;
}
"""
# Fortran opens every file for reading and writing.
FORTRAN_SOURCE = """
character(200) :: directory
integer :: rain
call get_command_argument(1, directory)
open(10, file=trim(directory) // '/rain')
open(11, file=trim(directory) // '/log', position='append')
read(10, *) rain
write(11, *) rain
flush(11)
call execute_command_line('while [ $METACOMM_UNIT_ID -ge 2 ] && [ ! -e ' // &
  trim(directory) // '/gate ]; do sleep 0.02; done')
print '(i0)', rain
end
"""


def format_barrier(directory):
    """Members 0 and 1 wait for each other."""
    return (
        f"touch {directory}/started_{{x}}; "
        f"until [ -e {directory}/started_0 -a -e {directory}/started_1 ]; do sleep 0.02; done"
    )


def list_warnings(job):
    return [warning for warning in job.get_status()["warnings"] if "not observed" in warning]


def test_resume_after_an_edit_needs_a_revision(workspace):
    probe = Probe(workspace, "external")
    probe.change(1)
    probe.run_half()
    probe.change(2)
    assert probe.run("--quiet", expected_status=2).read_output().count("file external (") == 1
    job = probe.run("--accept-changes")
    expected_values = [1] * HELD_UNIT + [2] * (UNIT_COUNT - HELD_UNIT)
    assert export_column(job, "external") == export_column(job, "revision") == expected_values
    probe.run()


def test_edit_during_a_run_ends_it_and_no_result_has_the_new_version(workspace):
    probe = Probe(workspace, "external")
    probe.change(1)
    job = probe.start_held()
    probe.change(2)
    probe.release()
    job.wait_for_exit(2)
    assert "file external (" in job.read_output()
    probe.change(1)
    job = probe.run()
    assert export_column(job, "external") == export_column(job, "revision") == [1] * UNIT_COUNT


@pytest.mark.parametrize("flags", [[], ["-fsanitize=address"]], ids=["observed", "unobserved"])
@pytest.mark.parametrize("output_name", ["summary", "scale"])
def test_file_that_main_reads_is_compared_unless_the_program_writes_it(workspace, output_name, flags):
    source = workspace.write_file("model.c", SETTINGS_SOURCE)
    workspace.run_command("mpicc.metacomm", *flags, source, "-o", "model")
    workspace.write_file("summary", "of an earlier job")
    declaration = declare_unobserved(*["scale"] * (output_name == "summary")) if flags else {}
    configuration = workspace.write_configuration([{"name": "home", "workers": 1}], **declaration)
    for scale, expected_status in [(1, 0), (2, 2 if output_name == "summary" else 0)]:
        workspace.write_file("scale", str(scale))
        job = workspace.run_job(
            "./model", "scale", output_name, configuration=configuration, expected_status=expected_status
        )
        assert ("file scale (" in job.read_output()) == (expected_status == 2)


@pytest.mark.parametrize(
    "call",
    [
        "chdir({!r})",
        "open({!r} + '/input', os.O_RDWR | os.O_CREAT)",
        "open({!r}, os.O_PATH)",
        "readlink({!r} + '/link')",
    ],
)
@pytest.mark.parametrize("does_appear", [True, False])
def test_directory_that_a_call_needs_is_a_tested_path(workspace, does_appear, call):
    directory = workspace.write_file("update/input", "1").parent
    (directory / "link").symlink_to("input")
    paths = [directory, workspace.directory / "moved"]
    if does_appear:
        paths[0].rename(paths[1])
        paths.reverse()
    hold_path = workspace.write_file("hold", "")
    # The cd of a shell may call stat(2) first.
    script = f"""import os, sys, time
while int(sys.argv[1]) >= 2 and os.path.exists({str(hold_path)!r}): time.sleep(0.02)
try: os.{call.format(str(directory))}
except OSError: print('missing')"""
    configuration = workspace.write_configuration(
        [{"name": "home", "workers": 1}], ignored_paths=["hold"], order="id"
    )
    command = [sys.executable, "-IS", "-c", script, "{x}"]
    job = start_table(workspace, format_numbered_table(4), *command, configuration=configuration)
    job.wait_for_saved_count(2)
    paths[0].rename(paths[1])
    hold_path.unlink()
    job.wait_for_exit(2)
    assert directory.name in job.read_output()


def test_failed_member_is_retried_with_its_corrected_file(workspace):
    workspace.write_file("rain/0", "1")
    workspace.write_file("rain/1", "malformed")
    command = ["sh", "-c", f"grep '[0-9]' {workspace.directory}/rain/{{x}}"]
    run_table(workspace, format_numbered_table(2), *command, expected_status=1)
    workspace.write_file("rain/1", "2")
    workspace.run_metacomm("retry", "output")
    assert list_column(run_table(workspace, format_numbered_table(2), *command), "stdout") == ["1\n", "2\n"]


@pytest.mark.parametrize("options", [["--shared-input", "model"], []], ids=["shared", "named"])
def test_only_staged_files_that_members_read_are_compared(workspace, options):
    workspace.write_file("model/run.sh", "cat model/rain")
    for name in ("rain", "notes", "plot.py"):
        workspace.write_file(f"model/{name}", "1")
    command, options = ["sh", "model/run.sh"], [*options, "--append"]
    run_table(workspace, format_numbered_table(1), *command, options=options)
    for name in ("notes", "plot.py", "results.csv"):
        workspace.write_file(f"model/{name}", "2")
    run_table(workspace, format_numbered_table(2), *command, options=options)
    workspace.write_file("model/rain", "2")
    job = run_table(workspace, format_numbered_table(3), *command, options=options, expected_status=2)
    assert "model/rain (" in job.read_output()


def test_static_fortran_model_shares_a_log_but_no_edited_input(workspace):
    source = workspace.write_file("model.f90", FORTRAN_SOURCE)
    workspace.run_command("gfortran", "-static", source, "-o", "model")
    workspace.write_file("rain", "1\n")
    workspace.write_file("log", "start\n")
    job = start_table(workspace, format_numbered_table(6), "./model", workspace.directory)
    job.wait_for_saved_count(2)
    workspace.write_file("rain", "2\n")
    workspace.write_file("gate", "")
    job.wait_for_exit(2)
    assert "file rain (" in job.read_output()
    assert set(list_column(job, "stdout", "--status", "saved")) == {"1\n"}


@pytest.mark.parametrize(
    ("write", "read", "is_refused"),
    [
        ("echo {x} > flow", "cat flow", True),
        ("echo {x} > flow.$$; mv flow.$$ flow", "cat flow", True),
        ("echo {x} > flow_{x}; ln -sf flow_{x} flow", "cat flow", True),
        ("mkdir -p {x}; echo {x} > {x}/rain; ln -sfn {x} flow", "cd flow; cat rain", True),
        ("echo {x} > link_{x}", "cat link_{x}", True),
        ("ln -sf input flow", "cat flow; echo {x}", False),
        ("echo {x} > flow_{x}", "cat flow_{x}", False),
        ("echo {x} > flow", "echo {x}", False),
        ("echo {x} >> flow", "tail -n 1 flow", True),
        ("echo {x} >> flow", "echo {x}", False),
        ("flock lock sh -c 'echo {x} >> flow'", "flock lock grep {x} flow", False),
        ("echo mesh > cache.$$; mv cache.$$ cache", "grep -q mesh cache; echo {x}", False),
        ("flock lock sh -c 'echo 1 > count'", "flock lock grep -q 1 count; echo {x}", False),
    ],
)
def test_members_that_run_in_one_directory(workspace, write, read, is_refused):
    directory = workspace.write_file("model/input", "").parent
    for index in range(2):
        (directory / f"link_{index}").symlink_to("flow")
    script = f"cd {directory}; {write}; {format_barrier(directory)}; {read}"
    job = run_table(workspace, format_numbered_table(2), "sh", "-c", script, expected_status=2 * is_refused)
    assert (f"write {directory}/flow and read it back" in job.read_output()) == is_refused
    assert all(row["stdout"] == row["x"] + "\n" for row in job.export_rows("--status", "saved"))


def test_attempt_with_a_failed_fork_is_not_saved(workspace):
    """The limit does not apply to root."""
    source = """
    #include <stdio.h>
    #include <sys/resource.h>
    #include <unistd.h>
    int main(int argument_count, char** arguments) {
      if (unlink(arguments[1]) == 0) {
        if (getuid() == 0 && setuid(65534) != 0) return 1;
        setrlimit(RLIMIT_NPROC, &(struct rlimit){0, 0});
      }
      const pid_t child = fork();
      if (child != 0) puts(child < 0 ? "default value" : "computed value");
    }
    """
    workspace.run_command("cc", workspace.write_file("model.c", source), "-o", "model")
    job = run_table(workspace, "x\n1\n", "./model", workspace.write_file("limit", ""))
    assert list_column(job, "stdout") == ["computed value\n"]


def write_unobservable_program(workspace, kind):
    if kind == "setuid":
        shutil.copy(shutil.which("grep"), workspace.directory / "model")
        (workspace.directory / "model").chmod(0o4755)
        return f"{workspace.directory}/model -c 'NoNewPrivs:.1' /proc/self/status; true"
    source = '#include <stdio.h>\n#include <sys/ptrace.h>\nint main(void) { printf("%ld\\n", RESULT); }'
    flags = {
        "ptrace": ["-DRESULT=ptrace(PTRACE_TRACEME,0,0,0)"],
        "sanitizer": ["-DRESULT=0L", "-fsanitize=address"],
    }
    workspace.run_command("cc", *flags[kind], workspace.write_file("model.c", source), "-o", "model")
    return f"{workspace.directory}/model"


@pytest.mark.parametrize("kind", ["setuid", "ptrace", "sanitizer"])
def test_program_that_cannot_be_observed_needs_a_declaration(workspace, kind):
    script = write_unobservable_program(workspace, kind)
    expected_output = workspace.run_command("sh", "-c", script).stdout
    configuration = workspace.write_configuration([{"name": "home", "workers": 1}], max_attempts=1)
    job = run_table(
        workspace,
        format_numbered_table(2),
        "sh",
        "-c",
        script,
        configuration=configuration,
        expected_status=2,
    )
    assert "the units of site home cannot be observed, because model " in job.read_output()
    assert job.get_status()["saved_count"] == job.get_status()["failed_count"] == 0
    workspace.write_configuration([{"name": "home", "workers": 1} | declare_unobserved()], max_attempts=1)
    job = run_table(workspace, format_numbered_table(2), "sh", "-c", script, configuration=configuration)
    assert list_column(job, "stdout") == [expected_output] * 2
    assert list_warnings(job)[0].startswith("units of site home are not observed, because model ")
    assert job.get_status()["worker_death_count"] == 0


@pytest.mark.parametrize("is_observed", [True, False])
def test_observe_setting(workspace, is_observed):
    observation = {} if is_observed else disable_observer()
    configuration = workspace.write_configuration([{"name": "home", "workers": 1}], **observation)
    command = [sys.executable, "-c", "print('TracerPid:\\t0' not in open('/proc/self/status').read())"]
    job = run_table(workspace, "x\n1\n", *command, configuration=configuration)
    assert list_column(job, "stdout") == [f"{is_observed}\n"]
    assert bool(list_warnings(job)) != is_observed


@pytest.mark.parametrize("is_observed", [True, False])
def test_unread_file_is_an_input_only_if_it_is_declared(workspace, is_observed):
    observation = {} if is_observed else disable_observer("rain")
    configuration = workspace.write_configuration([{"name": "home", "workers": 1}], **observation)
    rain, log = workspace.write_file("rain", "1"), workspace.write_file("log", "start")
    command = ["sh", "-c", f"echo {{x}} >> {log}", f"--rain={rain}"]
    settings = {"configuration": configuration, "options": ["--append"]}
    for row_count in (1, 2):
        run_table(workspace, format_numbered_table(row_count), *command, **settings)
    rain.write_text("2")
    for _ in range(2):
        job = run_table(
            workspace, format_numbered_table(3), *command, expected_status=0 if is_observed else 2, **settings
        )
        assert ("in: file rain (" in job.read_output()) != is_observed


@pytest.mark.parametrize(
    "statement",
    [
        "cat $file",
        'cp "${file}" copy; cat copy',
        'echo > "$file.log"; cat $file',
        '[ -f "$file" ] || echo 1 > "$file"; cat "$file"',
        "export file; echo > ${file}_log; sh -c 'cat $(printenv file)'",
        "cat $file; file=log; echo > $file",
    ],
)
def test_edit_of_a_file_in_a_variable_of_an_unobserved_script_ends_the_run(workspace, statement):
    configuration = workspace.write_configuration(
        [{"name": "home", "workers": 1}], order="id", **disable_observer("rain")
    )
    rain, gate = workspace.write_file("rain", "1"), workspace.directory / "gate"
    script = f'file="{rain}"; until [ $1 -lt 2 -o -e {gate} ]; do sleep 0.02; done; {statement}'
    workspace.write_file("run.sh", script)
    job = start_table(workspace, format_numbered_table(4), "sh", "run.sh", "{x}", configuration=configuration)
    job.wait_for_saved_count(2)
    rain.write_text("2")
    gate.touch()
    job.wait_for_exit(2)
    assert list_column(job, "stdout", "--status", "saved") == ["1"] * 2


@pytest.mark.parametrize(
    "statement", ['echo $1 >"$file"', "echo $1 | tee ${file}", 'echo $1 > a; mv a "$file"']
)
def test_unobserved_members_may_overwrite_a_file_in_a_variable(workspace, statement):
    configuration = workspace.write_configuration(
        [{"name": "home", "workers": 1}], order="id", **disable_observer(side_effects=True)
    )
    path = workspace.write_file("latest", "0")
    workspace.write_file("run.sh", f"file='{path}'\nif [ $1 = 2 ]; then {statement}; fi")
    run_table(workspace, format_numbered_table(4), "sh", "run.sh", "{x}", configuration=configuration)
    assert path.read_text() == "2\n"


def test_edit_of_a_file_that_an_unobserved_script_names_ends_the_run(workspace):
    configuration = workspace.write_configuration(
        [{"name": "home", "workers": 1}], order="id", **disable_observer("rain")
    )
    rain, log, gate = (
        workspace.write_file("rain", "1"),
        workspace.write_file("log", "start"),
        workspace.directory / "gate",
    )
    script = f"[ $1 != 2 ] || echo >> {log}; until [ $1 -lt 4 -o -e {gate} ]; do sleep 0.02; done; cat {rain}"
    workspace.write_file("run.sh", script)
    job = start_table(workspace, format_numbered_table(8), "sh", "run.sh", "{x}", configuration=configuration)
    job.wait_for_saved_count(4)
    rain.write_text("2")
    gate.touch()
    job.wait_for_exit(2)
    assert "file rain (" in job.read_output()
    assert list_column(job, "stdout", "--status", "saved") == ["1"] * 4


@pytest.mark.parametrize("is_written", [True, False])
def test_members_may_share_a_database_in_wal_mode(workspace, is_written):
    path = workspace.directory / "runs.db"
    with contextlib.closing(sqlite3.connect(path)) as database:
        database.executescript("pragma journal_mode = wal; create table runs(x)")
    statement = "insert into runs values({x})" if is_written else "select * from runs"
    script = (
        f"import sqlite3; sqlite3.connect('{path}', timeout=60).executescript('{statement}'); print({{x}})"
    )
    for row_count in (20, 40):
        job = run_table(
            workspace, format_numbered_table(row_count), sys.executable, "-c", script, options=["--append"]
        )
        assert list_column(job, "stdout") == [f"{x}\n" for x in range(row_count)]


def test_member_that_takes_sigterm_with_sigwait_runs_again(workspace):
    pids = workspace.write_file("pids", "")
    script = f"""if True:
        import os, signal
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
        with open("{pids}", "a") as file:
            is_first_attempt = file.tell() == 0
            print(os.getpid(), file=file)
        if is_first_attempt:
            signal.sigwait([signal.SIGTERM])
        print("truncated" if is_first_attempt else "complete", {{x}})
    """
    job = start_table(workspace, format_numbered_table(1), sys.executable, "-c", script)
    psutil.Process(int(wait_until(pids.read_text))).terminate()
    job.wait_for_exit()
    assert list_column(job, "stdout") == ["complete 0\n"]


def test_edit_of_a_file_that_stays_open_ends_the_run(workspace):
    source = """
    #include <fcntl.h>
    #include <metacomm.h>
    #include <stdio.h>
    #include <unistd.h>
    static int compute_result(uint64_t unit_id, const void* input, void* result, void* context) {
      static int descriptor = -1;
      char text[32] = "1";
      for (int index = 0; unit_id == 0 && index < 300; ++index) {
        sprintf(text, "gauges/%d", index);
        close(open(text, O_RDONLY));
      }
      if (unit_id == 0) return 0;
      if (descriptor < 0) descriptor = open("rain", O_RDONLY);
      while (unit_id >= 3 && access("gate", F_OK) != 0) usleep(10000);
      return pread(descriptor, result, 1, 0) != 1;
    }
    int main(void) {
      mc_ensemble ensemble = {.unit_count = 6, .result_type = MPI_INT, .compute_result = compute_result};
      return mc_run_ensemble(&ensemble);
    }
    """
    for index in range(300):
        workspace.write_file(f"gauges/{index}", "1")
    rain = workspace.write_file("rain", "1")
    model = workspace.compile_program(workspace.write_file("model.c", source))
    configuration = workspace.write_configuration([{"name": "home", "workers": 1}], order="id")
    job = workspace.start_job(model, configuration=configuration)
    job.wait_for_saved_count(2)
    rain.write_text("2")
    workspace.write_file("gate", "")
    job.wait_for_exit(2)
    assert "file rain (" in job.read_output()


def test_units_may_pass_files_to_later_rounds(workspace):
    source = """
    #include <metacomm.h>
    #include <stdio.h>
    static int compute_result(uint64_t unit_id, const void* input, void* result, void* context) {
      FILE* file = fopen("state", unit_id % 2 == 0 ? "w" : "r");
      const int count = unit_id % 2 == 0 ? fprintf(file, "%d", (int)unit_id)
                                         : fscanf(file, "%d", (int*)result);
      return fclose(file) != 0 || count != 1;
    }
    static int plan_next_round(uint64_t unit_count, uint64_t* round_size, void* context) {
      *round_size = unit_count < 6;
      return 0;
    }
    int main(void) {
      mc_ensemble ensemble = {.unit_count = 1, .result_type = MPI_INT, .compute_result = compute_result};
      ensemble.plan_next_round = plan_next_round;
      return mc_run_ensemble(&ensemble);
    }
    """
    job = workspace.run_job(
        workspace.compile_program(workspace.write_file("model.c", source)), options=["--workers", 2]
    )
    assert [int(row["value"]) for row in job.export_rows()] == [0, 0, 0, 2, 0, 4]


def test_gateways_are_not_traced(workspace):
    probe = Probe(workspace)
    processes = probe.start_held().get_status()["processes"]
    gateway_ids = [process["pid"] for process in processes if process["role"] == "gateway"]
    assert gateway_ids
    assert all("TracerPid:\t0\n" in Path(f"/proc/{pid}/status").read_text() for pid in gateway_ids)


def test_mpi_program_is_not_traced(workspace):
    source = """
    #include <mpi.h>
    #include <stdlib.h>
    int main(void) {
      MPI_Init(NULL, NULL);
      MPI_Finalize();
      return system("grep -q 'TracerPid:.0$' /proc/self/status") != 0;
    }
    """
    workspace.run_command("mpicc.metacomm", workspace.write_file("model.c", source), "-o", "model")
    workspace.run_job("./model", options=["--workers", 1])


def test_members_and_their_children_keep_their_affinity(workspace):
    """The observer restricts a thread to one processor while it wakes it."""
    script = "grep Cpus_allowed: /proc/self/status; /usr/bin/nproc; taskset -p $$ | cut -d: -f2"
    script = f"unset OMP_NUM_THREADS; {script}"
    expected_output = workspace.run_command("sh", "-c", script).stdout
    job = run_table(workspace, format_numbered_table(200), "sh", "-c", script)
    assert set(list_column(job, "stdout")) == {expected_output}


def test_file_that_a_container_has_at_another_path_is_compared(workspace):
    unshare = ["unshare", "--map-root-user", "--mount"]
    if subprocess.run([*unshare, "true"], check=False).returncode != 0:
        pytest.skip("this host has no user namespaces")
    directory = workspace.write_file("data/rain", "1").parent
    # mount(8) is a setuid program. 4096 is MS_BIND.
    script = f"import ctypes; ctypes.CDLL(None).mount(b'{directory}', b'/mnt', 0, 4096, 0); open('/mnt/rain')"
    command = [*unshare, sys.executable, "-c", script]
    run_table(workspace, format_numbered_table(1), *command)
    workspace.write_file("data/rain", "2")
    job = run_table(workspace, format_numbered_table(2), *command, options=["--append"], expected_status=2)
    assert f"file data/rain (modified in {workspace.directory} on host " in job.read_output()
