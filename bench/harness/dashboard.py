"""Times the dashboard in Chromium: from opening an address to the first frame that shows its data."""

import contextlib
import tempfile
from pathlib import Path
from typing import Any, Iterator

from harness import local
from harness.browser import chromium
from harness.client import PATIENCE_S, Client

REPEATS = 5
PAGE = 50

# Gives the milliseconds since the navigation began, and the number of elements that match.
AWAIT_FRAME = """
const [selector, done] = arguments;
(function look() {
  const count = document.querySelectorAll(selector).length;
  requestAnimationFrame(count ? () => setTimeout(() => done([performance.now(), count])) : look);
})();"""


class Dashboard:
    def __init__(self, browser: Any, client: Client):
        host, port = client.addresses[client.current]
        self.browser, self.address = browser, f"{'https' if client.tls else 'http'}://{host}:{port}/"
        browser.set_script_timeout(PATIENCE_S)
        browser.get(self.address)
        browser.execute_script("localStorage.setItem('ringcheck-token', arguments[0])",
                               client.headers["Authorization"].removeprefix("Bearer "))

    def time(self, path: str, selector: str, expected: int) -> float:
        self.browser.get(f"{self.address}#/{path}")
        milliseconds, count = self.browser.execute_async_script(AWAIT_FRAME, selector)
        self.browser.get("about:blank")
        if count != expected:
            raise RuntimeError(f"#/{path} shows {count} of `{selector}`, not {expected}")
        return float(milliseconds / 1000)

    def time_list(self) -> float:
        """The night must have a full page of jobs."""
        return self.time("", "#jobs tbody tr", PAGE)


@contextlib.contextmanager
def opened(client: Client) -> Iterator[Dashboard]:
    authority = client.authority if client.tls else None
    with tempfile.TemporaryDirectory() as profile, chromium(Path(profile), authority) as browser:
        dashboard = Dashboard(browser, client)
        browser.get("about:blank")
        yield dashboard


def time_pages(client: Client) -> None:
    broken = client.call("jobs?verdict=violation&limit=1")["jobs"][0]
    workers = len(client.call("workers")["workers"])

    def listing(page_query: str, api_query: str) -> tuple[str, str, int]:
        jobs = client.call(f"jobs?limit={PAGE}&weakened=false&{api_query}")["jobs"]
        return page_query, "#jobs tbody tr", len(jobs)

    middle, by_user = f"before={int(broken['job']) // 2}", f"user={broken['user']}&file=ring"
    pages = [listing("", "night=latest"), listing(f"?night=all&{by_user}", by_user),
             listing(f"?night=all&show=violation&{middle}", f"verdict=violation&{middle}"),
             ("", "#news .tally", 1), ("submit", "#who:not(:empty)", 1),
             ("workers", "#map a", workers),
             (f"job/{broken['job']}", ".story", 1), (f"job/{broken['job']}/trace", "iframe", 1)]
    with opened(client) as dashboard:
        for page in pages:
            seconds = [dashboard.time(*page) for _ in range(REPEATS)]
            print(f"dashboard #/{page[0]:<40} {local.spread(seconds)}")
