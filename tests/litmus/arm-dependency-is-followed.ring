// The order that a dependency gives holds in a loop with no fence, however the index gets to its load, and
// whoever wrote the words. A comparison gives none, and nor does the end of a `for`.
// expect: safe
// expect with WAY=THROUGH_ARRAY: safe
// expect with WAY=THROUGH_WORD: safe
// expect with WAY=CHAIN: safe
// expect with WAY=ROUND_BEFORE: safe
// expect with WAY=BY_ATOMIC: safe
// expect with WAY=IN_GUARD: safe
// expect with WAY=FOR_FROM: safe
// expect with WAY=FOLDED: safe
// expect with WAY=OTHER_ELEMENT: violation assertion
// expect with WAY=COMPARED: violation assertion
// expect with WAY=FOR_UP_TO: violation assertion
// expect with WAY=OVERWRITTEN: violation assertion
// expect with RELAXED=true: violation assertion
enum Way {
  DIRECT, THROUGH_ARRAY, THROUGH_WORD, CHAIN, ROUND_BEFORE, BY_ATOMIC, IN_GUARD, FOR_FROM, FOLDED,
  OTHER_ELEMENT, COMPARED, FOR_UP_TO, OVERWRITTEN
}
param WAY: Way = DIRECT;
param RELAXED = false;

fabric { cpu = arm; }

host tx { }
host rx { mem slot[2]: 0..1; mem link[2]: 0..1; mem index: 0..1; mem own: 0..1; }
qp q: tx <-> rx { placement = RELAXED ? any : message; }

process producer on tx { write(q, rx.slot[1], 1); write(q, rx.link[1], 1); write(q, rx.index, 1); }

process consumer on rx {
  var last: 0..1;
  for (round in 1..2) {
    var i: 0..1 = WAY == BY_ATOMIC ? cpu_fetch_add(index, 0) : index;
    var kept[2]: 0..1 = 1;
    if (WAY == DIRECT || WAY == BY_ATOMIC) { assert(slot[i] == i); }
    if (WAY == THROUGH_ARRAY) { kept[round - 1] = i; assert(slot[kept[round - 1]] == i); }
    if (WAY == THROUGH_WORD) { own = i; assert(slot[own] == i); }
    if (WAY == CHAIN) { assert(slot[link[i]] == i); }
    if (WAY == ROUND_BEFORE) { assert(slot[last] == last); last = i; }
    if (WAY == IN_GUARD) { choose { when (slot[i] != i) { assert(false); } when (true) { } } }
    if (WAY == FOR_FROM) { for (k in i - 1..round - 1) { assert(k < 1 || slot[k] >= i); } }
    if (WAY == FOLDED) { assert(slot[1 + i / 2] >= i); }
    if (WAY == OTHER_ELEMENT) { kept[round - 1] = i; assert(slot[kept[2 - round]] >= i); }
    if (WAY == COMPARED) { assert(slot[i == 1] == i); }
    if (WAY == FOR_UP_TO) { for (k in 0..i) { assert(slot[k] == k); } }
    if (WAY == OVERWRITTEN) { var k: 0..1 = i; if (round == 2) { k = 1; } assert(slot[k] >= i); }
  }
}
