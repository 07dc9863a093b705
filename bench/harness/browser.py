"""Headless Chromium, for the tests of the pages and for timing them."""

import os
import shutil
from pathlib import Path

from selenium.webdriver.chrome.options import Options
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.chrome.webdriver import WebDriver

FLAGS = ["headless", "disable-gpu", "disable-quic", "no-first-run", "disable-background-networking",
         "disable-component-update", "disable-sync", "window-size=1400,900"]


def chromium(profile: Path) -> WebDriver:
    options = Options()
    options.binary_location = shutil.which("chromium") or "chromium"
    options.accept_insecure_certs = True  # A new profile does not know the cluster's authority.
    for flag in [*FLAGS, f"user-data-dir={profile}", *(["no-sandbox"] if os.geteuid() == 0 else [])]:
        options.add_argument(f"--{flag}")  # type: ignore[no-untyped-call]
    return WebDriver(service=Service(shutil.which("chromedriver") or "chromedriver"), options=options)
