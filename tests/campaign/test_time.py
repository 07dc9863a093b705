"""The promises of time, which only a test with the machine to itself can hold. scripts/test runs it alone."""
from .test_campaign import campaign


def test_unequal_workers_keep_the_promises_of_time(tmp_path):
    evidence = campaign(tmp_path, "--faults", 8, "--at-once", 1, "--kinds", "^(fleet|terminate):",
                        "--unequal", "--prompt-s", 2, "--calm-s", 30)
    assert evidence.prompt_s == 2
    assert evidence.records["calm"] and evidence.records["absence"]
    assert evidence.records["stop"] and evidence.cancels
