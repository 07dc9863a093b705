"""Text that no run uses, and that changes a verdict."""
from known_bugs import check, expect, known_bug


@known_bug("070-new-dead-write-sizes-a-queue")
def test_a_write_that_never_runs_gives_the_placement_queue_no_room(tmp_path):
    text = """fabric { } host a { mem off: bool; }
        host b { mem left: bool; mem right: bool; mem two[2]: bool; }
        qp data: a <-> b { placement = any; unplaced = 1; } qp bell: a <-> b;
        process p on a {
          write(data, b.left, true); poll(data); write(data, b.right, true); poll(data); send(bell, 0);
        }
        process c on b { recv(bell); assert(left || right); }
        service unused on a { await (off); %s }"""
    plain, wide = (check(tmp_path, text % code) for code in ("", "write(data, b.two[0], {true, true});"))
    expect(plain["verdict"] == wide["verdict"], right=True, known=False)


@known_bug("070-new-dead-reset-makes-a-poster-starve")
def test_a_reset_that_never_runs_starves_no_poster(tmp_path):
    text = """fabric { reuse = fresh; } host a { mem enough: bool; mem off: bool; } host b { mem x: bool; }
        qp link: a <-> b { depth = 2; frees = ack; signaled = false; unplaced = 1; }
        service hog on a { while (!enough) { write(link, b.x, false, signaled = true); poll(link); } }
        process modest on a { write(link, b.x, true); enough = true; }
        service unused on a { await (off); %s }
        fair finish;"""
    plain, other = (check(tmp_path, text % code) for code in ("", "reset(link);"))
    expect(plain["verdict"] == other["verdict"], right=True, known=False)
