"""The promises of time, which only a test with the machine to itself can hold. scripts/test runs it alone."""
import pytest

from .promises import outgrowing_proofs_keep_their_work
from .test_campaign import campaign


@pytest.fixture(scope="module")
def evidence(tmp_path_factory):
    return campaign(tmp_path_factory.mktemp("time"), "--faults", 8, "--at-once", 1, "--hand-over-users", 1,
                    "--kinds", "^(fleet|terminate):", "--unequal", "--prompt-s", 2, "--calm-s", 30,
                    may_break=[outgrowing_proofs_keep_their_work.__name__])


def test_unequal_workers_keep_the_promises_of_time(evidence):
    assert evidence.prompt_s == 2
    assert evidence.records["calm"] and evidence.records["absence"]
    assert evidence.records["stop"] and evidence.cancels


def test_a_proof_that_outgrows_a_worker_keeps_its_work(evidence):
    """Only some runs have one in their calm phase. The bug's own test, in its entry, always fails."""
    if breaches := list(outgrowing_proofs_keep_their_work(evidence, {})):
        pytest.xfail(f"journal/bugs/050-75: {breaches}")
