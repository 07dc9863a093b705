// A store stays behind an earlier load of its word. A later load can take that store's value all the same, so
// a branch on it holds nothing behind the first.
// expect: violation assertion
// expect with FENCE=1: safe
param FENCE = 0;

fabric { cpu = arm; }

host h { mem slot: 0..2; mem freed: bool; }

process producer on h { await (freed); slot = 1; }

process consumer on h {
  var seen: 0..2 = slot;
  if (FENCE) { load_fence; }
  slot = 2;
  if (slot != 0) { freed = true; }
  assert(seen == 0);
}
