// An end that has denied a key can still get an `OK` for a request of its own. One that has timed out cannot.
// expect: violation assertion
// expect with DENIES=0: safe
param DENIES = 1;
fabric { loss = 1 - DENIES; }
host a { mem guarded: bool; }
host b { mem x: bool; }
region w on a { guarded }
qp q: a <-> b;
process owner on a {
  write(q, b.x, true);
  if (failed(q) && !has_completion(q)) { assert(poll(q) != OK); }
}
process intruder on b { if (DENIES) { write(q, a.guarded, true, key = 1); } }
