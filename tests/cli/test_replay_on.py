"""`replay --on` passes an edit only if the whole edited variant is safe."""
import json
import re
import shutil

import pytest
from cli_support import ROOT, run, run_json

# The letters' completions are taken for visibility, and the bell rings on another queue pair.
LETTERS = """
param LETTERS = 1; param STAMPS = 0; param FLUSHES = false; param SOMETIMES = false; param TICKS = 0;
fabric { }
host tx { mem clock[2]: 0..40; }
host rx { mem first: bool; mem rest: mod 2; mem stamp: mod 2; mem rung: bool; }
qp mail: tx <-> rx; qp bell: tx <-> rx;
process writer on tx {
  write(mail, rx.first, true); poll(mail);
  for (n in 1..LETTERS) { write(mail, rx.rest, n); poll(mail); }
  for (n in 1..STAMPS) { write(mail, rx.stamp, n); poll(mail); }
  var hurries: bool;
  if (SOMETIMES) { hurries = any(0, 1); }
  if (FLUSHES && !hurries) { flush(mail); poll(mail); }
  write(bell, rx.rung, true);
}
process reader on rx { await (rung); assert(first); }
process ticker[t in 2] on tx { for (n in 1..TICKS) { clock[t] = n; } }
final rx.rest + rx.stamp <= 2;
"""

# A copy of the add can run again after the owner's reset.
TICKET = """
param IMPATIENT = true; param DRAINS = false;
fabric { } host tx { mem got: 0..3; } host rx { mem next: 0..3; }
qp counter: tx <-> rx; qp talk: tx <-> rx;
process taker on tx {
  fetch_add(counter, rx.next, 1, got); poll(counter);
  if (DRAINS) { close(counter); await (drained(counter)); }
  send(talk, 0);
}
process owner on rx { recv(talk); reset(counter); assert(!IMPATIENT); }
invariant rx.next <= 1;
"""


def trace_of(folder, text, *options):
    (folder / "old.ring").write_text(text)
    run("check", folder / "old.ring", "--workers=1", "--trace-out", folder / "old.trace", *options, status=1)
    return folder / "old.trace"


def replay(*arguments, status):
    return run_json("replay", *arguments, status=status)[0]


def test_a_bound_that_the_old_job_raised_is_not_stated(tmp_path):
    trace = trace_of(tmp_path, LETTERS, "-DLETTERS=6")
    assert json.loads(trace.read_text())["raised"] == ["fabric.unplaced.mail"]
    replay(trace, "-DLETTERS=14", status=1)
    replay(trace, "-DLETTERS=14", "-DFLUSHES=true", status=0)


def test_a_bound_that_the_user_gave_stays_stated(tmp_path):
    trace = trace_of(tmp_path, LETTERS, "-DLETTERS=6", "-Dfabric.unplaced.mail=10")
    replay(trace, "-DLETTERS=14", status=0)


def test_a_raised_bound_does_not_overrule_one_that_the_edit_states(tmp_path):
    (tmp_path / "new.ring").write_text(LETTERS.replace("fabric { }", "fabric { unplaced = 2; }"))
    replay(trace_of(tmp_path, LETTERS, "-DLETTERS=6"), "--on", tmp_path / "new.ring", status=0)


def test_a_default_bound_does_not_block_the_old_run(tmp_path):
    answer = replay(trace_of(tmp_path, LETTERS, "-DLETTERS=3"), "-DSTAMPS=3", status=1)
    assert answer["explanation"].startswith("The old execution is still possible")


def test_a_matcher_that_is_cut_off_passes_nothing(tmp_path):
    replay(trace_of(tmp_path, LETTERS), "-DFLUSHES=true", "-DSOMETIMES=true", "-DTICKS=30", status=1)


def test_a_stray_of_the_old_run_is_followed(tmp_path):
    trace = trace_of(tmp_path, TICKET)
    assert replay(trace, "-DIMPATIENT=false", status=1)["violation"]["kind"] == "invariant"
    replay(trace, "-DIMPATIENT=false", "-DDRAINS=true", status=0)


def test_an_edit_with_which_no_run_finishes_does_not_pass(tmp_path):
    (tmp_path / "new.ring").write_text(LETTERS.replace("assert(first)", "assume(!rung)"))
    assert not replay(trace_of(tmp_path, LETTERS), "--on", tmp_path / "new.ring", status=3)["decided"]


def test_a_cycle_starves_again_on_its_own_variant(tmp_path):
    trace = trace_of(tmp_path, (ROOT / "tests/starved/guard-that-flickers.ring").read_text())
    answer = replay(trace, "--on", tmp_path / "old.ring", status=1)
    assert answer["violation"]["kind"] == "starved"
    assert answer["explanation"].startswith("The old execution is still possible")


def bugs_of_examples():
    for file in sorted((ROOT / "examples").glob("*.ring")):
        for defines in re.findall(r"^// expect with (BUG=.*): violation", file.read_text(), re.M):
            yield pytest.param(file.name, defines.split(), id=f"{file.stem} {defines}")


def with_other_names(text, pattern):
    names = "|".join(re.findall(pattern, text, re.M))
    return re.sub(rf"(?<![\w/.\"-])({names})(?![\w-]| = )", r"\1_again", text)


@pytest.mark.parametrize("name, defines", bugs_of_examples())
def test_an_edit_that_leaves_the_bug_of_an_example_does_not_pass(tmp_path, name, defines):
    folder = shutil.copytree(ROOT / "examples", tmp_path / "examples")
    text = (folder / name).read_text()
    trace = trace_of(folder, text, "--trace=first", *(f"-D{define}" for define in defines))
    bystander = "\nhost aside { mem tally: 0..2; } process idler on aside { tally = 1; tally = 2; }\n"
    for edited in (with_other_names(text, r"^(?:process|service) (\w+)"), text + bystander):
        assert edited != text
        (folder / "new.ring").write_text(edited)
        replay(trace, "--on", folder / "new.ring", status=1)


def test_an_edit_that_hides_the_violation_behind_a_bound_gets_the_caveat(tmp_path):
    text = """fabric { %s } host h { mem a[3]: bool; mem y: bool; mem early[2]: bool; }
        process p on h { a[0] = true; a[1] = true; a[2] = true; early[0] = !y; }
        process q on h { y = true; mfence; early[1] = !a[0]; }
        final !(h.early[0] && h.early[1]);"""
    (tmp_path / "new.ring").write_text(text % "stores = 2;")
    arguments = trace_of(tmp_path, text % ""), "--on", tmp_path / "new.ring"
    assert "A bound hides a violation" in replay(*arguments, status=0)["caveats"][0]
    assert "! A bound hides a violation" in run("replay", *arguments, status=0).stdout


def test_an_old_trace_hands_on_no_setting_that_is_gone(tmp_path):
    trace = ROOT / "tests/cli/trace-with-a-removed-setting.json"
    (tmp_path / "new.ring").write_text("fabric { } host h { mem x: bool; } process p on h { assert(x); }")
    assert "fabric.failover" in trace.read_text()
    run("replay", trace, "--on", tmp_path / "new.ring", status=1)
