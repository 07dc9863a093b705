"""Times the dashboard in Chromium: from opening an address to the first frame that shows its data."""

import tempfile
from pathlib import Path

from harness import local
from harness.browser import chromium
from harness.client import Client

REPEATS = 5

# Gives the milliseconds since the navigation began, and the number of elements that match.
AWAIT_FRAME = """
const [selector, done] = arguments;
(function look() {
  const count = document.querySelectorAll(selector).length;
  requestAnimationFrame(count ? () => setTimeout(() => done([performance.now(), count])) : look);
})();"""


def time_pages(client: Client) -> None:
    host, port = client.addresses[client.current]
    address = f"http://{host}:{port}/"
    broken = client.call("jobs?verdict=violation&limit=1")["jobs"][0]
    workers = len(client.call("workers")["workers"])
    rows = "#jobs tbody tr"
    pages = [("", rows, 50), ("?night=all&show=violation&before=50000", rows, 50),
             (f"?night=all&user={broken['user']}&file=ring", rows, 50), ("workers", "#map a", workers),
             (f"job/{broken['job']}", ".story", 1), (f"job/{broken['job']}/trace", "iframe", 1)]
    with tempfile.TemporaryDirectory() as profile, chromium(Path(profile)) as browser:
        run = browser.execute_async_script
        browser.get(address)
        run("localStorage.setItem('ringcheck-token', arguments[0]); arguments[1]()",
            client.headers["Authorization"].removeprefix("Bearer "))
        for path, selector, expected in pages:
            seconds = []
            for _ in range(REPEATS):
                browser.get("about:blank")
                browser.get(f"{address}#/{path}")
                milliseconds, count = run(AWAIT_FRAME, selector)
                if count != expected:
                    raise RuntimeError(f"#/{path} shows {count} of `{selector}`, not {expected}")
                seconds.append(milliseconds / 1000)
            print(f"dashboard #/{path:<40} {local.spread(seconds)}")
