"""Expectations that `ringcheck test` passes over."""
from known_bugs import expect, known_bug, ringcheck


@known_bug("050-new-test-skips-misspelt-expect-lines")
def test_a_misspelt_expectation_with_a_reason_is_refused(tmp_path):
    (tmp_path / "a.ring").write_text("""// expect: safe
        // expected: stuck because no credit comes
        fabric { } host h { } process p on h { }""")
    expect(ringcheck("test", tmp_path / "a.ring").returncode, right=2, known=0)
