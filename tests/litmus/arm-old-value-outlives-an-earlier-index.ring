// An index, or the release of a lock, that came before a word's new value leaves its old one. The reader first
// waits for that new value's flag, so a search that put off the earlier write would miss this.
// expect: violation assertion
// expect with BY_LOCK=true: violation assertion
param BY_LOCK = false;

fabric { cpu = arm; }

host tx { }
host rx { mem slot[2]: bool; mem flag: bool; mem index: 0..1; mem released: bool; }
qp q[2]: tx <-> rx;

process sender on tx { write(q[0], rx.slot[1], true); write(q[0], rx.flag, true); write(q[1], rx.index, 1); }
process other on rx { if (BY_LOCK) { atomic { released = true; } } }

process reader on rx {
  await (flag);
  if (BY_LOCK) {
    atomic { assert(!released || slot[1]); }
  } else {
    var i: 0..1 = index;
    assert(slot[i] == i);
  }
}
