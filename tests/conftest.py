"""Fixtures that tests in several folders share."""
import os
import time

import pytest
from harness.browser import chromium
from zones import HOME_ZONE

# One of these that started late would end alone.
LONGEST_FILES = ["test_campaign.py", "test_workers.py", "test_sick_workers.py", "test_early_traces.py",
                 "test_trace_page.py", "test_dashboard.py", "test_gate.py", "test_operator.py",
                 "test_searches.py", "test_damage.py", "test_limits.py", "test_night.py"]


def pytest_configure():
    os.environ["TZ"] = HOME_ZONE
    time.tzset()


def pytest_itemcollected(item):
    """Tests run side by side, but those that share their file's ports run in a row."""
    if hasattr(item.module, "PORT") or {"start_cluster", "start_shared_cluster"} & set(item.fixturenames):
        item.add_marker(pytest.mark.xdist_group(item.path.stem))


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(items):
    items.sort(key=lambda item: item.path.name not in LONGEST_FILES)


@pytest.fixture(scope="session", autouse=True)
def state_folder(tmp_path_factory):
    """Clients keep their bookmarks here, and not in the developer's home."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("XDG_STATE_HOME", str(tmp_path_factory.mktemp("state")))
        yield


@pytest.fixture(scope="module")
def browser(tmp_path_factory):
    with chromium(tmp_path_factory.mktemp("profile")) as driver:
        yield driver
