"""The rules of a table run in a study: changed inputs, differing sites, and two executions of one row."""

import fcntl
import math
import os
import signal
import sys

import psutil
import pytest
from harness import DEFAULT_TIMEOUT, wait_until
from study_file_support import list_cells, run_study, start_study, write_study

LINKS = [{"sites": ["home", "away"], "emulate": {"delay": "1ms"}}]
# Each result has a random number, which shows whether the row has run again.
NONCE = "od -An -N3 -tu4 /dev/urandom > nonce"
OUTPUTS = 'output_column = ["y=-,shape=scalar"]\noutput_file = ["nonce=nonce"]'


def write_three_stages(workspace, table="x\n1\n2\n"):
    """`c` reads `b`, which reads `a`. Stage S adds $S_TERM, data/S.txt and 1000 if data/S.flag exists."""
    data_directory = workspace.directory / "data"
    text = 'table = "rows.csv"\n'
    for name, argument in [("a", "{x}"), ("b", "{a.y}"), ("c", "{b.y}")]:
        if not (workspace.directory / f"{name}.sh").exists():
            workspace.write_file(f"data/{name}.txt", "0\n")
            script = f"""#!/bin/sh
                {NONCE}
                flag=0; test -e {data_directory}/{name}.flag && flag=1000
                echo $(($1 * 1 + $(cat {data_directory}/{name}.txt) + flag + ${{{name.upper()}_TERM:-0}}))
                """
            workspace.write_file(f"{name}.sh", script, 0o755)
        text += f'[[stage]]\nname = "{name}"\ncommand = ["./{name}.sh", "{argument}"]\n{OUTPUTS}\n'
    write_study(workspace, text, table)


def edit_file(workspace, name, old_text, new_text):
    path = workspace.directory / name
    path.write_text(path.read_text().replace(old_text, new_text))


def read_nonces(job):
    return {stage: list_cells(job, stage, "nonce")[:2] for stage in "abc"}


def accept_change(workspace, job, expected_refusal, **arguments):
    """Returns the values of `c`, and the stages whose first rows have run again."""
    nonces = read_nonces(job)
    assert expected_refusal in run_study(workspace, expected_status=2, **arguments).read_output()
    job = run_study(workspace, "--accept-changes", **arguments)
    assert "earlier revision" not in job.read_output()
    repeated_stages = "".join(stage for stage, values in read_nonces(job).items() if values != nonces[stage])
    return [int(cell) for cell in list_cells(job, "c", "y")], repeated_stages


def test_accepted_changes_repeat_exactly_their_stages(workspace):
    write_three_stages(workspace)
    job = run_study(workspace)
    edit_file(workspace, "b.sh", "* 1", "* 2")
    assert accept_change(workspace, job, "of the stage b") == ([2, 4], "bc")
    edit_file(workspace, "a.sh", "* 1", "/ 1")
    assert accept_change(workspace, job, "of the stage a") == ([2, 4], "a")
    # No member of `c` has read it in this revision.
    workspace.write_file("data/c.txt", "10\n")
    assert accept_change(workspace, job, "c.txt") == ([12, 14], "c")
    workspace.write_file("data/b.flag", "")
    assert accept_change(workspace, job, "b.flag") == ([1012, 1014], "bc")


@pytest.mark.parametrize("has_edited_script", [False, True])
def test_accepted_variable_repeats_the_stage_that_names_it(workspace, has_edited_script):
    write_three_stages(workspace)
    job = run_study(workspace)
    workspace.environment["B_TERM"] = "5"
    if has_edited_script:
        edit_file(workspace, "c.sh", "* 1", "* 2")
    refusal = "of the stage c" if has_edited_script else "$B_TERM"
    assert accept_change(workspace, job, refusal) == ([12, 14] if has_edited_script else [6, 7], "bc")


@pytest.mark.parametrize("has_edited_script", [False, True])
def test_accepted_variable_that_no_stage_names_keeps_no_result(workspace, has_edited_script):
    write_three_stages(workspace)
    edit_file(workspace, "b.sh", "* 1", "+ 100 * $(env | grep -c ^RAIN_)")
    nonces = read_nonces(run_study(workspace))
    workspace.environment["RAIN_FACTOR"] = "2"
    if has_edited_script:
        edit_file(workspace, "c.sh", "* 1", "/ 1")
    job = run_study(workspace, "--accept-changes", expected_status=2)
    assert 'live_variables = ["RAIN_FACTOR"]' in job.read_output()
    assert list_cells(job, "b", "nonce")[:2] == nonces["b"]
    assert list_cells(run_study(workspace, "--recompute"), "c", "y") == ["101", "102"]


def write_away_configuration(workspace, **settings):
    sites = [{"name": "home", "workers": 0}, {"name": "away", "workers": 2}]
    return workspace.write_configuration(sites, LINKS, **settings)


def test_changed_file_of_a_stage_that_ran_at_another_site(workspace):
    write_three_stages(workspace)
    configuration = write_away_configuration(workspace)
    job = run_study(workspace, configuration=configuration)
    workspace.write_file("data/b.txt", "10\n")
    assert accept_change(workspace, job, "b.txt", configuration=configuration) == ([11, 12], "bc")


def test_changes_that_only_a_site_sees_repeat_their_stages(workspace):
    write_three_stages(workspace)
    configuration = write_away_configuration(workspace, site_files=["data"])
    workspace.write_file("other.sh", (workspace.directory / "c.sh").read_text(), 0o755)

    def write_rows(table):
        write_three_stages(workspace, table)
        edit_file(workspace, "study.toml", 'name = "c"', 'name = "c"\nprogram = { away = ["./other.sh"] }')

    write_rows("x\n1\n2\n")
    nonces = read_nonces(run_study(workspace, configuration=configuration))
    workspace.write_file("data/b.txt", "10\n")
    edit_file(workspace, "other.sh", "* 1", "* 2")
    write_rows("x\n1\n2\n3\n")
    job = run_study(workspace, "--append", "--accept-changes", configuration=configuration)
    assert list_cells(job, "c", "y") == ["22", "24", "26"]
    assert read_nonces(job)["a"] == nonces["a"]


@pytest.mark.parametrize("name", ["other.sh", "data/b.txt"])
def test_change_at_a_late_site_repeats_its_stage_of_a_finished_study(workspace, name):
    write_three_stages(workspace)
    workspace.write_file("other.sh", (workspace.directory / "b.sh").read_text(), 0o755)
    edit_file(workspace, "study.toml", 'name = "b"', 'name = "b"\nprogram = { away = ["./other.sh"] }')
    gate = workspace.write_file("gate", "").open()
    prefix = ["sh", "-c", f'flock --shared /proc/self/root{gate.name} true; exec "$@"', "sh"]
    sites = [{"name": "home", "workers": 0}, {"name": "away", "workers": 2, "command_prefix": prefix}]
    configuration = workspace.write_configuration(sites, LINKS, site_files=["data"])
    nonces = read_nonces(run_study(workspace, configuration=configuration))
    edit_file(workspace, name, *(["* 1", "+ 10"] if name == "other.sh" else ["0", "10"]))
    fcntl.flock(gate, fcntl.LOCK_EX)
    job = start_study(workspace, "--accept-changes", configuration=configuration)
    job.wait_for_status(lambda status: "waiting for a worker of site away" in status["message"])
    gate.close()
    job.wait_for_exit()
    assert list_cells(job, "c", "y") == ["11", "12"]
    assert read_nonces(job)["a"] == nonces["a"]


def test_batch_site_gets_an_allocation_to_compare_its_files(workspace):
    write_three_stages(workspace)
    batch = {"emulate_hosts": {"count": 1, "cores": 2}, "emulate_batch": {"queue_wait": "4s"}}
    sites = [{"name": "home", "workers": 0}, {"name": "away"} | batch]
    configuration = workspace.write_configuration(sites, LINKS, site_files=["data"])
    run_study(workspace, configuration=configuration)
    workspace.write_file("data/b.txt", "10\n")
    job = run_study(workspace, "--accept-changes", configuration=configuration)
    assert list_cells(job, "c", "y") == ["11", "12"]


def test_lost_site_data_of_a_row_with_side_effects_is_not_computed_again(workspace):
    text = f"""
        table = "rows.csv"
        [[stage]]
        name = "a"
        command = ["sh", "-c", "{NONCE}; cp nonce {workspace.directory}/note; echo {{x}} > data"]
        output_file = ["data=data,store=site"]
        [[stage]]
        name = "b"
        command = ["cat", "{{a.data}}"]
        """
    write_study(workspace, text, "x\n1\n")
    run_study(workspace)
    note = (workspace.directory / "note").read_text()
    (blob,) = workspace.directory.glob(f"output/**/*-{'?' * 16}/[0-9]*/*-{'?' * 32}-*")
    blob.unlink()
    workspace.run_metacomm("retry", "output", "--stage", "b", "--units", "0")
    assert "retry DIR --stage a --units 0" in run_study(workspace, expected_status=1).read_output()
    assert (workspace.directory / "note").read_text() == note
    workspace.run_metacomm("retry", "output", "--stage", "a", "--units", "0")
    assert list_cells(run_study(workspace), "b", "stdout") == ["1\n"]


def run_on_two_sites(workspace, command, expected_status, away_variable, **site_settings):
    """Stage `b` runs `command` at both sites, with the path of a temporary file of 100 kB."""
    # No member ends before both sites run one. The observer ignores paths below /proc.
    marker = f"/proc/self/root{workspace.directory}/started"
    wait = (
        f"touch {marker}.$METACOMM_SITE; until test -e {marker}.home -a -e {marker}.away; do sleep 0.1; done"
    )
    text = f"""
        table = "rows.csv"
        [[stage]]
        name = "a"
        command = ["sh", "-c", "{wait}; sleep 0.1; echo {{x}}; head -c 100000 /dev/zero > data"]
        output_file = ["data=data,store=temporary"]
        [[stage]]
        name = "b"
        command = ["sh", "-c", 'sleep 0.1; {command}', "sh", "{{a.data}}"]
        """
    write_study(workspace, text, "x\n" + "".join(f"{row}\n" for row in range(1, 41)))
    away = {"name": "away", "workers": 2, "command_prefix": ["env", away_variable]}
    sites = [site | site_settings for site in [{"name": "home", "workers": 1}, away]]
    configuration = workspace.write_configuration(sites, LINKS)
    return run_study(workspace, configuration=configuration, expected_status=expected_status).read_output()


def test_sites_with_other_data_in_a_later_stage_are_refused(workspace):
    workspace.write_file("levee.txt", "1\n")
    workspace.write_file("away/levee.txt", "2\n")
    settings = {"working_directory": workspace.directory / "away"}
    text = """
        table = "rows.csv"
        [[stage]]
        name = "a"
        command = ["echo", "{x}"]
        [[stage]]
        name = "b"
        command = ["cat", "levee.txt", "{a.stdout}"]
        """
    write_study(workspace, text)
    sites = [{"name": "home", "workers": 0}, {"name": "away", "workers": 2} | settings]
    job = run_study(workspace, configuration=workspace.write_configuration(sites, LINKS), expected_status=2)
    assert "levee.txt has other contents at site away" in job.read_output()


def test_sites_with_another_variable_of_a_later_stage_are_refused(workspace):
    assert "$FRICTION" in run_on_two_sites(workspace, "echo $FRICTION", 2, "FRICTION=2")


def test_stage_that_cannot_be_checked_is_named(workspace):
    text = """
        table = "rows.csv"
        [[stage]]
        name = "a"
        command = ["sh", "-c", "echo {x}; head -c 100000 /dev/zero > data"]
        output_file = ["data=data,store=temporary"]
        [[stage]]
        name = "b"
        command = ["sh", "-c", "wc -c < $1", "sh", "{a.data}"]
        """
    # The sites never run together, and the stores are too small to keep a file for the check.
    for index, options in enumerate([[], ["--append"]]):
        write_study(workspace, text, "x\n1\n2\n" + index * "3\n4\n")
        away = {"name": "away", "workers": index, "command_prefix": ["env", "UNUSED=1"]}
        sites = [site | {"store_size": "2MB"} for site in [{"name": "home", "workers": 1 - index}, away]]
        configuration = workspace.write_configuration(sites, LINKS)
        job = run_study(workspace, *options, configuration=configuration, expected_status=2 * index)
    output = job.read_output()
    assert "site away" in output and "was not checked in stage b" in output
    assert "was not checked in the stored fields of stage a" in output
    assert "result_tolerance = inf" in output
    run_study(workspace, configuration=workspace.write_configuration(sites, LINKS, result_tolerance=math.inf))


@pytest.mark.parametrize("differing_stage", ["a", "b", None])
def test_stage_whose_temporary_data_is_gone_is_checked(workspace, differing_stage):
    # The site away begins each stage after a saved row of it, and before the third row of the site home ends.
    # The observer ignores paths below /proc.
    marker = f"/proc/self/root{workspace.directory}/marker"
    script = f"""#!/bin/sh
        if [ $METACOMM_SITE = away ]; then
            touch {marker}.$1.away
            until test -e {marker}.$1.saved; do sleep 0.1; done
        elif ! mkdir {marker}.$1.first 2> /dev/null; then
            until test -e {marker}.$1.away; do sleep 0.1; done
        fi
        sleep 0.1
        term=0; [ $1 != {differing_stage} ] || term=$(({SITE_TERM}))
        [ $1 = a ] || echo $(($(wc -l < $2) + term)) > y
        [ $1 = b ] || yes $((1000 + $2 + term)) | head -n 20000 > data
        """
    workspace.write_file("model.sh", script, 0o755)
    text = """
        table = "rows.csv"
        [[stage]]
        name = "a"
        command = ["./model.sh", "a", "{x}"]
        output_column = ["data=data,store=temporary"]
        [[stage]]
        name = "b"
        command = ["./model.sh", "b", "{a.data}"]
        output_column = ["y=y,shape=scalar"]
        """
    write_study(workspace, text, "x\n" + "".join(f"{row}\n" for row in range(1, 21)))
    if differing_stage == "a":
        # That site may be refused before it reaches the second stage.
        workspace.write_file("marker.b.away", "")
    away = {"name": "away", "workers": 1, "command_prefix": ["env", "RAIN_FACTOR=2"]}
    # The stores are too small to keep a file for the check.
    sites = [site | {"store_size": "4MB"} for site in [{"name": "home", "workers": 1}, away]]
    job = start_study(workspace, configuration=workspace.write_configuration(sites, LINKS))
    for name in "ab":
        job.wait_for_status(
            lambda status, name=name: any(
                stage["name"] == name and stage["saved_count"] + stage["provisional_count"] > 0
                for stage in status["stages"]
            ),
            3 * DEFAULT_TIMEOUT,
        )
        workspace.write_file(f"marker.{name}.saved", "")
    job.wait_for_exit(2 if differing_stage else 0, 3 * DEFAULT_TIMEOUT)
    assert "was not checked" not in job.read_output()
    assert differing_stage is None or f"of stage {differing_stage}" in job.read_output()


# The first execution keeps writing through its open descriptor. The observer ignores paths below /proc.
STALE_MEMBER = """
import os, sys, time
markers = "/proc/self/root" + sys.argv[1]
with open(sys.argv[1] + "/peak.txt", "w", buffering=1) as peak:
    if not os.path.exists(markers + "/first"):
        os.symlink(str(os.getpid()), markers + "/first-pid")
        open(markers + "/first", "w").close()
        while True:
            peak.write("first\\n")
            time.sleep(0.01)
    peak.write("second\\n")
    time.sleep(0.5)
"""


def test_replaced_unit_is_killed_before_its_successor_writes(workspace):
    workspace.write_file("member.py", STALE_MEMBER)
    text = f"""
        table = "rows.csv"
        [[stage]]
        name = "a"
        command = ["echo", "{{x}}"]
        [[stage]]
        name = "b"
        command = ["{sys.executable}", "-S", "member.py", "{workspace.directory}", "{{a.stdout}}"]
        """
    write_study(workspace, text, "x\n1\n")
    job = start_study(
        workspace, configuration=workspace.write_configuration([{"name": "home", "workers": 2}])
    )
    wait_until((workspace.directory / "first").exists)
    job.wait_for_status(lambda status: status["running_units"])
    member = psutil.Process(int(os.readlink(workspace.directory / "first-pid")))
    worker_pids = {worker["pid"] for worker in job.find_processes("worker")}
    [worker] = [process for process in member.parents() if process.pid in worker_pids]
    worker.send_signal(signal.SIGSTOP)
    workspace.run_metacomm("retry", "output", "--stage", "a", "--units", "0")
    job.wait_for_exit()
    assert (workspace.directory / "peak.txt").read_text() == "second\n"


def test_resume_that_fails_its_check_names_no_unit_id(workspace):
    # The script does not name the variable, and only the rows of `b` depend on it.
    workspace.write_file("b.sh", "#!/bin/sh\necho $(($1 + 100 * $(env | grep -c ^RAIN_)))\n", 0o755)
    text = """
        table = "rows.csv"
        [[stage]]
        name = "a"
        command = ["echo", "{x}"]
        output_column = ["y=-,shape=scalar"]
        [[stage]]
        name = "b"
        command = ["./b.sh", "{a.y}"]
        output_column = ["y=-,shape=scalar"]
        """
    sites = [{"name": "home", "workers": 2}]
    write_study(workspace, text)
    run_study(workspace, configuration=workspace.write_configuration(sites))
    write_study(workspace, text, "x\n1\n2\n3\n4\n")
    workspace.environment["RAIN_FACTOR"] = "2"
    configuration = workspace.write_configuration(sites, live_variables=["RAIN_*"])
    job = run_study(workspace, "--append", configuration=configuration, expected_status=2)
    assert "of stage b" in job.read_output() and "--units" not in job.read_output()
    assert workspace.run_metacomm("retry", "output", "--disputed").stdout == "No unit is retried.\n"
    job = run_study(workspace, "--accept-changes", configuration=configuration)
    assert list_cells(job, "b", "y") == ["101", "102", "103", "104"]


@pytest.mark.parametrize("term", [0, 100])
def test_new_file_in_a_listing_is_checked_in_its_stage(workspace, term):
    workspace.write_file("terms/first", "1\n")
    text = f"""
        table = "rows.csv"
        [[stage]]
        name = "a"
        command = ["echo", "{{x}}"]
        output_column = ["y=-,shape=scalar"]
        [[stage]]
        name = "b"
        command = ["sh", "-c", 'echo $(({{a.y}} + $(cat {workspace.directory}/terms/* | paste -s -d +)))']
        output_column = ["y=-,shape=scalar"]
        """
    write_study(workspace, text)
    run_study(workspace)
    workspace.write_file("terms/second", f"{term}\n")
    write_study(workspace, text, "x\n1\n2\n3\n4\n")
    job = run_study(workspace, "--append", expected_status=2 if term else 0)
    if term:
        assert "of stage b" in job.read_output()
        job = run_study(workspace, "--accept-changes")
    assert list_cells(job, "b", "y") == [str(x + 1 + term) for x in range(1, 5)]


def write_rendezvous_stage(workspace, name, argument, term, keys=""):
    """No member of the stage ends before both sites run one. The observer ignores paths below /proc."""
    marker = f"/proc/self/root{workspace.directory}/started.{name}"
    script = f"""#!/bin/sh
        touch {marker}.$METACOMM_SITE
        until test -e {marker}.home -a -e {marker}.away; do sleep 0.1; done
        sleep 0.1
        echo $(($1 + {term}))
        """
    workspace.write_file(f"{name}.sh", script, 0o755)
    return f"""
        [[stage]]
        name = "{name}"
        command = ["./{name}.sh", "{argument}"]
        output_column = ["y=-,shape=scalar"]
        {keys}
        """


# It is 1000 at the site away. No script names the variable.
SITE_TERM = "1000 * $(env | grep -c ^RAIN_)"


@pytest.mark.parametrize("differing_stage", ["a", "b", None])
def test_each_stage_is_checked_although_one_has_side_effects(workspace, differing_stage):
    terms = {stage: SITE_TERM if stage == differing_stage else "0" for stage in "ab"}
    side_effect = f"$(echo 0 | tee {workspace.directory}/note.$METACOMM_UNIT_ID)"
    text = '        table = "rows.csv"' + write_rendezvous_stage(workspace, "a", "{x}", terms["a"])
    text += write_rendezvous_stage(workspace, "b", "{a.y}", f"{terms['b']} + {side_effect}")
    write_study(workspace, text, "x\n" + "".join(f"{row}\n" for row in range(1, 21)))
    if differing_stage == "a":
        # That site may be refused before it reaches the second stage.
        workspace.write_file("started.b.away", "")
    away = {"name": "away", "workers": 1, "command_prefix": ["env", "RAIN_FACTOR=2"]}
    configuration = workspace.write_configuration([{"name": "home", "workers": 1}, away], LINKS)
    job = run_study(workspace, configuration=configuration, expected_status=2 if differing_stage else 0)
    assert "was not checked" not in job.read_output()
    assert differing_stage is None or f"of stage {differing_stage}" in job.read_output()


def test_stage_on_several_nodes_is_checked(workspace):
    text = '        table = "rows.csv"' + write_rendezvous_stage(
        workspace, "a", "{x}", SITE_TERM, "nodes = 2"
    )
    write_study(workspace, text, "x\n" + "".join(f"{row}\n" for row in range(1, 9)))
    hosts = {"emulate_hosts": {"count": 2, "cores": 1}}
    sites = [{"name": "home"} | hosts, {"name": "away", "command_prefix": ["env", "RAIN_FACTOR=2"]} | hosts]
    job = run_study(workspace, configuration=workspace.write_configuration(sites, LINKS), expected_status=2)
    assert "does not reproduce a saved result" in job.read_output()


@pytest.mark.parametrize("keeps_results", [False, True])
def test_removed_data_file_is_refused_with_two_remedies(workspace, keeps_results):
    path = workspace.write_file("data/levee.txt", "10\n")
    script = f"{NONCE}; echo $(({{x}} + $(cat {path} || echo 0)))"
    text = f'table = "rows.csv"\n[[stage]]\nname = "a"\ncommand = ["sh", "-c", "{script}"]\n{OUTPUTS}\n'
    write_study(workspace, text, "x\n1\n2\n")
    run_study(workspace)
    os.remove(path)
    output = run_study(workspace, "--accept-changes", expected_status=2).read_output()
    assert "--stage a --units 0-1" in output and 'ignored_paths = ["data/levee.txt"]' in output
    if keeps_results:
        sites = [{"name": "local", "workers": 2}]
        configuration = workspace.write_configuration(sites, ignored_paths=["data/levee.txt"])
        job = run_study(workspace, "--accept-changes", configuration=configuration)
    else:
        workspace.run_metacomm("retry", "output", "--stage", "a", "--units", "0-1")
        job = run_study(workspace, "--accept-changes")
    assert [int(cell) for cell in list_cells(job, "a", "y")] == ([11, 12] if keeps_results else [1, 2])
