"""The status page's plot of the results so far."""

import pytest
from browser_support import start_browser
from harness import Job, wait_until
from python_scripts import write_script
from selenium.webdriver import ActionChains
from selenium.webdriver.common.by import By
from selenium.webdriver.support.select import Select

MODEL = """
    def simulate(index):
        time.sleep(1000 if index == 20 else 0)
        flow, levee = numpy.ones(2500), numpy.zeros((900, 900), "f4")
        flow[1001], flow[2000:2200], levee[451, 451] = 449 * (index > 0), numpy.nan, 1
        return {
            "depth": numpy.array([[0.0, 1.0], [index % 2, 0.5]]),
            "flow": flow,
            "levee": levee,
            "pressure": 101_325 + index / 100,
            "volume": 1e10 + numpy.arange(9) * 1e6,
        }

    metacomm.map(simulate, {"index": range(21)}, output="output", workers=2, units={"depth": "m"})
"""
RECORD_LABELS = """
    const fillText = CanvasRenderingContext2D.prototype.fillText;
    window.labels = [];
    CanvasRenderingContext2D.prototype.fillText = function (text, x, y) {
      if (this.textAlign !== "right" || x >= this.measureText(text).width) labels.push(text);
      fillText.call(this, text, x, y);
    };
"""
# For each column of pixels, the highest one that is strongly blue; or null.
READ_OUTLINE = """
    const canvas = document.querySelector("#ensemble canvas");
    const { data, width, height } = canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height);
    const isBlue = (offset) => data[offset + 3] > 60 && data[offset + 2] > data[offset] + 80;
    const rows = [...Array(height).keys()];
    return Array.from({ length: width }, (_, x) => rows.find((y) => isBlue(4 * (y * width + x))));
"""


class PlotPage:
    def __init__(self, browser):
        self.browser = browser
        self.canvas = browser.find_element(By.CSS_SELECTOR, "#ensemble canvas")

    def wait_for_caption(self, text):
        caption = self.browser.find_element(By.CSS_SELECTOR, "#ensemble figcaption")
        return wait_until(lambda: text in caption.text and caption.text, description=text)

    def select_field(self, name):
        """Returns the texts of the plot, except those that its edge cuts off."""
        self.browser.execute_script("labels.length = 0")
        Select(self.browser.find_element(By.ID, "ensemble-field")).select_by_value(name)
        title = "column index" if name == "levee" else name
        return wait_until(
            lambda: title in (labels := self.browser.execute_script("return labels")) and labels
        )

    def move_pointer(self, x, y):
        self.browser.execute_script("arguments[0].scrollIntoView({block: 'center'})", self.canvas)
        offsets = x - self.canvas.size["width"] // 2, y - self.canvas.size["height"] // 2
        return ActionChains(self.browser).move_to_element_with_offset(self.canvas, *offsets)

    def read_point(self, x, y):
        self.move_pointer(x, y).perform()
        return self.browser.find_element(By.ID, "ensemble-readout").text


@pytest.fixture
def page(workspace, python):
    process = workspace.start_command(python, write_script(workspace, MODEL))
    Job(workspace, workspace.directory / "output", process).wait_for_saved_count(20)
    server = workspace.start_command("metacomm", "status", "output", "--serve")
    url = wait_until(server.log_path.read_text, description="the server's address").strip()
    with start_browser(workspace.directory / "browser") as browser:
        browser.get(url)
        browser.execute_script(RECORD_LABELS)
        page = PlotPage(browser)
        page.wait_for_caption("above 0.1 m")
        wait_until(lambda: page.canvas.get_attribute("style"), description="the first drawing")
        yield page
        assert [entry for entry in browser.get_log("browser") if entry["level"] == "SEVERE"] == []


def test_map_shows_the_share_of_members_above_a_threshold(page):
    def read_cells():
        return [page.read_point(x, y).split(": ")[1] for y in (100, 300) for x in (130, 330)]

    assert "20 saved of 21" in (caption := page.wait_for_caption("above")) and "long members" in caption
    assert read_cells() == [f"{share}% of the members" for share in (0, 100, 50, 100)]
    threshold = page.browser.find_element(By.ID, "ensemble-threshold")
    threshold.clear()
    threshold.send_keys("0.7\n")
    page.wait_for_caption("above 0.7 m")
    assert read_cells() == [f"{share}% of the members" for share in (0, 100, 50, 0)]
    page.select_field("levee")
    assert any(page.browser.execute_script(READ_OUTLINE)), "the one flooded cell is not drawn"


def test_series_keeps_its_peak_and_its_gap(page):
    assert "array index" in page.select_field("flow")
    outline = page.browser.execute_script(READ_OUTLINE)
    drawn = [x for x, y in enumerate(outline) if y is not None]
    peak = min(drawn, key=outline.__getitem__)
    assert outline[peak] < 25
    gap = [x for x in range(drawn[0], drawn[-1]) if outline[x] is None]
    assert len(gap) == pytest.approx(0.08 * (drawn[-1] - drawn[0]), abs=6)
    assert page.read_point(gap[len(gap) // 2], 100).endswith("no value")
    page.move_pointer(peak - 10, 100).click_and_hold().move_by_offset(20, 0).release().perform()
    page.wait_for_caption("bands. From")
    outline = page.browser.execute_script(READ_OUTLINE)
    readout = page.read_point(outline.index(min(filter(None, outline))), 100)
    assert readout == "Index 1,001: median 449; 25–75% 449; 5–95% 426.6 to 449; all members 0 to 449"


def test_labels_are_distinct_and_whole(page):
    labels = page.select_field("pressure")
    assert {"members", "101,325", "101,325.1"} <= set(labels)
    assert "median 101,325.095" in page.wait_for_caption("Distribution")
    assert {"10,000,000,000", "10,008,000,000"} <= set(page.select_field("volume"))
