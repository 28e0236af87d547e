"""The maps, captions and counts of a study on the status page, in headless Chromium."""

import fcntl

import numpy
import pytest
import xarray
from browser_support import start_browser
from harness import wait_until
from selenium.webdriver import ActionChains
from selenium.webdriver.support.ui import Select
from study_file_support import prepare_failing_study, run_study, start_study, write_study
from test_status_page import get_texts, open_page, point_at_plot, start_server, wait_for_text

CAPTION = "#ensemble figcaption"
# Returns the quadrants of the plot that have the darkest shade.
FIND_DARK_QUADRANTS = """
    const canvas = document.querySelector("#ensemble canvas");
    const { width, height } = canvas;
    const isDark = (x, y) => canvas.getContext("2d").getImageData(x * width, y * height, 1, 1).data[0] < 30;
    const points = { northwest: [0.3, 0.25], northeast: [0.8, 0.25],
      southwest: [0.3, 0.7], southeast: [0.8, 0.7] };
    return Object.keys(points).filter((name) => isDark(...points[name]));
"""
STAGE = """
    table = "rows.csv"
    [[stage]]
    name = "flood"
"""


@pytest.fixture
def browser(tmp_path):
    with start_browser(tmp_path / "browser") as driver:
        yield driver


def open_study_page(workspace, browser, job):
    open_page(browser, start_server(workspace, job.output_directory)[1])


def get_stage_cells(browser, label):
    return get_texts(browser, f'#stages [data-label="{label}"]')


@pytest.mark.parametrize(
    ("store", "dimensions", "longitudes"),
    [("temporary", ("lat", "lon"), [-98, -97]), ("master", ("lon", "lat"), [-97, -98])],
)
def test_map_has_north_at_the_top(workspace, browser, store, dimensions, longitudes):
    depth = xarray.DataArray(numpy.zeros((2, 2)), {"lat": [35, 36], "lon": longitudes}, dimensions)
    depth.loc[{"lat": 36, "lon": -98}] = 5
    depth.to_dataset(name="depth").to_netcdf(workspace.directory / "source.nc")
    stage = f"""
    command = ["sh", "-c", "cp {workspace.directory}/source.nc depth.nc # {{x}}"]
    output_array = ["depth=depth.nc,store={store}"]
    [[summary]]
    name = "hazard"
    field = "flood.depth"
    """
    write_study(workspace, STAGE + stage)
    open_study_page(workspace, browser, run_study(workspace))
    wait_for_text(browser, "#ensemble-legend", "no value")
    assert browser.execute_script(FIND_DARK_QUADRANTS) == ["northwest"]
    point_at_plot(browser)
    canvas = browser.find_element("css selector", "#ensemble canvas")
    ActionChains(browser).move_to_element_with_offset(canvas, -100, -100).perform()
    wait_for_text(browser, "#ensemble-readout", "lat 36, lon -98: ")
    assert [entry for entry in browser.get_log("browser") if entry["level"] == "SEVERE"] == []


def test_skipped_rows_count_as_in_a_summary(workspace, browser):
    stage = """
    where = ["x>2"]
    command = ["echo", "{x}", "{x}", "{x}", "{x}"]
    output_column = ["depth=-,shape=2x2", "peak=-,shape=scalar,column=1"]
    """
    write_study(workspace, STAGE + stage, "x\n1\n2\n3\n4\n")
    open_study_page(workspace, browser, run_study(workspace))
    wait_for_text(browser, "#ensemble-field", "flood.depth")
    Select(browser.find_element("id", "ensemble-missing")).select_by_value("0")
    wait_for_text(browser, CAPTION, "Skipped rows (2) count as 0.")
    assert point_at_plot(browser).endswith(": 50% of the members")
    Select(browser.find_element("id", "ensemble-field")).select_by_value("flood.peak")
    wait_for_text(browser, CAPTION, "median 1.5, 5–95% from 0 to 3.85. From 2 saved of 4 members. Skipped")
    assert "missing" not in get_texts(browser, CAPTION)[0]


@pytest.mark.parametrize(
    ("setting", "note"), [("allow_failures = true", "may be the extreme"), ("", "not written")]
)
def test_summary_names_its_maps_and_its_failures(workspace, browser, setting, note):
    stage = """
    command = ["sh", "-c", "test {x} != 2 && echo {x} 9"]
    output_column = ["depth=-,shape=1x2,store=temporary"]
    [[summary]]
    name = "hazard"
    field = "flood.depth"
    exceedance = [2]
    """
    write_study(workspace, f"    {setting}{STAGE}{stage}")
    open_study_page(workspace, browser, run_study(workspace, expected_status=0 if setting else 1))
    wait_for_text(browser, CAPTION, "1 member has failed")
    assert (caption := get_texts(browser, CAPTION)[0]).startswith("mean. ") and note in caption
    Select(browser.find_element("id", "ensemble-map")).select_by_visible_text("exceedance, threshold 2")
    wait_for_text(browser, CAPTION, "exceedance, threshold 2. ")


def test_largest_group_of_failures_comes_first(workspace, browser):
    stages = """
    where = ["x<1"]
    command = ["sh", "-c", "exit 3 # {x}"]
    [[stage]]
    name = "loss"
    command = ["sh", "-c", "exit 4 # {x}"]
    """
    write_study(workspace, STAGE + stages, "x\n0\n1\n")
    open_study_page(workspace, browser, run_study(workspace, expected_status=1))
    wait_until(lambda: get_texts(browser, "#failures summary b") == ["2 units of loss", "1 unit of flood"])


def test_retry_clears_the_failures_of_the_stages(workspace, browser):
    job = run_study(workspace, configuration=prepare_failing_study(workspace), expected_status=1)
    workspace.run_metacomm("retry", "output")
    open_study_page(workspace, browser, job)
    wait_until(lambda: get_stage_cells(browser, "Ready") == ["1", "0"])
    assert get_texts(browser, "#failed") + get_stage_cells(browser, "Failed") == ["0", "0", "0"]


def test_cancelled_study_has_no_running_row(workspace, browser):
    write_study(workspace, STAGE + '    command = ["sh", "-c", "sleep 1000 # {x}"]\n')
    job = start_study(workspace)
    wait_until(lambda: (job.output_directory / "job" / "job.json").exists())
    open_study_page(workspace, browser, job)
    wait_until(lambda: get_stage_cells(browser, "Running") == ["2"])
    workspace.run_metacomm("cancel", "output")
    wait_for_text(browser, "#state", "cancelled")
    assert get_stage_cells(browser, "Running") + get_stage_cells(browser, "Ready") == ["0", "3"]


def test_saved_rows_that_run_again_are_shown(workspace, browser):
    gate_path = workspace.write_file("gate", "")
    stage = f"""
    command = ["flock", "--shared", "{gate_path}", "echo", "{{x}}", "1"]
    output_column = ["depth=-,shape=2,store=temporary"]
    [[summary]]
    name = "hazard"
    field = "flood.depth"
    """
    write_study(workspace, STAGE + stage)
    run_study(workspace)
    write_study(workspace, STAGE + stage + "exceedance = [2]\n")
    with gate_path.open() as gate:
        fcntl.flock(gate, fcntl.LOCK_EX)
        job = start_study(workspace, "--accept-changes")
        open_study_page(workspace, browser, job)
        wait_for_text(browser, "#stages", "saved rows that run again")
    job.wait_for_exit()


def test_open_group_of_failures_follows_an_edit_of_the_table(workspace, browser):
    text = STAGE + '    command = ["sh", "-c", "exit 3 # {x}"]\n'
    write_study(workspace, text, "x\n11\n")
    open_study_page(workspace, browser, run_study(workspace, expected_status=1))
    wait_for_text(browser, "#failures summary", "1 unit of flood")
    browser.find_element("css selector", "#failures summary").click()
    wait_until(lambda: get_texts(browser, "#failures tbody td")[:2] == ["0", "11"])
    write_study(workspace, text, "x\n22\n")
    run_study(workspace, "--accept-changes", expected_status=1)
    wait_until(
        lambda: (
            browser.execute_script("document.querySelector('#failures details')?.setAttribute('open', '')")
            or get_texts(browser, "#failures tbody td")[:2] == ["0", "22"]
        )
    )


def test_waiting_count_has_a_label_on_a_phone(workspace, browser):
    write_study(workspace, STAGE + '    command = ["echo", "{x}"]\n')
    phone = {"width": 360, "height": 700, "deviceScaleFactor": 1, "mobile": True}
    browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", phone)
    open_study_page(workspace, browser, run_study(workspace))
    wait_for_text(browser, "#stages", "flood")
    script = "return getComputedStyle(document.querySelector('#stages td:nth-child(2)'), '::before').content"
    assert browser.execute_script(script) == '"Waiting"'
