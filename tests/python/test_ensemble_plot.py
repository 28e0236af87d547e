"""The status page's plot of the results so far."""

from browser_support import start_browser
from harness import Job, wait_until
from python_scripts import write_script
from selenium.webdriver.common.by import By
from selenium.webdriver.support.select import Select

MODEL = """
    def simulate(index):
        time.sleep(1000 if index == 20 else 0)
        return {"depth": numpy.array([[0.0, 1.0], [index % 2, 0.5]]), "flow": numpy.arange(50.0) * index}

    metacomm.map(simulate, {"index": range(21)}, output="output", workers=2, units={"depth": "m"})
"""
# The red component of each cell of the 2 x 2 map.
READ_CELLS = """
    const canvas = document.querySelector("#ensemble canvas");
    const read = (x, y) => canvas.getContext("2d").getImageData(x * canvas.height, y * canvas.height, 1, 1);
    return [[0.25, 0.25], [0.75, 0.25], [0.25, 0.75], [0.75, 0.75]].map(([x, y]) => read(x, y).data[0]);
"""


def test_page_plots_exceedance_and_bands_during_the_run(workspace, python):
    process = workspace.start_command(python, write_script(workspace, MODEL))
    Job(workspace, workspace.directory / "output", process).wait_for_saved_count(20)
    server = workspace.start_command("metacomm", "status", "output", "--serve")
    url = wait_until(server.log_path.read_text, description="the server's address").strip()
    with start_browser(workspace.directory / "browser") as browser:

        def wait_for_caption(text):
            caption = browser.find_element(By.CSS_SELECTOR, "#ensemble figcaption")
            return wait_until(lambda: text in caption.text and caption.text, description=text)

        browser.get(url)
        caption = wait_for_caption("above 0.1 m")
        assert "20 saved of 21" in caption and "fast ones are saved first" in caption
        cells = wait_until(
            lambda: any(cells := browser.execute_script(READ_CELLS)) and cells,
            description="the first drawing",
        )
        assert cells == [247, 8, 128, 8]
        threshold = browser.find_element(By.ID, "ensemble-threshold")
        threshold.clear()
        threshold.send_keys("0.7\n")
        wait_for_caption("above 0.7 m")
        assert browser.execute_script(READ_CELLS) == [247, 8, 128, 247]
        Select(browser.find_element(By.ID, "ensemble-field")).select_by_value("flow")
        wait_for_caption("5–95% bands")
        assert [entry for entry in browser.get_log("browser") if entry["level"] == "SEVERE"] == []
