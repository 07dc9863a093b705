"""Fixtures that tests in several folders share."""
import pytest
from harness.browser import chromium

# Files run side by side, each whole, so one of these that started late would end alone.
LONGEST_FILES = ["test_campaign.py", "test_workers.py", "test_early_traces.py", "test_night.py",
                 "test_examples.py"]


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(items):
    items.sort(key=lambda item: item.path.name not in LONGEST_FILES)


@pytest.fixture(scope="module")
def browser(tmp_path_factory):
    with chromium(tmp_path_factory.mktemp("profile")) as driver:
        yield driver
