"""Files that the arguments of a C program name, after a launch that was killed (docs/files.md)."""

import pytest
from harness import wait_until
from revision_support import Probe
from simulated_hosts import stop_processes

pytestmark = pytest.mark.parametrize("is_observed", [True, False], ids=["observed", "unobserved"])


class ProbeWithFile(Probe):
    """Its command names `file_name`. Each unit reads the file `external`."""

    def __init__(self, workspace, file_name, is_observed):
        super().__init__(workspace, file_name)
        sites = [{"name": "local", "workers": 2}]
        self.options = ["--config", workspace.write_configuration(sites, observe=is_observed)]

    def get_command(self):
        return [*super().get_command(), self.part]

    def kill_launch(self):
        stop_processes(self.workspace.find_live_processes)
        self.workspace.kill_live_processes()
        self.release()


@pytest.mark.parametrize("has_contents", [False, True])
def test_file_that_a_killed_launch_has_written_is_not_compared(workspace, has_contents, is_observed):
    # An edit of a file that observed units read would end the launch.
    probe = ProbeWithFile(workspace, "summary" if is_observed else "external", is_observed)
    if has_contents:
        probe.change(1)
    job = probe.start_held()
    with (workspace.directory / probe.part).open("a") as file:
        # The units' value stays 1.
        file.write("\nline" if has_contents else "1")
    if has_contents:
        [log_path] = job.output_directory.glob("log/*.log")
        wait_until(lambda: b"modified" in log_path.read_bytes(), description="the record of the change")
    probe.kill_launch()
    probe.run()


def test_older_file_that_replaces_the_input_of_a_killed_launch_is_refused(workspace, is_observed):
    probe = ProbeWithFile(workspace, "external", is_observed)
    older_path = workspace.write_file("older", "2")
    probe.change(1)
    probe.start_held()
    probe.kill_launch()
    older_path.rename(workspace.directory / "external")
    assert "file external (" in probe.run(expected_status=2).read_output()
