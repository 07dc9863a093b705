// A store or a load before a lock can take effect after those in the block.
// expect: violation final
// expect with PASSED=STORE_BY_LOAD: violation final
// expect with PASSED=LOAD_BY_STORE: violation final
// expect with FENCED=true: safe
// expect with PASSED=STORE_BY_LOAD FENCED=true: safe
// expect with PASSED=LOAD_BY_STORE FENCED=true: safe
enum Passed { STORE_BY_STORE, STORE_BY_LOAD, LOAD_BY_STORE }
param PASSED: Passed = STORE_BY_STORE;
param FENCED = false;

fabric { cpu = arm; }

host h { mem x: bool; mem y: bool; mem odd[2]: bool; }

process locker on h {
  var saw: bool = PASSED == STORE_BY_STORE;
  if (PASSED == LOAD_BY_STORE) { saw = x; } else { x = true; }
  if (FENCED) { mfence; }
  atomic { if (PASSED == STORE_BY_LOAD) { saw = !y; } else { y = true; } }
  odd[0] = saw;
}

process witness on h {
  if (PASSED == STORE_BY_STORE) { var saw: bool = y; mfence; odd[1] = saw && !x; }
  if (PASSED == STORE_BY_LOAD) { y = true; mfence; odd[1] = !x; }
  if (PASSED == LOAD_BY_STORE) { var saw: bool = y; mfence; x = true; odd[1] = saw; }
}

final !(h.odd[0] && h.odd[1]);
