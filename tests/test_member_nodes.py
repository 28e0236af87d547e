"""Members on several nodes: --nodes and metacomm-rsh (docs/resources.md)."""

import contextlib
import fcntl

import psutil
import pytest
from batch_systems import GridEngine, Slurm
from harness import declare_unobserved, wait_until
from launcher_support import assign_ports
from resource_support import write_host_configuration, write_rows

HOSTS = {"count": 3, "cores": 2, "memory": "1GiB", "gpus": 2}
TABLE = ["--table", "rows.csv"]


def run_members(workspace, script, *options, rows=({"x": 0},), expected_status=0, **settings):
    write_rows(workspace, rows)
    workspace.write_file("member.sh", "#!/bin/sh\n" + script, 0o755)
    configuration = write_host_configuration(workspace, HOSTS, **settings)
    job = workspace.start_job("./member.sh", configuration=configuration, options=[*TABLE, *options])
    if expected_status is not None:
        job.wait_for_exit(expected_status)
    return job


def test_each_member_has_its_own_count_of_nodes(workspace):
    script = """
for host in $(cat "$METACOMM_HOST_FILE"); do
  metacomm-rsh $host 'echo $METACOMM_HOST $METACOMM_UNIT_ID $METACOMM_CORES $CUDA_VISIBLE_DEVICES >> lines'
done
head -n 1 "$METACOMM_HOST_FILE" | grep -qx "$METACOMM_HOST" && cat lines
"""
    node_counts = [1, 3, 2, 2, 1, 3, 2, 1]
    rows = [{"nodes": count} for count in node_counts]
    job = run_members(workspace, script, "--nodes", "{nodes}", "--cores", "1", "--gpus", "1", rows=rows)
    for unit_id, row in enumerate(job.export_rows()):
        lines = [line.split() for line in row["stdout"].splitlines()]
        assert len({host for host, *_ in lines}) == len(lines) == node_counts[unit_id]
        assert all(words[1:] in ([str(unit_id), "1", "0"], [str(unit_id), "1", "1"]) for words in lines)


def test_remote_shell_passes_streams_and_status(workspace):
    script = """
other=$(tail -n 1 "$METACOMM_HOST_FILE")
seq 300000 | metacomm-rsh -x $other 'cat; echo warning >&2;' exit 7 2> errors | cksum
metacomm-rsh $other exit 7
echo $? $(cat errors)
metacomm-rsh elsewhere true 2>&1
echo $?
"""
    checksum = workspace.run_command("sh", "-c", "seq 300000 | cksum").stdout.strip()
    assert run_members(workspace, script, "--nodes", "2").export_rows()[0]["stdout"].splitlines() == [
        checksum,
        "7 warning",
        "metacomm-rsh: error: elsewhere is not among the hosts in $METACOMM_HOST_FILE",
        "255",
    ]


def test_mpich_program_runs_on_three_nodes(workspace):
    program = workspace.compile_program("programs/node_ring.c", compiler="mpicc.mpich")
    script = f'mpiexec.hydra -f "$METACOMM_HOST_FILE" -ppn 2 -n 6 {program}\n'
    job = run_members(workspace, script, "--nodes", "3", "--cores", "2", rows=[{"x": 0}, {"x": 1}])
    for row in job.export_rows():
        assert sorted(row["stdout"].split()) == [f"s0-{rank // 2}" for rank in range(6)]


def test_member_with_more_nodes_than_its_site_fails(workspace):
    run_members(workspace, "true", "--nodes", "4", expected_status=1)
    assert "it needs 4 nodes with 1 core each" in workspace.run_metacomm("failures", "output").stdout


def is_running(pid):
    with contextlib.suppress(psutil.NoSuchProcess):
        return psutil.Process(pid).status() != psutil.STATUS_ZOMBIE
    return False


def test_no_process_outlives_its_attempt(workspace):
    script = """
metacomm-rsh $(tail -n 1 "$METACOMM_HOST_FILE") 'setsid sleep 600 > /dev/null 2>&1 & printf %s $!'
"""
    gate = workspace.write_file("gate", "").open()
    fcntl.flock(gate, fcntl.LOCK_EX)
    script += f"[ $METACOMM_UNIT_ID = 0 ] || flock --shared {gate.name} true\n"
    job = run_members(workspace, script, "--nodes", "2", rows=[{"x": 0}, {"x": 1}], expected_status=None)
    job.wait_for_saved_count(1)
    assert not is_running(int(job.export_rows()[0]["stdout"]))
    gate.close()
    job.wait_for_exit()


@pytest.mark.parametrize("node_index", [0, 1])
def test_loss_of_a_node_ends_the_attempt_which_does_not_count(workspace, node_index):
    record = workspace.directory / "first-attempt"
    script = f"""
[ ! -e {record} ] || exit 0
for host in $(cat "$METACOMM_HOST_FILE"); do
  metacomm-rsh $host 'echo $METACOMM_HOST $$ > pid-$METACOMM_HOST; exec sleep 600' &
  until [ -s pid-$host ]; do sleep 0.05; done
  cat pid-$host >> pids
done
cp pids {record}.new && mv {record}.new {record}
wait $!
exit 1
"""
    settings = {"max_attempts": 1, "reissue_timeout": "6s", "ignored_paths": [f"{record}*"]}
    job = run_members(workspace, script, "--nodes", "2", expected_status=None, **settings)
    wait_until(record.exists, description="the first attempt")
    nodes = [line.split() for line in record.read_text().splitlines()]
    host_index = nodes[node_index][0].removeprefix("s0-")
    workspace.write_file(
        "faults.toml",
        f'[[fault]]\nat = "0s"\naction = "kill"\nrole = "host"\nsite = "s0"\nindex = {host_index}\n',
    )
    workspace.run_metacomm("testbed", "faults", "output", "faults.toml")
    job.wait_for_exit()
    assert job.export_rows()[0]["status"] == "saved"
    assert not any(is_running(int(pid)) for _, pid in nodes)


ON_LAST_NODE = 'metacomm-rsh $(tail -n 1 "$METACOMM_HOST_FILE") '


def test_edit_of_a_file_that_only_a_further_node_reads_ends_a_resume(workspace):
    levee_path = workspace.write_file("levee.txt", "3")
    script = ON_LAST_NODE + f"'cat {levee_path} > height; cat height'\n"
    run_members(workspace, script, "--nodes", "2")
    rows = [{"x": index} for index in range(4)]
    run_members(workspace, script, "--nodes", "2", "--append", rows=rows[:3])
    levee_path.write_text("45")
    job = run_members(workspace, script, "--nodes", "2", "--append", rows=rows, expected_status=2)
    assert "levee.txt" in job.read_output()
    assert [row["stdout"] for row in job.export_rows() if row["status"] == "saved"] == ["3"] * 3


def test_unit_whose_further_node_has_side_effects_is_not_repeated_by_a_check(workspace):
    prefix = workspace.directory / "depth"
    script = ON_LAST_NODE + f"'date +%N > {prefix}-$METACOMM_UNIT_ID'\n"
    run_members(workspace, script, "--nodes", "2", "--cores", "1")
    contents = (workspace.directory / "depth-0").read_text()
    options, rows = ["--nodes", "2", "--cores", "2", "--append"], [{"x": 0}, {"x": 1}]
    job = run_members(workspace, script, *options, rows=rows, expected_status=2)
    assert "was not checked" in job.read_output()
    run_members(workspace, script, *options, "--accept-changes", rows=rows)
    assert (workspace.directory / "depth-0").read_text() == contents
    assert (workspace.directory / "depth-1").exists()


def test_rerun_gives_the_threads_and_a_host_file(workspace):
    script = """
for host in $(cat "$METACOMM_HOST_FILE"); do
  metacomm-rsh $host 'echo $OMP_NUM_THREADS $METACOMM_CORES $METACOMM_MEMORY'
done
"""
    run_members(workspace, script, "--nodes", "{x}", "--cores", "2", "--memory", "256MiB", rows=[{"x": 3}])
    completed = workspace.run_metacomm("rerun", "output", "0")
    assert completed.stdout == f"2 2 {256 << 20}\n" * 3
    assert "identical" in completed.stderr


def test_srun_by_its_path_is_refused_for_more_nodes_than_the_member_has(workspace):
    cluster = Slurm(workspace)
    site = cluster.describe_site(nodes=2) | {"cores_per_worker": 2}
    configuration = workspace.write_configuration(
        [*assign_ports([{"name": "home", "workers": 0}]), site], **declare_unobserved()
    )
    write_rows(workspace, [{"x": 0}])
    command = ["sh", "-c", "/usr/bin/srun --nodes=2 --ntasks=2 printenv SLURMD_NODENAME"]
    job = workspace.run_job(*command, configuration=configuration, options=TABLE, expected_status=2)
    assert "srun asks for 2 nodes, but the member has 1" in job.read_output()
    job = workspace.run_job(*command, configuration=configuration, options=[*TABLE, "--nodes", "2"])
    assert len(set(job.export_rows()[0]["stdout"].split())) == 2


def test_allocations_on_one_machine_are_separate_nodes(workspace):
    site = GridEngine(workspace).describe_site(nodes=2)
    configuration = workspace.write_configuration([*assign_ports([{"name": "home", "workers": 0}]), site])
    write_rows(workspace, [{"x": 0}])
    script = "for host in $(cat $METACOMM_HOST_FILE); do metacomm-rsh $host 'echo $METACOMM_HOST'; done"
    job = workspace.run_job("sh", "-c", script, configuration=configuration, options=[*TABLE, "--nodes", "2"])
    first_name, second_name = job.export_rows()[0]["stdout"].split()
    assert second_name == f"job2-{first_name}"


def test_checkpoint_is_discarded_after_an_edit_of_an_input_of_a_further_node(workspace):
    levee_path, hold_path = workspace.write_file("levee.txt", "3"), workspace.write_file("hold", "")
    script = f"""
height=$({ON_LAST_NODE} cat {levee_path})
test -e state || printf $height > state
while test -e {hold_path}; do sleep 0.1; done
echo $(cat state) $height
"""
    options = ["--nodes", "2", "--checkpoint", "state"]
    settings = {"checkpoint_interval": "100ms", "ignored_paths": ["hold"]}
    job = run_members(workspace, script, *options, expected_status=None, **settings)
    # A checkpoint's header is written last.
    pattern = "output/testbed/sites/s0/*/gateways/*/checkpoints/*"
    wait_until(lambda: any(any(path.read_bytes()[:128]) for path in workspace.directory.glob(pattern)))
    workspace.run_metacomm("cancel", "output")
    job.wait_for_exit(3)
    levee_path.write_text("45")
    hold_path.unlink()
    assert run_members(workspace, script, *options, **settings).export_rows()[0]["stdout"] == "45 45\n"
