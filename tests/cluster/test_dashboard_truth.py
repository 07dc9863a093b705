"""What the dashboard says of partial nights, drafts and traces, where requests are slow or come between."""
import json

import pytest
from dashboard_page import Dashboard
from local_cluster import ROOT, eventually, litmus_job
from selenium.webdriver.common.keys import Keys
from zones import EARLY_ZONE, LATE_ZONE

PICKY = 'param N = 2; require N >= 2, "small"; fabric { } host h { mem x: 0..3; } process p on h { x = N; }'


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    return start_shared_cluster(1)


@pytest.fixture
def page(browser, cluster):
    page = Dashboard(browser, cluster).sign_in()
    yield page
    assert page.errors() == []


def variant_of(text=PICKY, **defines):
    return {"files": [{"name": "a.ring", "text": text}], "defines": defines}


def finished(cluster, job):
    return cluster.jobs("wait", cluster.submit(0, job)[0]["job"])[0]["job"]


def write(path, text):
    path.parent.mkdir(exist_ok=True)
    path.write_text(text)
    return path


def intercept(page, ending, script):
    """Runs `script` on the `response` to each request whose address ends so, before the page gets it."""
    page.browser.execute_script(f"""
        const real = fetch;
        window.fetch = async (url, options) => {{
          let response = await real(url, options);
          if (url.endsWith({json.dumps(ending)})) {{ {script} }}
          return response;
        }};""")


def hold(page, ending):
    """Each such answer waits for release()."""
    intercept(page, ending, "await new Promise((go) => { window.release = go; });")


def await_held(page):
    eventually(lambda: page.browser.execute_script("return Boolean(window.release)"))


def release(page):
    await_held(page)
    page.browser.execute_script("const go = release; window.release = null; go();")


def step(page, event):
    page.browser.switch_to.frame(page.find("iframe"))
    page.expect("#position", f"event {event - 1} of")
    page.press(Keys.ARROW_RIGHT)
    page.browser.switch_to.default_content()
    eventually(lambda: f"event={event}" in page.browser.current_url)


def pretend_running(page, job):
    intercept(page, f"jobs/{job}",
              'response = Response.json({ ...await response.json(), state: "running" });')


def test_a_part_of_a_night_is_neither_green_nor_unchanged(browser, start_cluster, monkeypatch):
    monkeypatch.setenv("TZ", EARLY_ZONE)
    cluster = start_cluster(1, port_offset=50)
    finished(cluster, {"variant": variant_of(), "file": "regresses"})
    for _ in range(2):
        cluster.submit(0, *[{"variant": variant_of()}] * 750)
    page = Dashboard(browser, cluster).sign_in()
    page.expect(".tally.incomplete", "leaves out the night's oldest 1 job")
    browser.get("about:blank")
    cluster.down()
    monkeypatch.setenv("TZ", LATE_ZONE)
    cluster.up()
    finished(cluster, litmus_job(file="regresses"))
    page = Dashboard(browser, cluster).sign_in()
    page.expect(".tally", "The comparison leaves out the oldest 1 job")
    assert "No verdict changed" not in page.text(".tally")
    browser.get("about:blank")
    page.errors()


def test_a_chosen_file_replaces_no_variant_that_is_yet_to_be_submitted(page, tmp_path):
    page.follow("Submit")
    page.choose(write(tmp_path / "a/v.ring", "// one"))
    page.expect("#send", ["Submit 1 job"])
    page.choose(write(tmp_path / "b/v.ring", "// another"))
    page.expect("#plan", "Two files are named v.ring")


@pytest.mark.parametrize("is_refused", [False, True])
def test_a_chosen_file_replaces_no_edit_that_no_job_has(page, cluster, tmp_path, is_refused):
    file = write(tmp_path / "edited.ring", PICKY)
    page.go(f"submit?from={cluster.jobs('submit', file)[0]['job']}")
    page.expect("#plan li", ["edited.ring"])
    page.type("textarea", "my edit")
    if is_refused:
        page.click("#send")
        page.expect("#outcome", "does not compile")
    page.choose(file)
    page.expect("#outcome", "was added beside")
    assert page.find("textarea").get_property("value") == "my edit"


def drafted(page):
    return page.browser.execute_script("return [...document.querySelectorAll('textarea')].map(t => t.value)")


def begin_draft(page, text):
    page.follow("Submit")
    page.click("#blank")
    page.type("textarea", text)


def test_a_draft_outlasts_a_reload_until_it_is_submitted(page):
    begin_draft(page, PICKY)
    page.type("[name=max_states]", "77")
    page.browser.refresh()
    eventually(lambda: drafted(page) == [PICKY])
    assert page.find("[name=max_states]").get_property("value") == "77"
    page.click("#send")
    page.expect("h1 .badge", ["safe"])
    assert page.stored("localStorage") == []


@pytest.mark.parametrize("way", ["signed-out", "revoked"])
def test_a_draft_waits_for_its_user_and_the_next_does_not_see_it(page, cluster, way):
    def sign_in(user):
        page.sign_in(cluster.run("token", user).stdout.strip()).expect("#who", user)

    page.click("#sign-out")
    sign_in(way)
    begin_draft(page, "// a secret")
    page.click("#sign-out") if way == "signed-out" else cluster.call(0, "/revoke", {"user": way})
    sign_in("next")
    page.expect("#send", ["Submit"])
    assert drafted(page) == [] and page.text("#drafts") == ""
    page.click("#sign-out")
    sign_in(way)
    eventually(lambda: drafted(page) == ["// a secret"])


def test_two_tabs_overwrite_none_of_each_others_drafts(page):
    begin_draft(page, "// first")
    first = page.browser.current_window_handle
    page.browser.switch_to.new_window("tab")
    try:
        page.go("submit")
        page.sign_in().expect("#drafts", "another draft, of ring.ring")
        page.click("#drafts button")
        assert drafted(page) == ["// first"]
        page.type("textarea", "// second")
        page.expect("#drafts", "another draft")
    finally:
        page.browser.close()
        page.browser.switch_to.window(first)
    page.browser.refresh()
    eventually(lambda: drafted(page) == ["// first"])
    page.click("#drafts button")
    assert drafted(page) == ["// second"]


def test_a_draft_that_the_browser_cannot_keep_says_so(page):
    page.browser.execute_script("""for (let size = 1 << 23, i = 0; size >= 1; ) {
      try { localStorage.setItem(++i, "x".repeat(size)); } catch { size >>= 1; } }""")
    begin_draft(page, "// no room")
    page.expect("#drafts", "no room to keep the draft")
    page.click(".file button")
    page.expect("#drafts p", [])


def test_a_chosen_file_replaces_the_import_that_it_mends(page, cluster, tmp_path):
    main = write(tmp_path / "main.ring", 'import /* shared */ "lib/base.ring";')
    base = write(tmp_path / "lib/base.ring", PICKY.replace("x = N", "x = 9 * N"))
    page.go(f"submit?from={cluster.jobs('submit', main)[0]['job']}")
    page.expect("#plan li", ["main.ring, with lib/base.ring"])
    page.choose(write(base, PICKY))
    page.expect("#outcome", "replaced the text of lib/base.ring")
    page.click("#send")
    page.expect("h1 .badge", ["safe"])


def fill_in(page, tmp_path, user, defines):
    page.follow("Submit")
    page.choose(write(tmp_path / "a.ring", PICKY))
    page.expect("#send", ["Submit 1 job"])
    page.type("[name=user]", user)
    page.type("[name=defines]", defines)


def test_a_second_click_makes_no_second_job(page, cluster, tmp_path):
    fill_in(page, tmp_path, "twice", "N=1,2,3")
    hold(page, "jobs")
    for _ in range(2):
        page.click("#send")
        release(page)
        page.expect("#outcome", "Submitted 2 jobs")
    assert cluster.call(0, "/jobs?user=twice")["total"] == 2


def test_a_refusal_reaches_a_user_who_has_looked_elsewhere(page, tmp_path):
    fill_in(page, tmp_path, "away", "N=0,1")
    hold(page, "jobs")
    page.click("#send")
    page.follow("Workers")
    page.find("#list")
    release(page)
    page.expect("#outcome", "Nothing was submitted")
    page.follow("Workers")
    page.find("#list")
    page.follow("Submit")
    page.find("main[aria-busy=false] #send")
    assert "Nothing was submitted" in page.text("#outcome")


def test_a_number_with_a_comma_is_no_sweep(page, tmp_path):
    fill_in(page, tmp_path, "comma", "N=1,000")
    page.expect("#plan", "a comma separates values")


def test_a_sweep_that_could_be_a_number_needs_brackets(page, tmp_path):
    fill_in(page, tmp_path, "brackets", "N=2,500")
    page.expect("#plan", "could be one number")


@pytest.mark.parametrize("values", ["[2,500]", "64,128"])
def test_a_sweep_that_is_no_number_is_taken(page, tmp_path, values):
    fill_in(page, tmp_path, "brackets", f"N={values}")
    page.expect("#send", ["Submit 2 jobs"])


def test_a_parameter_keeps_all_its_bits(page, cluster):
    job = finished(cluster, {"variant": variant_of("param BIG = 0; " + PICKY, BIG=str(2**62 + 1))})
    page.go(f"job/{job}")
    page.expect(".heading", f"BIG={2**62 + 1}")


def test_a_text_that_was_not_kept_cannot_be_edited(page, cluster, tmp_path):
    write(tmp_path / "typo.ring", "fabric {")
    cluster.run("nightly", write(tmp_path / "m.json", '{"jobs": [{"file": "typo.ring"}]}'))
    job = cluster.call(0, "/jobs?file=typo")["jobs"][0]["job"]
    page.go(f"job/{job}")
    page.expect("#job", "is not kept")
    assert "Edit and submit again" not in page.text("#job")
    page.go(f"submit?from={job}")
    page.expect("h1", "was not kept")


def test_a_cancelled_job_shows_its_chance_of_a_collision_and_its_build(page, cluster):
    endless = variant_of((ROOT / "examples/lanes.ring").read_text(), LANES="3", STATES="20000")
    job = cluster.submit(0, {"variant": endless, "exhaustive": True})[0]["job"]
    cluster.jobs("cancel", job)
    ended, = cluster.jobs("wait", job)
    assert ended["bounds"] is None
    page.go(f"job/{job}")
    page.expect("#job", "shared a fingerprint")
    assert ended["build"] in page.text("#job")


def test_a_link_into_an_early_trace_tells_that_it_was_replaced(page, cluster):
    early, shortest = finished(cluster, litmus_job()), finished(cluster, litmus_job("blind-retry-ring"))
    pretend_running(page, early)
    page.go(f"job/{early}/trace")
    step(page, 2)
    query = page.browser.current_url.split("?")[1]
    page.browser.refresh()
    page.find("iframe[data-event='2']")
    page.go(f"job/{shortest}/trace?{query}")
    page.expect("#trace .reason", "which this one has replaced")
    page.find("iframe[data-event='1']")


def test_a_step_during_a_refresh_is_kept(page, cluster):
    job = finished(cluster, litmus_job())
    pretend_running(page, job)
    page.go(f"job/{job}/trace")
    frame = page.find("iframe")
    hold(page, f"jobs/{job}")
    await_held(page)
    step(page, 2)
    release(page)
    await_held(page)
    assert page.find("iframe") == frame and frame.get_attribute("data-event") == "2"


def test_a_trace_opens_over_a_slow_link(page, cluster):
    job = finished(cluster, {"variant": variant_of((ROOT / "tests/cli/long-trace.ring").read_text())})
    size = len(cluster.exchange(0, f"/api/v1/jobs/{job}/trace.html")[1])
    page.browser.set_network_conditions(latency=0, throughput=size // 10)
    try:
        page.go(f"job/{job}/trace")
        page.expect("#trace .reason", "Loading")
        page.find("iframe")
    finally:
        page.browser.delete_network_conditions()


def test_a_trace_that_cannot_be_drawn_can_be_saved(page, cluster):
    job = finished(cluster, litmus_job())
    intercept(page, "trace.html", 'throw new TypeError("the connection was lost");')
    page.go(f"job/{job}/trace")
    page.expect("#trace button", ["Save the trace", "Try again"])
    assert page.text("#trouble") == ""


def test_drained_workers_and_a_job_that_never_ran(page, cluster):
    cluster.call(0, "/drain", {"workers": ["worker-0"]})
    try:
        job = cluster.submit(0, litmus_job(reuse=False))[0]["job"]
        cluster.call(0, "/cancel", {"jobs": [job]})
        page.go(f"job/{job}")
        page.expect("h1 .badge", ["incomplete"])
        page.expect("#trouble", "no new job can start")
        assert "Searched" not in page.text("#job")
    finally:
        cluster.call(0, "/drain", {"workers": ["worker-0"], "draining": False})


def test_a_coordinator_without_a_majority_neither_is_ready_nor_schedules(start_cluster):
    cluster = start_cluster(1, port_offset=100)
    leader = cluster.await_ready()
    cluster.kill(*{0, 1, 2} - {leader})
    view = eventually(lambda: (seen := cluster.call(leader, "/cluster"))["ready"] is False and seen)
    assert view["leader"] is None and view["coordinators"][leader]["state"] != "ready"


def test_an_open_page_stops_showing_a_safe_whose_worker_is_revoked(browser, start_cluster):
    cluster = start_cluster(1, port_offset=40)
    page = Dashboard(browser, cluster).sign_in()
    page.go(f"job/{finished(cluster, {'variant': variant_of()})}")
    page.expect("#job", "Searched byworker-0")
    page.expect("h1", "safe")
    assert cluster.run("revoke", "worker-0").returncode == 0
    page.expect("#job", "It had ended safe on worker-0, which was revoked.")
    assert "safe" not in page.text("h1")
    page.go("")
    page.expect("#jobs", "It had ended safe on worker-0, which was revoked.")
    page.go("workers")
    page.expect("#advice", "1 revoked")
    assert page.errors() == []


def test_a_link_to_a_trace_waits_for_it(page, cluster):
    assert cluster.run("drain", "worker-0", "--wait").returncode == 0
    try:
        page.go(f"job/{cluster.submit(0, litmus_job(note='opened early'))[0]['job']}/trace")
        page.expect("#trace", "has no trace yet")
    finally:
        assert cluster.run("drain", "worker-0", "--undo").returncode == 0
    page.expect("#trace", "Save the page")
    assert page.texts("#trace iframe") and "no trace yet" not in page.text("#trace")


def test_a_workers_name_has_room_in_a_narrow_window(page):
    size = page.browser.get_window_size()
    page.browser.set_window_size(950, 700)
    try:
        page.go("workers")
        page.expect("#list", "worker-0")
        page.screenshot("narrow-workers")
        assert page.find("#list td").size["width"] > 150
    finally:
        page.browser.set_window_size(**size)


def test_the_list_shows_a_long_id_on_one_line_and_all_of_an_estimate(page, cluster):
    finished(cluster, {"variant": variant_of()})
    running = {"job": "1799427600123", "state": "running", "verdict": None, "states_per_second": 123456789,
               "workers": 1000, "depth": 12345, "expected_states": [1230000000, 4560000000]}
    intercept(page, "limit=50", f"""const list = await response.json();
        Object.assign(list.jobs[0], {json.dumps(running)});
        response = Response.json(list);""")
    page.expect("#jobs .note", "likely 1.23B to 4.56B")
    page.screenshot("long-id")
    assert page.browser.execute_script("""
        const [id, note] = ["#jobs td.id", "#jobs .note"].map((name) => document.querySelector(name));
        return [id.firstChild.getClientRects().length, id.scrollWidth > id.clientWidth,
                note.scrollWidth > note.clientWidth]""") == [1, False, False]


def test_a_running_job_says_which_search_it_is_in_and_how_long_it_may_take(page, cluster):
    # Each of its parts takes far longer than any test.
    variant = variant_of((ROOT / "examples/lanes.ring").read_text(), STATES=str(10**9))
    [job] = cluster.submit(0, {"variant": variant, "max_depth": 10**9, "max_time": 36_000})
    page.go(f"job/{job['job']}")
    page.expect("#purpose", "since independent parts are proved one by one")
    page.expect("#purpose", "the job has 9 h")
    page.screenshot("purpose")
    page.go("")
    page.expect("#jobs .note", "independent parts")
    for ids in [job["job"]], []:
        eventually(lambda ids=ids: "independent" in cluster.run("status", *ids).stdout)
    assert "purpose" not in cluster.jobs("cancel", job["job"])[0]


def test_a_safe_that_was_expected_to_fail_says_so(page, cluster):
    page.go("job/" + finished(cluster, {"variant": variant_of(), "tags": {"expect": "violation"}}))
    page.expect("h1", "safe expected violation")
    assert "found on version" not in page.text("#findings")


def test_a_weakening_shows_its_first_job_as_that_stands_now(page, cluster):
    first = finished(cluster, {"variant": variant_of(), "assumptions": True})
    page.go("job/" + cluster.call(0, f"/jobs/{first}")["weakenings"][0]["job"])
    page.expect("#job", f"Job {first}, which is safe")
    intercept(page, f"jobs/{first}",
              'response = Response.json({ ...await response.json(), state: "queued", verdict: null });')
    page.expect("#job", f"Job {first}, which is queued")


def test_a_copy_has_its_jobs_settings_and_a_change_to_one_is_a_draft(page, cluster):
    options = {"max_states": 2**64 - 1, "max_depth": 70, "workers": 1, "max_time": 90.5, "trace": "first",
               "reuse": False, "exhaustive": True, "assumptions": True}
    page.go("submit?from=" + finished(cluster, {"variant": variant_of(), "finish_by": 4e9, **options}))
    page.expect("#outcome", "The new one has no such hour")
    page.expect("#send", ["Submit 1 job"])
    page.type("[name=max_depth]", "80")
    page.browser.refresh()
    page.expect("#send", ["Submit 1 job"])
    page.click("#send")
    page.expect("h1 .badge", ["safe"])
    copy = page.browser.current_url.split("/")[-1]
    assert cluster.call(0, f"/jobs/{copy}/options") == {**options, "max_depth": 80}


def test_an_edit_that_was_removed_can_be_had_back(page):
    begin_draft(page, "// an hour's work")
    page.click(".file button")
    page.browser.refresh()
    page.expect("#drafts", "another draft")
    page.click("#drafts button")
    assert drafted(page) == ["// an hour's work"]


def test_so_can_a_changed_setting_whose_last_file_was_removed(page, cluster):
    page.go("submit?from=" + finished(cluster, {"variant": variant_of()}))
    page.expect("#send", ["Submit 1 job"])
    page.type("[name=max_depth]", "80")
    page.click(".file button")
    page.browser.refresh()
    page.expect("#drafts", "another draft")
    page.click("#drafts button")
    assert page.browser.execute_script("return document.querySelector('[name=max_depth]').value") == "80"


def test_a_form_that_was_submitted_before_says_so_and_can_go_anew(page, cluster, tmp_path):
    fill_in(page, tmp_path, "anew", "N=2,2")
    page.click("#send")
    page.expect("h1 .badge", ["safe"])
    page.follow("Submit")
    page.click("main[aria-busy=false] #send")
    page.expect("#outcome", "nothing new was started")
    assert cluster.call(0, "/jobs?user=anew")["total"] == 1
    page.click("#outcome button")
    page.expect("h1 .badge", ["safe"])
    assert cluster.call(0, "/jobs?user=anew")["total"] == 2


@pytest.mark.parametrize("error", ['"late"', '{ code: "GatewayTimeout", message: "late" }',
                                   '{ code: "unavailable", message: "late" }'])
def test_a_proxys_error_leaves_the_fate_of_a_submission_unknown(page, tmp_path, error):
    fill_in(page, tmp_path, "proxied", "N=2")
    intercept(page, "jobs", f"response = Response.json({{ error: {error} }}, {{ status: 504 }});")
    page.click("#send")
    page.expect("#outcome", "may or may not be saved")


def test_a_proxys_own_200_is_no_receipt_and_the_draft_stays(page):
    begin_draft(page, "// an hour's work")
    intercept(page, "jobs", 'response = Response.json({ status: "maintenance" });')
    page.click("#send")
    page.expect("#outcome", "The answer is not a coordinator's")
    page.browser.refresh()
    page.expect("#send", ["Submit 1 job"])
    assert drafted(page) == ["// an hour's work"]


def test_a_users_backticks_stay(page, cluster):
    job = finished(cluster, {"variant": variant_of(PICKY.replace("x = N", 'assert(x > 0, "`x` is 0`")'))})
    for path, selector in ("", "#jobs"), (f"job/{job}", ".story"):
        page.go(path)
        page.expect(selector, "`x` is 0`")


def test_a_ladder_says_why_it_is_incomplete(page, cluster, tmp_path):
    manifest = {"jobs": [{"file": str(ROOT / "examples/lanes.ring"), "grow": "LANES=1..2",
                          "finish_by": "2020-01-31T07:00"}]}
    cluster.run("nightly", write(tmp_path / "late.json", json.dumps(manifest)), "--wait")
    lowest = cluster.call(0, "/jobs?tag=manifest:late")["jobs"][-1]
    page.expect("#news td.outcome", lowest["reason"])
    page.go(f"job/{lowest['job']}")
    page.expect("#job", "It searched no states")


def test_verdicts_are_in_view_on_a_phone(page, cluster):
    finished(cluster, litmus_job())
    page.browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride",
                                 {"width": 390, "height": 1400, "deviceScaleFactor": 1, "mobile": True})
    try:
        for part in "#news", "#jobs":
            page.expect(f"{part} td .badge", "violation")
        page.screenshot("phone")
        assert page.browser.execute_script("""return [...document.querySelectorAll("td .badge")]
            .every((badge) => badge.getBoundingClientRect().right <= 390)""")
    finally:
        page.browser.execute_cdp_cmd("Emulation.clearDeviceMetricsOverride", {})


def test_an_unknown_job_is_not_promised_to_come(page):
    page.go("job/99999")
    page.expect("h1", "There is no job 99999")
    assert "catch up" not in page.text("#trouble")


def test_a_violation_claims_nothing_and_an_early_one_promises_no_shortest(page, cluster):
    text = "fabric { loss = 1; } host h { } qp q: h <-> h; process p on h { flush(q); assert(false); }"
    job = finished(cluster, {"variant": variant_of(text)})
    intercept(page, f"jobs/{job}?judged=true", """
        const job = await response.json();
        response = Response.json({ ...job, state: "running", claims: ["Survives 1 loss."],
                                   violation: { ...job.violation, minimal: false } });""")
    page.go(f"job/{job}")
    page.expect("#findings", "may replace it with a shorter one")
    assert "Survives" not in page.text("#job")


def test_the_form_names_the_default_limit_on_states(page):
    page.go("submit")
    assert page.find("[name=max_states]").get_attribute("placeholder") == "12 billion"


def test_up_counts_no_revoked_worker_as_ready(start_cluster):
    cluster = start_cluster(2, port_offset=40)
    assert cluster.run("revoke", "worker-0").returncode == 0
    eventually(lambda: " and 1 worker are ready" in cluster.run("up", "--dir", cluster.dir).stdout)
