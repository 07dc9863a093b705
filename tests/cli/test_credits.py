"""A proof places credits early, but still meets each bound that could hide a violation."""
from cli_support import run, run_json

ALONE = "--workers=1"  # Each level has a state or two.
# The messages only make it large enough for a proof. With DATA, 23 writes must be unplaced for it to fail.
TEXT = """param DATA = 0;
fabric { } host tx { mem head: 0..12; mem data: 0..12; mem done: bool; } host rx { }
qp back: tx <-> rx; qp side: tx <-> rx; stream s: 25000;
process sender on tx {
  for (m in 1..25000) { send(side, m); poll(side); recv(side); }
  await (done); assert(!DATA || data > 0); await (head >= 12);
}
process receiver on rx {
  for (m in 1..25000) { deliver(s, recv(side)); send(side, 0); poll(side); }
  for (n in 1..12) { write(back, tx.head, n); poll(back); if (DATA) { write(back, tx.data, n); poll(back); } }
  write(side, tx.done, true);
}"""


def test_a_proof_speaks_only_of_its_own_waits(tmp_path):
    (tmp_path / "a.ring").write_text(TEXT)
    shown = run("check", tmp_path / "a.ring", ALONE, "-Dfabric.unplaced=2", status=0).stdout
    assert "none made a step of this search wait" in shown


def test_a_bound_that_holds_up_data_behind_credits_is_named_or_raised(tmp_path):
    (tmp_path / "a.ring").write_text(TEXT)
    [stated] = run_json("check", tmp_path / "a.ring", ALONE, "-DDATA=1", "-Dfabric.unplaced=5", status=0)
    assert stated["method"] == "proof"
    assert [wait["bound"] for wait in stated["bounds"]["waited"]] == ["unplaced"]
    [unstated] = run_json("check", tmp_path / "a.ring", ALONE, "-DDATA=1", status=1)
    assert unstated["violation"]["kind"] == "assertion" and unstated["raised"]["unplaced.back"] > 20
