"""Variants that are `safe`, though the code that they stand for is not."""
from known_bugs import check, expect, known_bug


@known_bug("verdicts-new-lock-is-a-fence")
def test_a_load_in_an_atomic_block_passes_one_before_it_on_arm(tmp_path):
    text = """fabric { cpu = arm; } host h { mem data: bool; mem flag: bool; }
        process writer on h { data = true; store_fence; flag = true; }
        process reader on h { await (flag); %s }"""
    assert check(tmp_path, text % "assert(data);")["verdict"] == "violation"
    expect(check(tmp_path, text % "atomic { assert(data); }")["verdict"], right="violation", known="safe")
