"""Aborts that are wrongly excused or blamed."""
from known_bugs import check, expect, known_bug

FAULT = """fabric { link_failures = 1; } host tx { mem done: bool; } host rx { mem ready: bool; }
    receives pool on rx: 1 = 0;
    qp data: tx <-> rx;
    qp other: tx <-> rx { reliable = true; path = 1; receives = pool; rnr = fail; %s }
    service sender on tx { send(data, 0); %s }
    process idle on tx { }
"""
TIMER = """service timer on tx {
    choose { when (done) { } when (quiet() && failed(data) && !done) { abort; } } }"""


@known_bug("verdicts-new-refused-retries-excuse-a-timer")
def test_endless_retries_for_a_receive_that_never_comes_excuse_no_timer(tmp_path):
    sender = """if (poll(data) != OK) { loop { send(other, 0); if (poll(other) == OK) { break; } } }
        done = true;"""
    poster = "service poster on rx { await (ready); post_recv(pool); }"
    text = FAULT % ("transport = srd;", sender) + TIMER + poster
    expect(check(tmp_path, text)["verdict"], right="violation", known="safe")


@known_bug("verdicts-new-timer-is-blamed-for-another-channel")
def test_a_refused_hint_of_the_same_thread_spoils_no_excuse(tmp_path):
    text = FAULT % ("", "await (quiet()); send(other, 0);") + TIMER
    expect(check(tmp_path, text)["verdict"], right="safe", known="violation")


@known_bug("verdicts-new-drain-is-taken-for-work")
def test_a_service_may_leave_its_marker_to_a_poller(tmp_path):
    sender = "if (poll(data) != OK) { close(other); send(other, 0); await (done); abort; }"
    text = FAULT % ("", sender) + "service poller on tx { while (poll(other) == OK) { } done = true; }"
    expect(check(tmp_path, text)["verdict"], right="safe", known="violation")


@known_bug("verdicts-new-news-by-a-completion-makes-no-fallback")
def test_a_failover_that_a_receive_sets_off_excuses_no_timer(tmp_path):
    gate = """receives gate on tx: 1 = 0;
        qp knock: tx <-> rx { reliable = true; path = 1; receives = gate; rnr = wait; }"""
    peer = "service peer on rx { send(knock, 0); poll(knock); write(knock, tx.done, true); }"
    mover = "service mover on tx { await (done); send(other, 0); }"
    sender = "if (poll(data) != OK) { post_recv(gate); choose { when (quiet()) { abort; } } }"
    text = (FAULT % ("", sender)).replace("service sender", gate + " service sender") + peer + mover
    expect(check(tmp_path, text)["verdict"], right="violation", known="safe")
