"""Starts headless Chromium, which may reach only the loopback address."""

import os
import shutil

from selenium import webdriver
from selenium.webdriver.chrome.service import Service

BROWSER_ARGUMENTS = [
    "--headless",
    "--disable-gpu",
    "--disable-quic",
    "--disable-dev-shm-usage",
    "--no-first-run",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
    "--no-proxy-server",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
    "--window-size=1200,1000",
]


def start_browser(profile_directory):
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    # Chromium does not start as root with its sandbox.
    root_arguments = ["--no-sandbox"] if os.geteuid() == 0 else []
    for argument in [*BROWSER_ARGUMENTS, *root_arguments, f"--user-data-dir={profile_directory}"]:
        options.add_argument(argument)
    options.set_capability("goog:loggingPrefs", {"browser": "ALL"})
    return webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options)
