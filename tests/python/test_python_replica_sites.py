"""`metacomm.map` moves to another site, and a Pool waits for its own (docs/site-outages.md)."""

from harness import Job
from site_campaign import ROW_COUNT, Campaign

SCRIPT_HEAD = """
import fcntl
import time
import metacomm

def multiply(row):
    time.sleep(0.1)
    with open("gate") as gate:
        fcntl.flock(gate, fcntl.LOCK_SH)
    return 7 * row
"""


def start_script(workspace, python, text):
    campaign = Campaign(workspace)
    campaign.write_configuration()
    process = workspace.start_command(python, workspace.write_file("script.py", SCRIPT_HEAD + text))
    campaign.job = Job(workspace, workspace.directory / "output", process)
    campaign.save_more_results()
    return campaign


def test_python_map_moves(workspace, python):
    campaign = start_script(
        workspace,
        python,
        f"""
if __name__ == "__main__":
    results = metacomm.map(multiply, {{"row": range({ROW_COUNT})}}, output="output", config="job.toml")
    print("sum", sum(results["value"]))
""",
    )
    campaign.wait_for_takeover_availability()
    campaign.kill_site("home")
    campaign.wait_for_status(lambda status: status["master_site"] != "home")
    campaign.finish_job()
    assert f"sum {7 * sum(range(ROW_COUNT))}" in campaign.job.read_output()


def test_pool_waits_for_its_site(workspace, python):
    campaign = start_script(
        workspace,
        python,
        f"""
if __name__ == "__main__":
    with metacomm.Pool(output="output", config="job.toml") as pool:
        print("sum", sum(pool.map(multiply, range({ROW_COUNT}))))
""",
    )
    campaign.wait_for_status(lambda status: "a Pool's master stays" in status["takeover"]["reason"])
    other_view = campaign.observe_site("legacy")
    other_view.wait_for_status(lambda status: "a Pool's master stays" in status["takeover"]["reason"])
    campaign.inject_fault("cut", action="cut", site="home", duration="15s")
    campaign.injectors.pop("cut").wait()
    assert other_view.get_status()["master_site"] == "home"
    campaign.finish_job()
    assert f"sum {7 * sum(range(ROW_COUNT))}" in campaign.job.read_output()
