"""Under `srd`, a refusal behind a time-out is blamed for an `abort` only if it caused it."""
import pytest
from cli_support import ROOT, run_json

RETRIES_REFUSALS = (ROOT / "tests/litmus/abort-on-a-time-out-ahead-of-a-refusal.ring").read_text()
PAIRS = """fabric { loss = 1; } host tx { } host rx { mem dead: bool; } receives pool on rx: 2 = 0;
qp data: tx <-> rx { transport = srd; receives = pool; }
qp side: tx <-> rx { reliable = true; failover = false; }"""
NEWS_BY_PACKET = PAIRS + """
process sender on tx {
  send(data, 0); send(data, 0); if (poll(data) == RETRY_EXC) { write(side, rx.dead, true); }
}
service listener on rx { await (dead); abort(data); }"""
NEVER_REFUSED = NEWS_BY_PACKET.replace("2 = 0", "2 = 2")
SECOND_SENDER = PAIRS + """
process sender[i in 2] on tx { send(data, 0); if (poll(data) == RETRY_EXC) { abort; } }"""
DRAINS_FIRST = PAIRS + """
process sender on tx { send(data, 0); send(data, 0); if (poll(data) == RETRY_EXC) { poll(data); abort; } }"""
RETRIES_THE_TIME_OUT = PAIRS + """
process sender on tx { send(data, 0); if (poll(data) != RETRY_EXC) { return; } send(data, 1); %s }
service peer on rx { if (recv(data) == 1) { send(side, 0); } }"""


def check(tmp_path, text, *options, status):
    (tmp_path / "a.ring").write_text(text)
    [result] = run_json("check", tmp_path / "a.ring", *options, status=status)
    return result


@pytest.mark.parametrize("options", [["--workers=2"], ["--literal"]])
@pytest.mark.parametrize("text", [RETRIES_REFUSALS, NEWS_BY_PACKET, NEVER_REFUSED, SECOND_SENDER],
                         ids=["retries", "packet", "never-refused", "second-sender"])
def test_an_abort_that_needs_no_refusal_is_excused(tmp_path, text, options):
    assert check(tmp_path, text, *options, status=0)["aborts_reached"]


def test_a_sender_that_retries_refusals_may_abort_plainly(tmp_path):
    assert check(tmp_path, RETRIES_REFUSALS, "-DENDS=PLAINLY", status=0)["aborts_reached"]


@pytest.mark.parametrize("after_the_retry", [
    "choose { when (true) { abort(data); } when (has_notice(side)) { } }",
    "if (poll(data) == OK) { send(side, 0); } abort(data);",
    "loop { choose { when (true) { fair abort(data); } when (has_notice(side)) { mfence; } } }",
    "choose { when (has_notice(side)) { assume(false); } when (true) { } } abort(data);",
], ids=["timer", "shared-exit", "put-off", "cut"])
def test_a_refused_retry_that_may_matter_is_undecided(tmp_path, after_the_retry):
    result = check(tmp_path, RETRIES_THE_TIME_OUT % after_the_retry, status=3)
    assert result["cause"] == "maybe_excused" and "assume(status != RETRY_EXC)" in result["reason"]


def test_an_abort_that_waits_for_the_refused_request_is_undecided(tmp_path):
    assert check(tmp_path, DRAINS_FIRST, status=3)["cause"] == "maybe_excused"


def test_a_search_that_is_cut_short_excuses_nothing(tmp_path):
    assert check(tmp_path, RETRIES_REFUSALS, "--max-states=400", status=3)["cause"] == "maybe_excused"


def test_a_refusal_is_blamed_though_a_further_fault_could_lead_to_the_same_abort(tmp_path):
    text = RETRIES_THE_TIME_OUT % "if (poll(data) != OK) { abort(data); }"
    assert check(tmp_path, text, "-Dfabric.loss=2", status=1)["violation"]["kind"] == "abort"


def test_an_abort_in_doubt_hides_no_deeper_violation(tmp_path):
    text = NEWS_BY_PACKET + """
        process p on rx { for (n in 1..30) { var x: bool = any(0, 1); if (x) { return; } } assert(dead); }"""
    assert check(tmp_path, text, "--exhaustive", status=1)["violation"]["kind"] == "assertion"


@pytest.mark.parametrize("options", [[], ["--literal"]])
def test_a_hang_beside_an_abort_in_doubt_is_not_safe(tmp_path, options):
    text = PAIRS + """process receiver on rx { await (dead); }
        service sender on tx {
          write(data, rx.dead, true);
          if (poll(data) == OK) { return; }
          loop { choose { when (true) { mfence; } when (true) { send(data, 0); abort(data); } } }
        }"""
    assert check(tmp_path, text, *options, status=3)["cause"] == "maybe_excused"
