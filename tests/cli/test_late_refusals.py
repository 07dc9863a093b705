"""Under `srd`, a refusal behind a time-out is blamed for an `abort` only if it caused it."""
import pytest
from cli_support import ROOT, run_json

RETRIES_REFUSALS = (ROOT / "tests/litmus/abort-on-a-time-out-ahead-of-a-refusal.ring").read_text()
PAIRS = """fabric { loss = 1; } host tx { } host rx { mem dead: bool; } receives pool on rx: 2 = 0;
qp data: tx <-> rx { transport = srd; receives = pool; } qp side: tx <-> rx { reliable = true; }"""
NEWS_BY_PACKET = PAIRS + """
process sender on tx {
  send(data, 0); send(data, 0); if (poll(data) == RETRY_EXC) { write(side, rx.dead, true); }
}
service listener on rx { await (dead); abort(data); }"""
SECOND_SENDER = PAIRS + """
process sender[i in 2] on tx { send(data, 0); if (poll(data) == RETRY_EXC) { abort; } }"""
DRAINS_FIRST = PAIRS + """
process sender on tx { send(data, 0); send(data, 0); if (poll(data) == RETRY_EXC) { poll(data); abort; } }"""


def check(tmp_path, text, *options, status):
    (tmp_path / "a.ring").write_text(text)
    [result] = run_json("check", tmp_path / "a.ring", *options, status=status)
    return result


@pytest.mark.parametrize("options", [["--workers=2"], ["--literal"]])
@pytest.mark.parametrize("text", [RETRIES_REFUSALS, NEWS_BY_PACKET, SECOND_SENDER, DRAINS_FIRST],
                         ids=["retries", "packet", "second-sender", "drain"])
def test_a_routine_refusal_is_no_violation(tmp_path, text, options):
    assert "a refusal behind it" in check(tmp_path, text, *options, status=3)["reason"]
