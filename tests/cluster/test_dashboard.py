"""The dashboard in headless Chromium, served by a real cluster."""
import signal

import pytest
from dashboard_page import Dashboard
from harness.browser import chromium
from local_cluster import ROOT, eventually, litmus_job
from selenium.webdriver.common.keys import Keys
from selenium.webdriver.support.select import Select
from zones import EARLY_ZONE, LATE_ZONE

IDS = "#jobs td.id"
MARKUP = "<img src=x id=injected></script>&amp;"
LANES = ROOT / "examples/lanes.ring"


def job_of(path, defines=None, text=None, **options):
    files = [{"name": path.name, "text": text or path.read_text()}]
    return {"variant": {"files": files, "defines": defines or {}}, **options}


def endless_job():
    return job_of(LANES, {"LANES": 3, "STATES": 20000}, workers=2, exhaustive=True)


def finish(cluster, user, *jobs):
    ids = [job["job"] for job in cluster.submit(0, *jobs, user=user)]
    assert len(cluster.jobs("wait", *ids)) == len(ids)
    return ids


def token_of(cluster, user):
    return cluster.run("token", user).stdout.strip()


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    return start_shared_cluster(3)


@pytest.fixture(scope="module")
def browser(cluster, tmp_path_factory):
    with chromium(tmp_path_factory.mktemp("profile"), cluster.dir / "ca.crt") as driver:
        yield driver


@pytest.fixture
def page(browser, cluster):
    page = Dashboard(browser, cluster)
    yield page
    assert page.errors() == []
    fetched = browser.execute_script("return performance.getEntriesByType('resource').map((one) => one.name)")
    assert all(url.startswith(page.address) and cluster.admin_token() not in url for url in fetched)
    if unfinished := cluster.call(0, "/jobs?state=unfinished")["jobs"]:
        cluster.call(0, "/cancel", {"jobs": [job["job"] for job in unfinished]})


def test_a_token_signs_in_until_it_is_revoked(page, cluster):
    page.type("#token", "wrong" + Keys.ENTER)
    page.expect(".error", "not made for this cluster")
    page.screenshot("sign-in")
    token = token_of(cluster, "eve")
    page.sign_in(token)
    page.browser.refresh()
    page.expect("#who", ["eve"])
    assert token not in page.browser.current_url and page.browser.get_cookies() == []
    cluster.call(0, "/revoke", {"user": "eve"})
    page.expect("#sign-in", "This token was revoked.")
    assert page.stored("sessionStorage") == page.stored("localStorage") == []


def test_https_needs_the_clusters_authority(cluster, tmp_path):
    with chromium(tmp_path) as stranger:
        stranger.get(f"https://127.0.0.1:{cluster.address(0)['api_port']}/")
        assert "ERR_CERT_AUTHORITY_INVALID" in stranger.page_source


def test_over_https_a_reader_only_sees_and_an_expired_token_signs_out(page, cluster):
    (job,) = cluster.submit(0, litmus_job(), user="rita")
    page.address = page.address.replace("http:", "https:")
    page.go("submit")
    page.sign_in(cluster.run("token", "rita", "--read-only").stdout.strip())
    page.expect("#who", ["rita (read-only)"])
    assert page.browser.execute_script("return location.protocol") == "https:"
    page.expect("main", "Your token is read-only")
    page.choose(LANES)
    page.expect("main button.primary", "Submit 1 job")
    assert not page.find("main button.primary").is_enabled()
    page.go(f"job/{job['job']}")
    page.expect("main", job["file"])
    assert page.texts("[data-cancel]") == []
    brief = cluster.run("token", "rita", "--expires", "1s").stdout.strip()
    page.browser.execute_script("sessionStorage.setItem('ringcheck-token', arguments[0])", brief)
    page.go("workers")
    page.expect("#sign-in", "This token expired at")


def test_counts_filters_and_pages(page, cluster):
    broken = finish(cluster, "ada", litmus_job("blind-retry-ring"), litmus_job())
    safe = finish(cluster, "ada", *(job_of(LANES, file=f"many/{number}.ring") for number in range(55)))
    other = finish(cluster, "bob", job_of(LANES, max_states=10), job_of(ROOT / "tests/cli/weak-safe.ring"),
                   job_of(ROOT / "examples/fetch-add-tail.ring", {"BUG": "BLIND_RETRY"}))
    page.sign_in().expect("#jobs tbody", "fetch-add-tail.ring")
    page.screenshot("night")
    Select(page.find("[name=night]")).select_by_value("all")
    Select(page.find("[name=user]")).select_by_value("ada")
    page.expect(".count b", ["55", "2", "0", "0", "0"])
    assert page.texts(".figure b")[0] == "57 of 57" and page.texts(IDS) == safe[:4:-1]
    assert page.texts(".figure .faint")[1] == "First submission to last verdict"
    page.follow("Older")
    page.expect(IDS, safe[4::-1] + broken[::-1])
    page.follow("Newer")
    page.expect(IDS, safe[:4:-1])
    page.click(".count.violation")
    page.expect(IDS, broken[::-1])
    page.type("[name=file]", "blind" + Keys.ENTER)
    page.expect(IDS, broken[:1])
    page.browser.back()
    page.expect(IDS, broken[::-1])
    page.go("?user=bob&show=incomplete&night=all")
    page.expect(IDS, other[:1])
    page.go("?night=2001-01-01")
    page.expect("#jobs", "No job passes these filters")


def test_a_safe_says_what_it_did_not_cover(page, cluster):
    job, = finish(cluster, "cy", job_of(ROOT / "tests/cli/weak-safe.ring"))
    page.sign_in().type("#go input", job + Keys.ENTER)
    result = cluster.call(0, f"/jobs/{job}")
    page.expect(".caveats li", result["caveats"])
    assert 'The cover "first slot".' in page.texts(".covered li") and "third" not in page.text(".covered")
    assert len(page.find(".chart polyline").get_attribute("points").split()) == len(result["levels"])
    page.screenshot("safe")
    page.go("job/999999")
    page.expect("h1", ["There is no job 999999."])


def test_a_safe_leads_to_the_jobs_that_weaken_it(page, cluster):
    job, = finish(cluster, "cy", job_of(ROOT / "tests/cli/flag-behind-data.ring", assumptions=True))
    weakened = {item["setting"]: item["job"] for item in cluster.call(0, f"/jobs/{job}")["weakenings"]}
    page.sign_in().go(f"job/{job}")
    page.expect("#findings", f"placement = anyviolation (assertion) job {weakened['placement']}")
    page.expect("#job", f"Fabric {cluster.call(0, '/cluster')['fabric_version']}, build ")
    page.screenshot("weakenings")
    page.follow(weakened["placement"])
    page.expect(".heading", "fabric.placement=any")
    page.expect("#job", f"Job {job}, which is safe")


def test_a_night_opens_with_what_is_unexpected(page, cluster):
    bug = "lost-acknowledgement-retried-adds-twice"
    known, surprise, mended, fine = finish(
        cluster, "lee", litmus_job(bug, tags={"expect": "violation"}), litmus_job("blind-retry-ring"),
        job_of(LANES, tags={"expect": "violation stuck"}), job_of(LANES, file="fine.ring"))
    page.sign_in().go("?user=lee")
    page.expect("#news .tally", "2 unexpected, 2 as expected.")
    assert page.texts("#news td.id") == [mended, surprise]
    assert "Expected violation stuck, but it is safe." in page.text("#news")
    assert page.texts(f"#jobs [data-key='{known}'] .badge.expected") and not page.texts(
        f"#jobs [data-key='{surprise}'] .badge.expected")
    assert "expected" not in page.text(f"#jobs [data-key='{fine}']")
    page.screenshot("news")


def test_a_night_tells_what_changed_since_the_one_before(browser, start_cluster, monkeypatch):
    monkeypatch.setenv("TZ", EARLY_ZONE)
    cluster = start_cluster(1, port_offset=50)
    before, _ = finish(cluster, "max", job_of(LANES, file="ring"), job_of(LANES, file="same"))
    night = cluster.call(0, f"/jobs/{before}")["night"]
    cluster.down()
    monkeypatch.setenv("TZ", LATE_ZONE)
    cluster.up()
    finish(cluster, "max", litmus_job(tags={"expect": "violation"}), job_of(LANES, file="same"))
    page = Dashboard(browser, cluster).sign_in()
    page.expect("#news", f"2 as expected. No verdict changed since the night of {night}.")
    after, = finish(cluster, "max", job_of(LANES, file="ring", max_states=1, tags={"expect": "incomplete"}))
    page.expect("#news td.id", [after])
    assert "1 verdict changed" in page.text(".tally") and f"was safe, in job {before}" in page.text("#news")
    page.screenshot("changed")
    page.go(f"job/{after}")
    page.expect("#findings dt", [f"messages[{lane}]" for lane in range(3)])
    browser.get("about:blank")
    page.errors()


def test_weaker_fabrics_stand_under_their_job_which_can_cancel_them(page, cluster):
    flagged = job_of(ROOT / "tests/cli/flag-behind-data.ring", {"fabric.loss": "1"}, assumptions=True)
    job, = finish(cluster, "ned", flagged)
    count = len(cluster.call(0, f"/jobs/{job}")["weakenings"])
    page.sign_in().go("?user=ned")
    page.expect(IDS, [job])
    page.expect(".weakened", "placement = any")
    assert page.texts(".count.violation") == [] == page.texts("#news td")
    page.click(".count:last-child")
    eventually(lambda: len(page.texts(IDS)) == count)
    page.go(f"job/{job}")
    page.expect("#findings", "nic_failures = 1; loss = 0")
    assert page.texts("#findings dt").count("nic_failures = 1") == 1

    flagged["variant"]["defines"] = {"ENDLESS": "true"}
    endless = cluster.submit(0, flagged, user="ned")[0]["job"]
    page.go("?user=ned")
    page.expect(f"[data-key='{endless}'] .weakened", "unfinished")
    page.screenshot("weaker-fabrics")
    page.click(f"[data-cancel='{endless}']")
    page.click("#proceed")
    page.expect(f"[data-key='{endless}'] .weakened", "Unknown with")
    page.expect("[data-cancel]", [])
    assert cluster.call(0, f"/jobs/{endless}")["verdict"] == "safe"


def test_a_result_names_its_method_and_claims_nothing_that_it_cannot_tell(page, cluster):
    small, large = finish(cluster, "oz", job_of(LANES, {"LANES": 1}),
                          job_of(LANES, {"LANES": 4, "STATES": 100}))
    page.sign_in().go(f"job/{small}")
    page.expect("#job", "Searched breadth-first")
    assert "No bound made a step of this search wait." in page.texts(".covered li")
    page.go(f"job/{large}")
    page.expect("#job", "As 4 independent parts")
    page.screenshot("method")
    page.go("?user=oz")
    page.expect(f"#jobs [data-key='{large}']", "by parts")
    shown = page.browser.execute_async_script("""
        const [job, done] = arguments;
        job.coverage.unknown = ["waited"];
        import("./dashboard/result.js").then(({ findings }) =>
          done(findings(job, [], {}).map((part) => part?.textContent).join(" ")));""",
                                              cluster.call(0, f"/jobs/{small}"))
    assert "Every statement" in shown and "No bound" not in shown


def test_a_running_job_shows_its_first_trace(page, cluster):
    defines = {"SETTLE": 0, "SLOTS": 64, "DEPTH": 64, "MESSAGES": 200}
    deep = job_of(ROOT / "bench/failover-ring.ring", defines, workers=1)
    job = cluster.submit(0, deep, user="pat")[0]["job"]
    page.sign_in().go("?user=pat")
    page.expect(IDS, [job])
    page.expect("#news", "it has met a violation; the search goes on")
    page.expect("#jobs .badge.violation", "violation (")
    page.screenshot("early-night")
    page.follow(job)
    page.expect("#findings", "Random runs met this violation")
    page.screenshot("early-job")
    page.follow("Step through the trace")
    page.expect("#trace .reason", "The search goes on")
    page.browser.switch_to.frame(page.find("iframe"))
    page.expect("#position", "event 1 of")
    page.browser.switch_to.default_content()
    page.screenshot("early-trace")
    cluster.call(0, "/cancel", {"jobs": [job]})
    page.go(f"job/{job}")
    page.expect("h1 .badge.running", [])
    page.expect("#findings .caveats", "This may not be the shortest violation: ")
    assert "cancel" in page.text("#findings .caveats")


def test_a_running_job_shows_its_likely_size(page, cluster):
    defines = {"SLOTS": 32, "DEPTH": 32, "MESSAGES": 1_000_000}
    ring = job_of(ROOT / "examples/pull-credits.ring", defines, exhaustive=True, max_depth=10**8)
    job = cluster.submit(0, ring, user="vic")[0]["job"]
    page.sign_in().go("?user=vic")
    page.expect("#jobs", "B states in all")
    page.follow(job)
    page.expect(".figures", "Likely in all")
    cluster.call(0, "/cancel", {"jobs": [job]})


def test_a_result_from_another_text_says_so(page, cluster):
    text = litmus_job()["variant"]["files"][0]["text"]
    first, = finish(cluster, "cy", job_of(LANES, text=text))
    again, = finish(cluster, "cy", job_of(LANES, text="// A heading.\n" + text))
    page.sign_in()
    for path, selector in (("", "#findings"), ("/trace", "#trace .reason")):
        page.go(f"job/{again}{path}")
        page.expect(selector, f"The line numbers and the trace are those of job {first}")


def test_a_link_to_a_trace_keeps_the_selected_event(page, cluster):
    job, = finish(cluster, "cy", job_of(ROOT / "examples/fetch-add-tail.ring", {"BUG": "BLIND_RETRY"}))

    def expect_event(number):
        page.browser.switch_to.frame(page.find(f"iframe[data-event='{number}']"))
        page.expect("#position", f"event {number} of")

    page.go(f"job/{job}/trace?event=7")
    page.sign_in()
    expect_event(7)
    page.press(Keys.ARROW_RIGHT)
    page.browser.switch_to.default_content()
    eventually(lambda: page.browser.current_url.endswith("/trace?event=8"))
    page.browser.refresh()
    expect_event(8)
    page.browser.switch_to.default_content()
    page.go(f"job/{job}/trace?event=3")
    expect_event(3)
    page.browser.switch_to.default_content()


def test_editing_a_job_again_keeps_a_draft_and_no_old_option(page, cluster):
    job, = finish(cluster, "quin", job_of(LANES, {"LANES": 1}))
    page.sign_in().follow("Submit")
    page.click("#blank")
    page.type("textarea", "// my draft")
    page.type("[name=max_states]", "1")
    page.type("[name=user]", "someone")
    for choice, text in (("last", "// my draft"), ("first", LANES.read_text())):
        page.go(f"job/{job}")
        page.follow("Edit and submit again")
        page.expect("#offer:not([hidden])", "a draft that you have not submitted")
        page.screenshot("draft")
        page.click(f"#offer button:{choice}-of-type")
        assert page.find("textarea").get_property("value") == text
    page.click("[name=exhaustive]")
    page.click("#send")
    page.expect("h1 .badge", ["safe"])
    newest = cluster.call(0, "/jobs?limit=1")["jobs"][0]
    assert (newest["user"], newest["reused_from"]) == ("admin", None)  # Only `exhaustive` sets it apart.
    page.follow("Edit and submit again")
    assert page.find("main[aria-busy=false] [name=exhaustive]").is_selected()
    assert not page.find("#offer").is_displayed()


def test_a_trace_runs_in_a_sandbox_and_can_be_saved(page, cluster, tmp_path):
    job, = finish(cluster, "cy", job_of(ROOT / "examples/fetch-add-tail.ring", {"BUG": "BLIND_RETRY"}))
    page.sign_in().go(f"job/{job}")
    page.expect(".story", "acknowledgement was lost")
    page.screenshot("violation")
    page.follow("Step through the trace")
    page.browser.switch_to.frame(page.find("iframe"))
    page.expect(".wire.lost .label", "acknowledgement")
    before = page.text("#position")
    page.press(Keys.ARROW_LEFT, "f")
    assert page.text("#position") != before
    assert page.browser.execute_script("return origin") == "null"
    page.browser.switch_to.default_content()
    page.screenshot("trace")
    page.browser.execute_cdp_cmd("Page.setDownloadBehavior",
                                 {"behavior": "allow", "downloadPath": str(tmp_path)})
    page.click("#trace button")
    saved = tmp_path / f"job-{job}.trace"
    trace = cluster.exchange(0, f"/api/v1/jobs/{job}/trace")[1]
    eventually(lambda: saved.exists() and saved.read_bytes() == trace)


def test_users_text_stays_text(page, cluster):
    text = f'fabric {{ }}\nhost h {{ }}\nprocess p on h {{ assert(false, "{MARKUP}"); }}  // {MARKUP}\n'
    job, = finish(cluster, "dee", job_of(LANES, text=text, file=MARKUP, tags={MARKUP: MARKUP}))
    page.sign_in()
    for path, selector in (("?user=dee", "#jobs"), (f"job/{job}", ".story"), (f"submit?from={job}", ".file"),
                           ("?user=" + MARKUP.replace("&", "%26"), "h1")):
        page.go(path)
        page.expect(selector, MARKUP)
        assert page.texts("#injected") == []


def test_a_running_job_is_charted_and_cancelled_from_the_keyboard(page, cluster):
    mine, = (job["job"] for job in cluster.submit(0, endless_job(), user="fay"))
    page.sign_in(token_of(cluster, "gus")).expect("#jobs .badge.running", ["running"])
    assert page.texts("[data-cancel]") == []
    page.click("#sign-out")
    page.sign_in(token_of(cluster, "fay")).expect("[data-cancel]", ["Cancel"])
    page.tab_to(mine)
    newer, = finish(cluster, "gus", litmus_job())
    page.expect("#jobs tr:first-child td.id", [newer])
    page.press(Keys.ENTER)  # The new row above has not moved the focus.
    page.expect("h1", f"Job {mine}:")
    page.expect(".chart b", ["New states at each depth", "States a second"])
    states = page.texts(".figure b")[0]
    eventually(lambda: page.texts(".figure b")[0] != states)
    page.screenshot("running")
    page.tab_to(f"Cancel job {mine}")
    page.press(Keys.ENTER)
    page.tab_to("Cancel the job")
    page.screenshot("cancel")
    assert cluster.call(0, f"/jobs/{mine}")["state"] == "running"
    page.press(Keys.ENTER)
    page.expect("h1 .badge", ["incomplete"])
    assert "cancel" in page.text("#findings").lower()


def test_submitting_a_sweep_with_imports_after_a_compile_error(page, cluster, tmp_path):
    (tmp_path / "lib").mkdir()
    main, parts, base = tmp_path / "main.ring", tmp_path / "lib/parts.ring", tmp_path / "base.ring"
    main.write_bytes('\ufeffimport "lib/parts.ring";\r\nparam N = 1; param M = 1; // import "main.ring" é\r\n'
                     'process p on h { x = N; assert(x < 3); }\r\n'.encode())
    parts.write_text('import "../base.ring";\nhost h { mem y: 0..3; }\n')
    base.write_text("fabric { }\n")
    page.sign_in(token_of(cluster, "hal")).follow("Submit")
    page.choose(base, parts, main)
    page.expect("#plan li", ["main.ring, with lib/parts.ring, base.ring"])
    page.type("[name=defines]", "N")
    page.expect("#plan", "NAME=VALUE")
    page.type("[name=defines]", "-D N=2,3 M=1,2" + Keys.ENTER)
    page.expect("#outcome pre", "main.ring:3:18: error:")
    assert "process p on h { x = N;" in page.text("#outcome pre")
    assert page.browser.switch_to.active_element.accessible_name == "Text of main.ring"
    assert cluster.call(0, "/jobs?user=hal")["total"] == 0
    page.screenshot("submit")
    parts.write_text(parts.read_text().replace("y:", "x:"))
    page.choose(parts)
    page.expect("#outcome pre", [])
    page.click("#send")
    page.expect("#jobs .badge", ["violation (assertion)"] * 2 + ["safe"] * 2)
    assert page.texts("#jobs .params")[-1] == "M=1 N=2"


def test_the_form_takes_any_length_and_the_page_says_what_was_found(page, cluster):
    page.sign_in(token_of(cluster, "lena")).follow("Submit")
    page.choose(LANES)
    page.type("[name=defines]", "LANES=1 STATES=any REPEAT=0,1" + Keys.ENTER)
    page.expect("#jobs .badge", ["violation (duplicate)", "safe"])
    broken, safe = page.texts(IDS)
    page.go(f"job/{safe}")
    page.expect("p.reason", ["It is safe for every STATES from 3 on."])
    page.go(f"job/{broken}")
    page.expect("p.reason", ["This is with STATES=3."])


def test_a_sweep_skips_what_a_require_excludes_unless_that_is_all_of_it(page, cluster, tmp_path):
    variant = tmp_path / "picky.ring"
    variant.write_text('param N = 2; require N >= 2, "N is too small";\n'
                       "fabric { } host h { mem x: 0..3; } process p on h { x = N; }\n")
    page.sign_in(token_of(cluster, "uma")).follow("Submit")
    page.choose(variant)
    page.type("[name=defines]", "N=0,1" + Keys.ENTER)
    page.expect("#outcome pre", "N is too small")
    assert cluster.call(0, "/jobs?user=uma")["total"] == 0
    page.type("[name=defines]", "N=0,1,2,3" + Keys.ENTER)
    page.expect("#outcome p", ["Submitted 2 jobs. Skipped 2 combinations that a require excludes."])
    page.follow("2 jobs")
    page.expect("#jobs .params", ["N=3", "N=2"])


def test_one_file_never_stands_for_two_imports(page, tmp_path):
    for name, text in (("a", 'import "old/lib.ring";'), ("b", 'import "new/lib.ring";'), ("lib", "")):
        (tmp_path / f"{name}.ring").write_text(text)
    page.sign_in().follow("Submit")
    page.choose(*sorted(tmp_path.iterdir()))
    page.expect("#plan", "lib.ring could be old/lib.ring or new/lib.ring")
    assert not page.find("#send").is_enabled()


def test_a_submission_whose_answer_was_lost_makes_one_job(page, cluster):
    page.sign_in(token_of(cluster, "ivy")).follow("Submit")
    page.choose(LANES)
    page.expect("#send", ["Submit 1 job"])
    page.browser.execute_script("""
        const real = fetch;
        window.fetch = async (url, options) => {
          const response = await real(url, options);
          if (!options.body) return response;
          window.fetch = real;
          throw new TypeError("the connection was lost");
        };""")
    page.click("#send")
    page.expect("#outcome", "may or may not be saved")
    page.click("#send")
    page.expect("h1 .badge", ["safe"])
    assert cluster.call(0, "/jobs?user=ivy")["total"] == 1


def test_workers_drains_and_recoveries(page, cluster):
    job, = (job["job"] for job in cluster.submit(0, endless_job()))
    page.sign_in().go(f"workers?find=job {job}")
    page.expect("#list .badge", ["busy", "busy"])
    eventually(lambda: cluster.call(0, f"/jobs/{job}")["depth"] > 0)
    victim = page.find("#list tbody tr").get_attribute("data-key")
    cluster.kill(victim)
    page.go("workers")
    page.expect("#recoveries", victim)
    page.expect("#list tr:first-child .badge", ["away"])
    page.expect("#health.weak", "2 workers, 1 away")
    assert "Start `ringcheck worker`" in page.text("#advice")
    assert page.texts("#list tr:first-child button") == ["Retire"]
    page.screenshot("workers")
    cluster.call(0, "/cancel", {"jobs": [job]})
    page.click("#list tr:last-child button")
    page.click("#proceed")
    page.expect(".count.drained b", ["1"])
    page.click("[data-verb=Resume]")
    page.click("#proceed")
    page.expect(".count.drained b", [])
    cluster.up()


def test_with_no_worker_the_page_says_what_to_do(page, cluster):
    cluster.kill(*[name for name in cluster.nodes() if name.startswith("worker")])
    try:
        job, = (one["job"] for one in cluster.submit(0, litmus_job(note="waits"), user="ray"))
        page.sign_in().go("?user=ray")
        page.expect("#health.bad", "0 workers")
        page.expect("#jobs", "waits for a worker to be in service")
        page.follow("See what to do")
        page.expect("#advice", "3 away")
        page.screenshot("no-workers")
    finally:
        cluster.up()
    page.expect("#health.good", "3 workers")
    assert page.texts("#trouble > *") == [] and cluster.jobs("wait", job)[0]["verdict"] == "violation"


def test_a_sick_worker_is_shown_with_its_reason(page):
    page.sign_in().browser.execute_script("""
        const real = fetch;
        window.fetch = async (url, options) => {
          const response = await real(url, options);
          if (!url.endsWith("/workers")) return response;
          const fleet = await response.json();
          Object.assign(fleet.workers.at(-1), { state: "sick", reason: "its disk is full" });
          return Response.json(fleet);
        };""")
    page.follow("Workers")
    page.expect("#list tr:first-child .error", ["its disk is full"])
    assert "1 sick" in page.text("#advice")


def test_it_outlasts_the_loss_of_the_majority(page, cluster):
    job, = finish(cluster, "jo", litmus_job())
    page.sign_in().go("?user=jo")
    page.expect(IDS, [job])
    try:
        for index in (1, 2):
            cluster.signal(f"coordinator-{index}", signal.SIGSTOP)
        page.expect("#trouble", "No majority")
        page.expect("#trouble", "as it stood at")
        assert page.texts(IDS) == [job]
        page.expect("#trouble", "start coordinator 1 on 127.0.0.1 or 2 on 127.0.0.1 again")
        assert page.texts("#trouble a") == []
        page.screenshot("no-majority")
        page.follow("Workers")
        page.expect("#workers .badge", ["catching up", "unreachable", "unreachable"])
        page.go("?user=jo")
    finally:
        for index in (1, 2):
            cluster.signal(f"coordinator-{index}", signal.SIGCONT)
    cluster.await_ready()
    later, = finish(cluster, "jo", litmus_job())
    page.expect(IDS, [later, job])
    page.expect("#trouble > *", [])


def test_it_leads_to_another_coordinator_when_its_own_dies(page, cluster):
    job, = finish(cluster, "kim", litmus_job())
    page.sign_in().go("?user=kim")
    page.expect(IDS, [job])
    cluster.kill(0)
    try:
        page.expect("#trouble", "does not answer")
        assert page.texts(IDS) == [job]
        page.click("#trouble a")
        page.expect("h1", ["Sign in"])
        page.address = f"http://127.0.0.1:{cluster.address(1)['api_port']}/"
        page.sign_in().expect(IDS, [job])
        page.expect("#health", "2 of 3 coordinators")
    finally:
        cluster.up()


def test_a_night_and_a_job_say_where_their_time_went(page, cluster):
    job = job_of(LANES, {"LANES": 3, "STATES": 140}, exhaustive=True)
    searched, = finish(cluster, "timed", job)
    reused, = finish(cluster, "timed", job)
    assert "worker_seconds" not in cluster.call(0, f"/jobs/{reused}")
    result = cluster.call(0, f"/jobs/{searched}")
    assert result["worker_seconds"]["opening"]["searching"] > 0
    time = cluster.call(0, "/report?user=timed")["time"]
    assert time["by_user"] == {"timed": pytest.approx(sum(time["by_activity"].values()))}
    assert time["states"] == 140 ** 3 and [row["job"] for row in time["last"]] == [searched]
    assert "By user: timed 100%." in cluster.run("report", "--user", "timed").stdout
    page.sign_in().go("?user=timed")
    page.click("#time summary")
    page.expect("#time td.id", [searched, searched])
    page.expect("#time", "searching")
    page.screenshot("night-time")
    page.go(f"job/{searched}")
    page.expect("#job .shares", "searching")
    page.screenshot("job-time")
