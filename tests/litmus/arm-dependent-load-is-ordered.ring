// A load runs no sooner than the one that gives its index. Other loads are as free as before: an earlier one
// can be passed by both, and a later one can pass both.
// expect: safe
// expect with USE=BRANCH: violation assertion
// expect with USE=EARLIER: violation assertion
// expect with USE=LATER: violation assertion
// expect with USE=FORWARDED: violation assertion
// expect with USE=COMPARED: violation assertion
enum Use { COMPARED, INDEX, BRANCH, EARLIER, LATER, FORWARDED }
param USE: Use = INDEX;

fabric { cpu = arm; }

host h { mem slot[2]: 0..1; mem spare[2]: 0..1; mem index: 0..1; mem flag: bool; }

process producer on h {
  if (USE == EARLIER) { slot[0] = 1; } else { slot[1] = 1; }
  store_fence;
  if (USE == EARLIER) { flag = true; } else { index = 1; }
  spare[0] = 1;
}

process consumer on h {
  if (USE == EARLIER) { await (flag); }
  var i: 0..1 = index;
  if (USE == BRANCH) { if (i == 1) { assert(slot[1] == 1); } return; }
  if (USE == COMPARED) { assert(slot[i == 1] == i); return; }
  if (USE == LATER) { var unused: 0..1 = slot[1 - i]; assert(slot[1] >= i); return; }
  // An index that comes from the thread's own store need not wait for the first load.
  if (USE == FORWARDED) {
    var unused: 0..1 = spare[i];
    index = 1;
    var own: 0..1 = index;
    assert(slot[own] >= i);
    return;
  }
  assert(slot[i] == (USE == EARLIER ? 1 : i));
}
