"""Variants that are `safe`, though the code that they stand for is not."""
from known_bugs import check, expect, known_bug


@known_bug("verdicts-new-credit-outruns-efas-doorbell")
def test_a_credit_on_another_path_outruns_a_receive_on_efa(tmp_path):
    text = """fabric { } host tx { mem credit: bool; } host rx { } receives pool on rx: 1 = 0;
        qp q: tx <-> rx { transport = srd; receives = pool; } qp side: tx <-> rx { path = %d; }
        process receiver on rx { post_recv(pool); write(side, tx.credit, true); }
        process sender on tx { await (credit); send(q, 0); assert(poll(q) == OK); }"""
    assert check(tmp_path, text % 0)["verdict"] == "safe"
    expect(check(tmp_path, text % 1)["verdict"], right="violation", known="safe")


@known_bug("verdicts-new-lock-is-a-fence")
def test_a_load_in_an_atomic_block_passes_one_before_it_on_arm(tmp_path):
    text = """fabric { cpu = arm; } host h { mem data: bool; mem flag: bool; }
        process writer on h { data = true; store_fence; flag = true; }
        process reader on h { await (flag); %s }"""
    assert check(tmp_path, text % "assert(data);")["verdict"] == "violation"
    expect(check(tmp_path, text % "atomic { assert(data); }")["verdict"], right="violation", known="safe")
