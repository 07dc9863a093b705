"""Every litmus test and field bug gives its `// expect` result through `check`, on both engines."""
from itertools import chain

import pytest
from cli_support import RESULT_KEYS, ROOT, run, run_json
from harness.examples import expectations_by_line
from harness.local import flags

FILES = sorted([*ROOT.glob("tests/litmus/*.ring"), *ROOT.glob("tests/field-bugs/*.ring")])


def caveats_but_of_bounds(result):
    """Only the fast engine tries larger bounds, so those caveats are compared by the key `bounds`."""
    return [caveat for caveat in result["caveats"] if not caveat.startswith(("The bound ", "A bound hides "))]


def test_the_files_are_there():
    assert len(FILES) > 130


@pytest.mark.parametrize("path", FILES, ids=lambda path: path.stem)
def test_expected_result(path, tmp_path):
    lines = expectations_by_line(path)
    assert len(lines) == path.read_text().count("// expect") > 0
    trace = tmp_path / "found.trace"
    for case in chain(*lines):
        verdict, kinds = case.verdict, case.kinds
        command = ["check", path, *flags(case.defines)]
        status = 0 if verdict == "safe" else 1
        [reference] = run_json(*command, "--reference", status=status)
        [fast] = run_json(*command, "--workers", 2, "--small-steps", "--exhaustive", status=status)
        [pulled] = run_json(*command, "--workers", 2, "--trace-out", trace, status=status)
        for result in (reference, fast, pulled):
            assert RESULT_KEYS <= result.keys()
            assert result["verdict"] == verdict
        for key in ("states", "depth", "levels"):
            assert fast[key] == reference[key], key
        if verdict == "safe":
            assert fast["bounds"] == reference["bounds"]
            assert caveats_but_of_bounds(fast) == caveats_but_of_bounds(reference)
            # The count of chosen steps is of the variant as written, with no late receive or larger buffer.
            if more := [f"-Dfabric.{name}={value}" for name, value in pulled.get("raised", {}).items()
                        if "late_receives" in name or name == "stores"]:
                [fast] = run_json(*command, *more, "--workers", 2, "--small-steps", "--exhaustive", status=0)
            assert pulled["states"] <= fast["states"]
            continue
        for result in (reference, fast, pulled):
            assert result["violation"]["kind"] in kinds or not kinds
        assert fast["violation"]["depth"] == reference["violation"]["depth"]
        run("replay", trace, status=1)


@pytest.mark.parametrize("steps", [[], ["--small-steps"], ["--reference"], ["--literal"]])
def test_three_rises_of_an_answer_pass_one_load_on_arm(steps):
    """Random runs must find each violation that a file expects, and this one is too rare for them."""
    path = ROOT / "tests/litmus/arm-answer-turns-often.ring"
    [result] = run_json("check", path, "-DNOTICES=3", "-DRISES=3", *steps, status=1)
    assert result["violation"]["kind"] == "assertion"


def test_the_field_bug_that_is_too_large_for_literal_steps():
    run("test", ROOT / "tests/cli/new-leader-ignores-the-last-proposal.ring", status=0)
