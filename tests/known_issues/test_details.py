"""Results whose verdict is right, and whose trace or caveats are not as promised."""
from known_bugs import ROOT, check, expect, known_bug


@known_bug("verdicts-29-hang-trace-not-minimal")
def test_a_shortest_hang_on_arm_needs_no_loads_that_come_after_it(tmp_path):
    """The waiter is lost once it has passed its fence with the flag set, however many loads follow."""
    text = """fabric { cpu = arm; } host tx { } host rx { mem flag: bool; mem other: 0..1; mem zero: 0..1; }
        qp q: tx <-> rx;
        service setter on tx { write(q, rx.flag, true); }
        service neighbour on rx { other = 1; }
        process waiter on rx {
          choose {
            when (true) { }
            when (true) { load_fence; for (i in 1..20) { assert(other + zero < 2); } await (!flag); }
          }
        }"""
    small = check(tmp_path, text, "--small-steps", "--exhaustive")["violation"]
    pulled = check(tmp_path, text, "--exhaustive")["violation"]
    assert small["kind"] == pulled["kind"] == "stuck"
    expect(pulled["minimal"] and pulled["depth"] > small["depth"], right=False, known=True)


@known_bug("verdicts-29-hang-trace-not-minimal")
def test_a_violation_behind_a_watchdog_that_posts_and_a_heartbeat_is_known_to_be_the_shortest(tmp_path):
    text = (ROOT / "tests/litmus/abort-beside-a-heartbeat-is-a-way-out.ring").read_text()
    violation = check(tmp_path, text, "-DBROKEN=true", "-DREPORTS=true")["violation"]
    expect(violation["minimal"], right=True, known=False)
