"""The promises of time, which only a test with the machine to itself can hold. scripts/test runs it alone."""
import pytest

from .test_campaign import campaign


@pytest.fixture(scope="module")
def evidence(tmp_path_factory):
    return campaign(tmp_path_factory.mktemp("time"), "--faults", 8, "--at-once", 1, "--hand-over-users", 1,
                    "--kinds", "^(fleet|terminate):", "--unequal", "--prompt-s", 2, "--calm-s", 30)


def test_unequal_workers_keep_the_promises_of_time(evidence):
    assert evidence.prompt_s == 2
    assert evidence.records["calm"] and evidence.records["absence"]
    assert evidence.records["stop"] and evidence.cancels
