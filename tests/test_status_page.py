"""`metacomm status --serve`: the page in headless Chromium, the metrics, and the access rules."""

import fcntl
import http.client
import json
import os
import re
import time
from urllib.parse import parse_qs, urlsplit

import numpy
import psutil
import pytest
import xarray
from browser_support import start_browser
from harness import wait_until
from launcher_support import finish_job, hold_unit, wait_for_workers
from prometheus_client.parser import text_string_to_metric_families
from selenium.webdriver import ActionChains
from selenium.webdriver.support.ui import Select
from study_file_support import prepare_failing_study, run_study, write_study
from table_support import format_numbered_table, run_copies, run_table, start_table

MARKUP = "<img src=x onerror=\"document.title='injected'\"><b>bold</b>"


@pytest.fixture(scope="module")
def browser(tmp_path_factory):
    driver = start_browser(tmp_path_factory.mktemp("browser"))
    yield driver
    driver.quit()


def start_server(workspace, output_directory):
    """Returns the server's process and URL."""
    process = workspace.start_command("metacomm", "status", output_directory, "--serve")
    url = wait_until(process.log_path.read_text, description="the server's address").strip()
    assert url.startswith("http://127.0.0.1:")
    return process, url


def get_token(url):
    return parse_qs(urlsplit(url).query)["token"][0]


def send_request(url, path, method="GET", host=None, token=None):
    """Returns the status code and the body. `token` replaces that of `url`; if empty, none is sent."""
    token = get_token(url) if token is None else token
    headers = {"Authorization": f"Bearer {token}"} if token else {}
    connection = http.client.HTTPConnection(urlsplit(url).netloc, timeout=60)
    connection.request(method, path, headers=headers if host is None else {**headers, "Host": host})
    with connection.getresponse() as response:
        return response.status, response.read().decode()


def get_metrics(url):
    """Maps (name, label values...) to values."""
    families = text_string_to_metric_families(send_request(url, "/metrics")[1])
    return {
        (sample.name, *sample.labels.values()): sample.value
        for family in families
        for sample in family.samples
    }


def get_texts(browser, selector):
    script = "return [...document.querySelectorAll(arguments[0])].map((element) => element.textContent)"
    return browser.execute_script(script, selector)


def wait_for_text(browser, selector, expected_text):
    wait_until(
        lambda: any(expected_text in text for text in get_texts(browser, selector)),
        description=f"{expected_text!r} in {selector}",
    )


def open_page(browser, url):
    browser.get("about:blank")
    browser.get_log("browser")
    browser.get(url)


def test_page_follows_a_death_and_a_cut_and_keeps_the_history(workspace, compile_program, browser):
    configuration = workspace.write_three_site_configuration(
        emulate={"bandwidth": "20Mbit/s", "delay": "20ms", "queue": "500ms"}
    )
    hold_path = hold_unit(workspace)
    job = workspace.start_job(
        compile_program("programs/scheduling_probe.c"), 1200, 20, 4, configuration=configuration
    )
    wait_for_workers(job, 6)
    server, url = start_server(workspace, job.output_directory)
    open_page(browser, url)
    wait_until(lambda: len(get_texts(browser, ".site.connected, .link.up")) == 6)
    assert get_texts(browser, "#state") == ["running"]
    wait_for_text(browser, '.site[data-name="legacy"]', "ppc32")
    wait_for_text(browser, "#master", job.get_status()["master_host"])
    wait_for_text(browser, '.link[data-sites="x86 arm"] [data-label="Throughput"]', "kb/s")
    wait_for_text(
        browser, '.link[data-sites="x86 arm"] [data-label="Compression"]', "\N{MULTIPLICATION SIGN}"
    )

    job.kill_process("worker", site="arm")
    wait_until(lambda: get_texts(browser, "#deaths") == ["1"])
    workspace.run_metacomm("testbed", "cut", job.output_directory, "legacy")
    wait_for_text(browser, "#outages", "Site legacy has been unreachable since")
    assert get_texts(browser, '.site.unreachable[data-name="legacy"] .stale')[0] == "2"
    wait_until(lambda: len(get_texts(browser, ".link.down")) == 2 and get_texts(browser, "#rate-chart .cut"))
    metrics = get_metrics(url)
    assert metrics["metacomm_site_connected", "legacy"] == 0
    assert metrics["metacomm_link_up", "x86", "legacy"] == 0
    assert metrics["metacomm_link_round_trip_seconds", "x86", "arm"] >= 0.04
    assert metrics["metacomm_worker_deaths_total",] == 1

    workspace.run_metacomm("testbed", "heal", job.output_directory, "legacy")
    finish_job(job, hold_path)
    wait_for_text(browser, "#state", "complete")
    assert browser.find_element("id", "duration").text.endswith(" s")
    assert set(get_texts(browser, '[data-label="Backlog"]')) == {"0 B"}
    assert browser.get_log("browser") == []
    server.terminate()
    assert server.wait(60) == 0
    wait_for_text(browser, "#connection-error:not([hidden])", "Its data is from")

    _, url = start_server(workspace, job.output_directory)
    open_page(browser, url)
    wait_for_text(browser, "#saved", "1,200")
    assert get_texts(browser, "#rate-chart .area") == ["x86", "legacy", "arm"]
    assert get_texts(browser, "#backlog-chart .cut")
    samples = json.loads(send_request(url, "/history.json")[1])["samples"]
    assert any(sample["sites"]["x86"]["rate"] > 0 for sample in samples)
    assert get_metrics(url)["metacomm_saved_units",] == 1200


def test_failures_are_grouped_and_text_stays_text(workspace, browser):
    workspace.write_file("members.csv", "status,name\n3,<u>a\n3,b\n0,c\n4,d\n3,e\n")
    workspace.write_file("message", MARKUP)
    command = ["sh", "-c", 'cat "$0" >&2; exit "$1"', workspace.directory / "message", "{status}"]
    options = ["--table", "members.csv", "--workers", 2]
    job = workspace.run_job(*command, output="<i>output", options=options, expected_status=1)
    workspace.run_metacomm("exclude", job.output_directory, "n[1-2]")
    assert (
        "is a site"
        in workspace.run_metacomm("exclude", job.output_directory, "local", expected_status=2).stderr
    )
    open_page(browser, start_server(workspace, job.output_directory)[1])
    wait_for_text(browser, "summary", MARKUP)
    assert get_texts(browser, "summary b") == ["3 units", "1 unit"]
    assert get_texts(browser, "#state, #failed") == ["failed", "4"]
    assert get_texts(browser, "#directory")[0].endswith("/<i>output")
    assert "Excluded hosts: n1, n2" in get_texts(browser, "#hosts")[0]
    browser.find_element("css selector", "summary").click()
    wait_until(lambda: get_texts(browser, "details[open] td:nth-child(1)") == ["0", "1", "4"])
    assert get_texts(browser, "details[open] td:nth-child(3)") == ["<u>a", "b", "e"]
    assert get_texts(browser, "img, i, u, pre b") == []
    assert browser.get_log("browser") == []


def test_open_group_of_failures_keeps_its_scroll_position(workspace, browser):
    workspace.write_file("members.csv", "row\n" + "".join(f"{index}\n" for index in range(182)))
    configuration = workspace.write_configuration([{"name": "a", "workers": 4}], max_attempts=1)
    # The lowest unit, which is the group's example, fails last.
    command = 'while [ {row} = 0 ] && [ ! -e "$0" ]; do sleep 0.1; done; exit $((1 - {row} % 2))'
    options = ["--table", "members.csv"]
    marker = workspace.directory / "marker"
    job = workspace.start_job("sh", "-c", command, marker, configuration=configuration, options=options)
    job.wait_for_saved_count(1)
    open_page(browser, start_server(workspace, job.output_directory)[1])
    wait_for_text(browser, "summary", "90 units")
    # The page of a running job may move between WebDriver's hit test and its mouse events.
    browser.execute_script("document.querySelector('summary').click()")
    wait_until(lambda: len(get_texts(browser, "details tbody tr")) == 90)
    browser.execute_script("document.querySelector('.members').scrollTop = 700")
    marker.touch()
    wait_until(lambda: get_texts(browser, "details td:nth-child(1)") == list(map(str, range(0, 182, 2))))
    assert browser.execute_script("return document.querySelector('.members').scrollTop") >= 700


def test_large_group_of_failures_is_listed_in_pages(workspace, browser):
    workspace.write_file("members.csv", "row\n" + "".join(f"r{index}\n" for index in range(520)))
    configuration = workspace.write_configuration([{"name": "a", "workers": 4}], max_attempts=1)
    options = ["--table", "members.csv"]
    job = workspace.run_job("false", "{row}", configuration=configuration, options=options, expected_status=1)
    open_page(browser, start_server(workspace, job.output_directory)[1])
    wait_for_text(browser, "summary", "520 units")
    browser.find_element("css selector", "summary").click()
    wait_for_text(browser, "details button", "20 left")
    browser.find_element("css selector", "details button").click()
    wait_until(lambda: get_texts(browser, "details td:nth-child(2)") == [f"r{index}" for index in range(520)])


def test_eight_sites_are_readable_on_a_phone_and_a_lost_server_is_not_running(
    workspace, compile_program, browser
):
    sites = [{"name": f"long-name-of-site-{index}", "workers": 1, "gateways": 1} for index in range(8)]
    hold_path = hold_unit(workspace)
    configuration = workspace.write_configuration(sites)
    job = workspace.start_job(
        compile_program("programs/scheduling_probe.c"), 16, 0, 1, configuration=configuration
    )
    wait_for_workers(job, 8)
    server, url = start_server(workspace, job.output_directory)
    phone = {"width": 375, "height": 700, "deviceScaleFactor": 1, "mobile": True}
    browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", phone)
    try:
        open_page(browser, url)
        wait_until(lambda: len(get_texts(browser, ".node.connected")) == 8)
        script = """return [...document.querySelectorAll("td, svg text")]
            .map((element) => [element.textContent, element.getBoundingClientRect()])
            .filter(([text, box]) => text && (box.height < 12 || box.left < 0 || box.right > 375))"""
        assert browser.execute_script(script) == []
    finally:
        browser.execute_cdp_cmd("Emulation.clearDeviceMetricsOverride", {})
    server.terminate()
    wait_for_text(browser, "#state", "unknown")
    assert get_texts(browser, "#rate, #eta") == ["\N{EN DASH}"] * 2
    finish_job(job, hold_path)


def test_server_answers_only_reads_for_loopback_names(workspace, compile_program, prefix):
    workspace.run_job(compile_program("programs/scheduling_probe.c"), 1, 0, 1, options=["--workers", 1])
    server, url = start_server(workspace, "output")
    port = urlsplit(url).port
    assert [tuple(entry.laddr) for entry in psutil.Process(server.pid).connections()] == [("127.0.0.1", port)]
    for host in ["localhost:9000", "LOCALHOST", "[::1]:80"]:
        assert send_request(url, "/status.json", host=host)[0] == 200
    for host in ["other.example", f"localhost.example:{port}", "127.0.0.1.example", ""]:
        assert send_request(url, "/status.json", host=host)[0] == 403
    assert send_request(url, "/status.json", method="POST")[0] == 405
    assert send_request(url, "/job/secret")[0] == 404

    second = workspace.run_metacomm("status", "output", "--serve", "--port", port, expected_status=1)
    assert "Address already in use" in second.stderr
    for arguments in [
        ["missing", "--serve"],
        ["output", "--port", 1],
        ["output", "--serve", "--port", 65536],
    ]:
        workspace.run_metacomm("status", *arguments, expected_status=2)
    assert "httplib" not in workspace.run_command("ldd", prefix / "bin/metacomm").stdout


def test_job_data_needs_the_token(workspace, compile_program):
    workspace.run_job(compile_program("programs/scheduling_probe.c"), 1, 0, 1, options=["--workers", 1])
    url, other_url = (start_server(workspace, "output")[1] for _ in range(2))
    for path in ["/", "/status.json", "/history.json", "/failures.json", "/metrics"]:
        for wrong_token in ["", get_token(other_url), get_token(url)[:-1]]:
            assert send_request(url, path, token=wrong_token)[0] == 401
            assert send_request(url, f"{path}?token={wrong_token}", token="")[0] == 401
        assert send_request(url, path)[0] == 200
        assert send_request(url, f"{path}?token={get_token(url)}", token="")[0] == 200

    assert send_request(url, "/failed_units.json?group=0&first_unit=0", token="")[0] == 401

    workspace.environment["METACOMM_STATUS_TOKEN"] = "a-token-for-prometheus"
    assert get_token(start_server(workspace, "output")[1]) == "a-token-for-prometheus"
    workspace.environment["METACOMM_STATUS_TOKEN"] = ""
    refusal = workspace.run_metacomm("status", "output", "--serve", expected_status=1)
    assert "METACOMM_STATUS_TOKEN must have 16" in refusal.stderr


def run_scalar_table(workspace, values):
    workspace.write_file("members.csv", "value\n" + "".join(f"{value}\n" for value in values))
    options = ["--table", "members.csv", "--text-column", "value", "--workers", 2, "--discard-stdout"]
    return workspace.run_job("echo", "{value}", options=[*options, "--output-column", "nse=-"])


def test_percentiles_keep_their_digits_beside_an_outlier(workspace, browser):
    values = [-25000, *(round(0.55 + 0.003 * index, 3) for index in range(100))]
    open_page(browser, start_server(workspace, run_scalar_table(workspace, values).output_directory)[1])
    expected_text = f"median {values[50]}, 5\u201395% from {values[5]} to {values[95]}"
    wait_for_text(browser, "#ensemble figcaption", expected_text)


def test_histogram_has_every_finite_value(workspace, browser):
    values = [index / 80 for index in range(80)] + ["inf"] * 50 + ["nan"] * 29
    open_page(browser, start_server(workspace, run_scalar_table(workspace, values).output_directory)[1])
    wait_for_text(browser, "#ensemble figcaption", "; 79 values are missing, not finite")


def test_retried_units_of_a_stopped_job_are_neither_counted_nor_plotted(workspace, browser):
    job = run_scalar_table(workspace, range(10))
    workspace.run_metacomm("retry", job.output_directory, "--units", "3-9")
    open_page(browser, start_server(workspace, job.output_directory)[1])
    wait_for_text(browser, "#ensemble figcaption", "From 3 saved of 10")
    wait_for_text(browser, "#state", "interrupted")
    assert get_texts(browser, "#saved") == ["3"]


def test_duration_of_a_resumed_job_is_named_as_that_of_its_latest_run(workspace, browser):
    for _ in range(2):
        job = run_scalar_table(workspace, range(3))
    open_page(browser, start_server(workspace, job.output_directory)[1])
    wait_for_text(browser, "#duration-name", "Latest run")


def test_sustained_rate_is_no_burst(workspace, browser):
    open_page(browser, start_server(workspace, run_scalar_table(workspace, [1]).output_directory)[1])
    script = "return import('./charts.js').then((charts) => charts.getMaximumWithoutBursts(arguments[0]))"
    assert browser.execute_script(script, [2] * 40 + [26] * 10) == 26
    assert browser.execute_script(script, [2] * 40 + [26] + [2] * 9) == 4


def test_range_of_a_sample_is_named_so(workspace, compile_program, browser):
    # One member more than a sample has. A linked program starts no process for each.
    job = workspace.run_job(compile_program("programs/numbered_series.c"), 10_001, options=["--workers", 4])
    open_page(browser, start_server(workspace, job.output_directory)[1])
    wait_for_text(browser, "#ensemble-legend", "range of the sample")


def test_site_counts_after_a_limit_are_exact(workspace):
    for row_count, worker_counts in ((10, (1, 0)), (20, (0, 1))):
        workspace.write_file("members.csv", "value\n" + "1\n" * row_count)
        sites = [{"name": name, "workers": count} for name, count in zip("ab", worker_counts, strict=True)]
        options = ["--table", "members.csv", "--append"]
        job = workspace.run_job(
            "echo", "{value}", options=options, configuration=workspace.write_configuration(sites)
        )
    workspace.run_metacomm("limit", job.output_directory, 10)
    status = json.loads(workspace.run_metacomm("status", job.output_directory, "--json").stdout)
    assert [site["saved_count"] for site in status["sites"]] == [10, 0]
    job = workspace.run_job(
        "echo", "{value}", options=options, configuration=workspace.write_configuration(sites)
    )
    assert [site["saved_count"] for site in job.get_status()["sites"]] == [10, 0]


def open_series_page(workspace, browser, series):
    """Runs a member for each DataArray of `series`, and returns the job."""
    paths = [workspace.directory / f"{index}.nc" for index in range(len(series))]
    for path, values in zip(paths, series, strict=True):
        values.to_netcdf(path)
    job = run_copies(workspace, paths, "--output-array=flow=result")
    open_page(browser, start_server(workspace, job.output_directory)[1])
    return job


def make_hydrograph(values, hour_step=1, units="m3 s-1"):
    time_axis = ("time", hour_step * numpy.arange(len(values)), {"units": "hours since 2024-06-01 06:00"})
    return xarray.DataArray(numpy.array(values, float), {"time": time_axis}, attrs={"units": units})


def point_at_plot(browser):
    """Returns the readout for the middle of the plot."""
    canvas = browser.find_element("css selector", "#ensemble canvas")
    browser.execute_script("arguments[0].scrollIntoView({block: 'center'})", canvas)
    ActionChains(browser).move_to_element(canvas).perform()
    return get_texts(browser, "#ensemble-readout")[0]


@pytest.mark.parametrize("difference", [{"hour_step": 2}, {"units": "ft3 s-1"}])
def test_members_that_summarize_refuses_are_not_plotted(workspace, browser, difference):
    open_series_page(
        workspace, browser, [make_hydrograph([1, 5, 2]), make_hydrograph([1, 5, 2], **difference)]
    )
    refusal = workspace.run_metacomm(
        "summarize", "output", "--field=flow", "--output=s.nc", expected_status=2
    )
    wait_for_text(browser, "#ensemble figcaption", refusal.stderr.removeprefix("metacomm: ").strip())
    assert not browser.find_element("css selector", "#ensemble canvas").is_displayed()
    assert browser.get_log("browser") == []


def test_map_with_dry_cells_needs_their_meaning(workspace, browser):
    open_series_page(
        workspace, browser, [xarray.DataArray(numpy.full((3, 3), depth)) for depth in [2.0, *[numpy.nan] * 3]]
    )
    wait_for_text(browser, "#ensemble figcaption", "is missing in some members")
    Select(browser.find_element("id", "ensemble-missing")).select_by_value("0")
    wait_for_text(browser, "#ensemble figcaption", "Share of members above 0.1")
    assert point_at_plot(browser).endswith(": 25% of the members")
    assert browser.get_log("browser") == []


def test_summary_of_a_stored_field_is_a_map(workspace, browser):
    text = """
        table = "rows.csv"
        [[stage]]
        name = "flood"
        command = ["sh", "-c", "echo 0; echo {x}; echo 9"]
        output_column = ["depth=-,units=m,store=temporary"]
        [[summary]]
        name = "hazard"
        field = "flood.depth"
        statistics = ["mean"]
        """
    write_study(workspace, text)
    open_page(browser, start_server(workspace, run_study(workspace).output_directory)[1])
    wait_for_text(browser, "#ensemble figcaption", "mean. From 3 of 3 results.")
    assert point_at_plot(browser).endswith("column 1: 2 m")
    assert get_texts(browser, "#ensemble-legend > span")[-2:] == ["9 m", "no value"]
    assert browser.get_log("browser") == []


def test_page_shows_the_use_of_stores_and_cores(workspace, browser):
    workspace.write_file("rows.csv", "row\n0\n1\n")
    with workspace.write_file("gate", "").open() as gate:
        fcntl.flock(gate, fcntl.LOCK_EX)
        job = workspace.start_job(
            *["sh", "-c", f"echo 1 > grid; [ {{row}} = 0 ] || flock --shared {gate.name} true"],
            configuration=workspace.write_configuration(
                [{"name": "home", "workers": 2, "store_size": "5MB"}]
            ),
            options=[
                "--table",
                "rows.csv",
                "--cores",
                "1",
                "--memory",
                "100MB",
                "--output-file",
                "grid=grid,store=site",
            ],
        )
        job.wait_for_status(lambda status: status["saved_count"] == 1)
        open_page(browser, start_server(workspace, job.output_directory)[1])
        pattern = r"home: store .* of 5.* MB · [12] of \d+ cores · .* of memory"
        wait_until(lambda: any(re.fullmatch(pattern, text) for text in get_texts(browser, "#site-use p")))
    job.wait_for_exit()


def test_bands_have_dates_and_are_readable_beside_an_outlier(workspace, browser):
    series = [make_hydrograph([412 + index / 1000] * 3) for index in range(40)]
    open_series_page(workspace, browser, [make_hydrograph([1e12] * 3), *series])
    wait_for_text(browser, "#ensemble-legend", "all members: 412 to 1,000,000,000,000, beyond the axis")
    assert point_at_plot(browser).startswith(
        "2024-06-01 07:00 (index 1): median 412.02; 25\u201375% 412.01 to 412.03;"
    )
    script = """const canvas = document.querySelector("canvas");
        const column = canvas.getContext("2d").getImageData(canvas.width / 2, 0, 1, canvas.height).data;
        return column.filter((alpha, index) => index % 4 === 3 && alpha > 60).length"""
    assert browser.execute_script(script) > 200, "the 5-95% band fills most of the frame"
    assert browser.get_log("browser") == []


def test_narrow_distribution_keeps_its_digits_and_bins_beside_an_outlier(workspace, browser):
    values = [-9999, *(round(412.3 + index / 1000, 3) for index in range(100))]
    url = start_server(workspace, run_scalar_table(workspace, values).output_directory)[1]
    open_page(browser, url)
    wait_for_text(
        browser, "#ensemble figcaption", "from 412.304 to 412.394; 1 value is missing, not finite or beyond"
    )
    wait_for_text(browser, "#ensemble figcaption", "the range is -9,999 to 412.399")
    assert max(json.loads(send_request(url, "/ensemble.json?layer=0&threshold=0")[1])["plot"]["counts"]) == 3


def test_whole_numbers_have_bins_of_whole_numbers(workspace, browser):
    url = start_server(workspace, run_scalar_table(workspace, range(140, 200)).output_directory)[1]
    assert (
        json.loads(send_request(url, "/ensemble.json?layer=0&threshold=0")[1])["plot"]["counts"] == [2] * 30
    )
    open_page(browser, url)
    wait_for_text(browser, "#ensemble figcaption", "Distribution")
    first, last = map(int, point_at_plot(browser).removesuffix(": 2 members").split(" to "))
    assert (first % 2, last) == (0, first + 1)


def test_groups_of_failures_follow_a_retry(workspace, browser):
    marker = workspace.directory / "marker"
    arguments = [workspace, format_numbered_table(6), "sh", "-c", '[ -e "$0" ] # {x}', marker]
    configuration = workspace.write_configuration([{"name": "a", "workers": 2}], max_attempts=1)
    job = run_table(*arguments, configuration=configuration, expected_status=1)
    open_page(browser, start_server(workspace, job.output_directory)[1])
    wait_for_text(browser, "details pre", "Unit 0:")
    browser.find_element("css selector", "summary").click()
    wait_until(lambda: len(get_texts(browser, "details tbody tr")) == 6)
    workspace.run_metacomm("retry", job.output_directory, "--units", "0-1")
    wait_for_text(browser, "details pre", "Unit 2:")
    wait_until(lambda: get_texts(browser, "#failed, summary b") == ["4", "4 units"])
    wait_until(lambda: get_texts(browser, "details td:nth-child(1)") == ["2", "3", "4", "5"])
    assert browser.get_log("browser") == []


def test_resume_after_a_retry_is_starting_and_has_no_old_total(workspace):
    marker = workspace.write_file("marker", "")
    arguments = [
        workspace,
        format_numbered_table(6),
        "sh",
        "-c",
        'until [ -e "$0" ]; do sleep 0.05; done # {x}',
        marker,
    ]
    job = run_table(*arguments)
    workspace.run_metacomm("retry", job.output_directory, "--units", "0-3")
    # The previous master has been silent for an hour.
    report_path = job.output_directory / "master_status.json"
    report = json.loads(report_path.read_text())
    report_path.write_text(json.dumps({**report, "updated_at": time.time() - 3600}))
    os.utime(report_path, (time.time() - 3600,) * 2)
    marker.unlink()
    url = start_server(workspace, job.output_directory)[1]
    job = start_table(*arguments)
    reports, deadline = set(), time.monotonic() + 60
    while ("running", 2) not in reports and time.monotonic() < deadline:
        status = json.loads(send_request(url, "/status.json")[1])
        reports.add((status["state"], status["saved_count"]))
    assert reports <= {("interrupted", 2), ("starting", 0), ("starting", 2), ("running", 2)}
    marker.touch()
    job.wait_for_exit()


@pytest.mark.parametrize("width", [320, 390])
def test_cards_and_unit_ids_fit_a_narrow_screen(workspace, browser, width):
    names = [f"national-supercomputing-centre-{name}" for name in ("north", "south")]
    configuration = workspace.write_configuration([{"name": name, "workers": 1} for name in names])
    marker = workspace.directory / "marker"
    command = '[ {x} != 100 ] || until [ -e "$0" ]; do sleep 0.05; done'
    job = start_table(
        workspace, format_numbered_table(101), "sh", "-c", command, marker, configuration=configuration
    )
    job.wait_for_saved_count(1)
    phone = {"width": width, "height": 700, "deviceScaleFactor": 1, "mobile": True}
    browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", phone)
    try:
        open_page(browser, start_server(workspace, job.output_directory)[1])
        wait_until(lambda: "100" in get_texts(browser, "#running td") and get_texts(browser, ".link.up"))
        script = """const listLines = (element) => {
              const range = document.createRange();
              range.selectNodeContents(element);
              return [...range.getClientRects()];
            };
            const getEdge = (cell) => cell.closest("section").getBoundingClientRect().right - 12;
            const overflows = (cell) => listLines(cell).some((box) => box.right > getEdge(cell));
            const wraps = (cell) => cell.matches("#running td:first-child") && listLines(cell).length > 1;
            const cells = [...document.querySelectorAll("td")];
            return cells.filter((cell) => overflows(cell) || wraps(cell)).map((cell) => cell.textContent)"""
        assert browser.execute_script(script) == []
        assert "0.0000" not in get_texts(browser, "#worker-time")[0]
    finally:
        browser.execute_cdp_cmd("Emulation.clearDeviceMetricsOverride", {})
    marker.touch()
    job.wait_for_exit()


def test_page_shows_the_stages_of_a_study(workspace, browser):
    job = run_study(workspace, configuration=prepare_failing_study(workspace), expected_status=1)
    browser.get(start_server(workspace, job.output_directory)[1])
    wait_for_text(browser, "#failures summary", "1 unit of a")
    assert get_texts(browser, "#stages tr:last-child td")[:9] == ["b", "0", "0", "0", "0", "2", "0", "1", "1"]
    browser.find_element("css selector", "#failures summary").click()
    wait_until(lambda: get_texts(browser, "#failures tbody td")[:2] == ["2", "3"])
    wait_until(lambda: get_texts(browser, "#ensemble-field option") == ["a.y", "b.y"])
