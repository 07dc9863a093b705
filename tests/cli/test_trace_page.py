"""The page of a trace, in headless Chromium."""
import re

import pytest
from cli_support import BLIND_RETRY, LITMUS, LONG_TRACE, MARKUP, MARKUP_NAME, MARKUP_VARIANT, ROOT, run
from harness.examples import expectations
from harness.local import flags
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys
from selenium.webdriver.support.wait import WebDriverWait

TX, RX = "tx adapter 0", "rx adapter 0"


class Page:
    def __init__(self, browser, folder):
        self.browser, self.file = browser, folder / "trace.html"

    def open(self, variant, *options, engine="--reference"):
        run("check", variant, engine, *options, "--html", self.file, status=1)
        self.browser.get("about:blank")
        self.browser.get(self.file.as_uri())

    def all(self, selector):
        return self.browser.find_elements(By.CSS_SELECTOR, selector)

    def texts(self, selector):
        return [element.get_attribute("textContent") for element in self.all(selector)]

    def lanes_of(self, selector):
        """The names of the lanes at which the first such arrow starts and ends."""
        start, end = re.findall(r"[ML]([\d.]+)", self.all(f"{selector} .shaft")[0].get_attribute("d"))
        middles = self.browser.execute_script("""return [...document.querySelectorAll(".lane")].map(
            (lane) => [lane.offsetLeft + lane.offsetWidth / 2, lane.title])""")
        return [min(middles, key=lambda lane: abs(lane[0] - float(x)))[1] for x in (start, end)]

    def in_sight(self, selector):
        return self.browser.execute_script("""
            const [part, frame] = [arguments[0], "#scroller"].map(
                (one) => document.querySelector(one).getBoundingClientRect());
            return part.left >= frame.left && part.right <= frame.right;""", selector)

    def press(self, key):
        self.all("body")[0].send_keys(key)


@pytest.fixture
def page(browser, tmp_path):
    yield Page(browser, tmp_path)
    assert browser.get_log("browser") == []
    assert browser.execute_script("return performance.getEntriesByType('resource').length") == 0


def test_a_lost_acknowledgement(page):
    page.open(BLIND_RETRY)
    assert "acknowledgement was lost" in page.texts("#summary")[0]
    assert page.texts(".lane.process") == ["producer", "consumer"]
    assert len(page.all(".lane.memory")) == 2 and len(page.all(".lane.adapter")) >= 4
    assert page.texts(".wire.lost.acknowledgement .label") == ["acknowledgement of #2 lost"]


def test_a_lost_acknowledgement_under_srd(page, tmp_path):
    (tmp_path / "a.ring").write_text("""fabric { } host tx { } host rx { }
        qp q: tx <-> rx { transport = srd; }
        qp back: tx <-> rx;
        process sender on tx { send(q, 1); recv(back); close(q); assert(poll(q) == OK); }
        process receiver on rx { recv(q); send(back, 1); }""")
    page.open(tmp_path / "a.ring")
    assert page.texts(".wire.lost.acknowledgement .label") == ["acknowledgement of #1 lost"]


def test_a_cycle(page):
    page.open(ROOT / "tests/starved/guard-that-flickers.ring")
    begins, returns = page.texts(".divider .label")
    assert begins == "The cycle begins here:" and re.match(r"↺ Back to event [1-9]", returns)


def test_a_lost_packet(page):
    page.open(LITMUS / "stuck-lost-message.ring")
    assert page.texts(".wire.lost title") == ["#1 lost"]
    assert page.all(".wire.packet") == []


def test_a_send_that_finds_no_receive_arrives_and_is_refused(page):
    page.open(LITMUS / "missing-receive-fails-the-send.ring")
    assert page.all(".wire.lost") == [] and page.texts(".wire.refusal .label") == ["no receive for #1"]
    assert (page.lanes_of(".wire.refused"), page.lanes_of(".wire.refusal")) == ([TX, RX], [RX, TX])


def test_the_arrows_of_srd(page):
    page.open(LITMUS / "srd-word-arrives-twice.ring", "-DSRD=1")
    assert page.lanes_of(".event.duplicate") == [TX, RX]
    assert page.lanes_of(".event.acknowledgement") == [RX, TX]
    variant = LITMUS / "srd-repeat-reads-source-again.ring"
    page.open(variant, *flags(next(one for one in expectations(variant) if one.verdict != "safe").defines))
    assert "again" in page.texts(".event.fault")[0] and page.lanes_of(".event.fault") == ["tx memory", TX]


def test_the_arrows_of_ud(page):
    page.open(LITMUS / "ud-send-can-arrive-twice.ring")
    assert page.lanes_of(".event.duplicate") == [TX, RX] == page.lanes_of(".event.packet")
    page.open(LITMUS / "ud-loss-drops-one-send-and-fails-nothing.ring", "-DLOSS=2")
    assert len(page.all(".event.fault")) == 2 and page.all(".wire") == []


def test_next_fault_stops_at_a_denied_key(page):
    page.open(LITMUS / "old-key-gives-access.ring", "-DNEVER_DENIED=1")
    page.press("f")
    assert "has a wrong key" in page.texts("#event")[0]
    assert (page.lanes_of(".wire.refused"), page.lanes_of(".wire.refusal")) == ([TX, RX], [RX, TX])


def test_the_address_keeps_the_selected_event(page):
    page.open(BLIND_RETRY)
    page.press("f")
    position = page.texts("#position")
    WebDriverWait(page.browser, 60).until(lambda _: "#event=" in page.browser.current_url)
    page.browser.refresh()
    assert page.texts("#position") == position and "times out" in page.texts("#event")[0]


def test_a_wide_trace_scrolls_to_the_selected_event(page):
    page.open(ROOT / "tests/cli/six-hosts.ring")
    last = f"[data-event='{len(page.all('#diagram .event')) - 1}'] .label"
    assert not page.in_sight(last)
    page.press(Keys.END)
    assert all(map(page.in_sight, (last, ".verdict .label", ".number")))
    page.press(Keys.HOME + Keys.RIGHT)
    assert page.in_sight("[data-event='0'] .label")


def test_a_late_arrival(page):
    page.open(LITMUS / "late-write-after-failover.ring", engine="--exhaustive")
    assert len(page.all(".wire.late")) == 1 and page.all(".wire.lost") == []


@pytest.mark.parametrize("name, summary, cell", [
    ("load-passes-post", "a post is no full fence", "tx.x = 1, #1 write"),
    ("arm-load-passes-load", "with cpu = arm", "rx.x = 0"),
    ("arm-store-passes-store", "a store_fence must stand between", "h.data = 1, h.flag = 1"),
    ("flushing-read-passes-relaxed-data", "only behind a strict write", "#1 rx.chunk = 1"),
    ("close-does-not-return-buffer", "with ownership = true", "lent words"),
])
def test_a_rule_of_the_host_shows_in_the_summary_and_the_state(page, name, summary, cell):
    page.open(LITMUS / f"{name}.ring")
    assert summary in page.texts("#summary")[0]
    page.press(Keys.HOME)
    shown = ""
    for _ in range(12):
        page.press(Keys.RIGHT)
        shown += page.texts("#state")[0]
    assert cell in shown


def test_stepping_shows_the_source_the_slots_and_the_queues(page):
    page.open(BLIND_RETRY)
    page.press(Keys.HOME)
    assert page.texts("#memory .slot") == ["0", "0", "[0]0", "[1]0", "0"]
    page.press(Keys.RIGHT + Keys.RIGHT)
    assert "write(link[active], rx.slot[sent % SLOTS]" in page.texts(".listing .here")[0]
    assert "#1 write" in page.texts("#state .changed")
    page.all("#fault")[0].click()
    assert "times out on link[0]" in page.texts("#event")[0]
    assert "in error" in page.texts("#state .changed")
    page.all("#last")[0].click()
    assert page.texts("#memory .slot")[2:] == ["[0]1", "[1]0", "2"]
    assert "deliver(" in page.texts(".listing .here")[0] and page.all("#event .alarm")
    page.all("#diagram .event circle")[19].click()
    assert page.texts("#position")[0].startswith("event 20 of ")


def test_a_long_trace_draws_only_what_is_near(page):
    page.open(LONG_TRACE, engine="--exhaustive")
    assert page.all(".wire.late") == []
    page.press(Keys.END)
    assert len(page.all(".wire.late")) == 1 and len(page.all("#diagram .event")) < 400


def test_a_stale_packet_is_drawn_to_its_arrival(page):
    page.open(LITMUS / "stale-write-passes-new-write.ring")
    assert len(page.all(".wire.late")) == 1 and page.all(".wire.flying") == []


def test_the_places_that_unsignaled_requests_hold(page):
    page.open(LITMUS / "unsignaled-writes-fill-the-queue.ring")
    page.press(Keys.END)
    assert "4, by unsignaled requests" in page.texts("#state .value")


def test_every_event_of_every_known_violation_can_be_shown(page):
    step_through = """const next = document.getElementById("next");
                      for (let left = 1000; left > 0 && !next.disabled; --left) next.click();
                      return document.getElementById("diagram").outerHTML;"""
    for variant in [*ROOT.glob("tests/field-bugs/*.ring"), *LITMUS.glob("*.ring")]:
        broken = [one.defines for one in expectations(variant) if one.verdict == "violation"]
        if not broken:
            continue
        page.open(variant, *flags(broken[0]))
        drawing = page.browser.execute_script(step_through)
        assert "NaN" not in drawing and "undefined" not in drawing and page.all("#event .alarm"), variant


def test_a_trace_without_events(page, tmp_path):
    (tmp_path / "at-once.ring").write_text(
        "fabric { }\nhost h { mem x: 0..1; }\nprocess p on h { }\ninvariant h.x == 1;\n")
    page.open(tmp_path / "at-once.ring")
    assert page.texts("#position") == ["event 0 of 0"] and "invariant" in page.texts("#event .alarm")[0]


def test_users_text_stays_text(page, tmp_path):
    (tmp_path / MARKUP_NAME).write_text(MARKUP_VARIANT)
    page.open(tmp_path / MARKUP_NAME)
    page.press(Keys.END)
    assert page.all("#injected") == [] and page.all("#title b") == []
    for selector in ("#summary", "#event", "#source"):
        assert MARKUP in page.texts(selector)[0]


def test_a_number_in_the_summary_leads_to_its_post(page):
    page.open(BLIND_RETRY)
    link = page.all("#summary a")[0]
    number = link.text
    link.click()
    assert f"posts {number} " in page.texts("#event")[0]
