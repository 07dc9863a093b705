// Behind a `close` too, an `OK` means that the whole result has landed, and none follows an error completion.
// expect: safe
// expect with ORDERED=1: safe
param ORDERED = 0;
fabric { }
host tx { mem copy[2]: bool; }
host rx { mem x[2]: bool = true; mem y: bool; }
qp q: tx <-> rx { landing = ORDERED ? ordered : any; }
process sender on tx {
  read(q, rx.x[0], copy[0], words = 2);
  write(q, rx.y, true);
  close(q);
  if (poll(q) == OK) { assert(copy[0] && copy[1]); } else { assert(poll(q) != OK); }
}
