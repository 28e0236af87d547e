"""A Python run outlives the host of its script."""

from python_scripts import write_script
from simulated_hosts import HOST_VARIABLE, HOSTS, ORIGIN, SimulatedHosts


def test_map_ends_on_another_host(workspace, python):
    hosts = SimulatedHosts(workspace, "ssh", [])
    hold_path = workspace.write_file("hold", "")
    script = f"""
        def double(x):
            while x == 0 and os.path.exists("{hold_path}"):
                time.sleep(0.05)
            return 2 * x

        metacomm.map(double, {{"x": range(40)}}, output=sys.argv[1], config="{hosts.configuration}")
    """
    hosts.get_disk(ORIGIN).mkdir()
    command = [python, write_script(workspace, script), hosts.get_output_directory(ORIGIN)]
    workspace.start_command(*command, environment={HOST_VARIABLE: ORIGIN})
    hosts.wait_for_takeover_availability(ORIGIN)
    hosts.kill_host(ORIGIN, loses_disk=True)
    hosts.wait_for_takeover_availability(HOSTS[-1], [ORIGIN])
    hold_path.unlink()
    hosts.wait_for_status(HOSTS[-1], lambda status: status["exit_status"] == 0)
    rows = hosts.get_job(HOSTS[-1]).export_rows()
    assert [(int(row["x"]), int(row["value"])) for row in rows] == [(x, 2 * x) for x in range(40)]
