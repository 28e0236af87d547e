"""Large inputs, when the scratch directory is on another file system than the site's directory."""

import os
import socket
import tempfile

from harness import wait_until
from table_support import format_numbered_table, list_column, start_table


def test_large_input_is_a_private_pinned_regular_file_that_is_removed_at_the_end(workspace):
    path = workspace.write_file("terrain", "old")
    os.truncate(path, 300 << 20)
    gate = f"/proc/{os.getpid()}/root{workspace.directory}/gate"
    script = f"until [ $0 = 0 -o -e {gate} ]; do sleep 0.02; done; [ ! -h terrain ]; head -c 3 terrain; "
    script += "[ $0 != 2 ] || echo own > terrain"
    with tempfile.TemporaryDirectory(dir="/dev/shm") as scratch_directory:
        options = ["--shared-input", "terrain", "--scratch-directory", scratch_directory]
        job = start_table(workspace, format_numbered_table(6), "sh", "-ec", script, "{x}", options=options)
        job.wait_for_saved_count(1)
        path.write_text("new")
        job.kill_process("worker")
        workspace.write_file("gate", "")
        job.wait_for_exit()
        assert list_column(job, "stdout") == ["old"] * 6
        wait_until(lambda: not os.listdir(scratch_directory), description="the removal of the copy")


def test_workers_without_a_member_leave_no_copy(workspace):
    os.truncate(workspace.write_file("terrain", ""), 300 << 20)
    configuration = workspace.write_configuration([{"name": "home", "workers": 32}])
    with tempfile.TemporaryDirectory(dir="/dev/shm") as scratch_directory:
        options = ["--shared-input", "terrain", "--scratch-directory", scratch_directory]
        table = format_numbered_table(1)
        start_table(
            workspace, table, "true", "{x}", options=options, configuration=configuration
        ).wait_for_exit()
        wait_until(lambda: not os.listdir(scratch_directory), description="the removal of the copy")


def test_later_run_removes_the_copy_of_a_worker_that_was_killed_while_removing_it(workspace):
    # The worker has already removed the subdirectory that lists the copy's users.
    name = f"metacomm-{os.geteuid()}@{socket.gethostname()}.shared.0123456789abcdef"
    scratch_directory = workspace.directory / "scratch"
    (scratch_directory / name).mkdir(parents=True)
    (scratch_directory / name / "terrain").write_text("old")
    options = ["--scratch-directory", str(scratch_directory)]
    start_table(workspace, format_numbered_table(1), "true", "{x}", options=options).wait_for_exit()
    wait_until(lambda: not os.listdir(scratch_directory), description="the removal of the copy")
