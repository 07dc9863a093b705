// An index depends on the operand that a `?:`, `min` or `max` gives, and on one field of a record.
// expect: safe
// expect with WAY=MADE: safe
// expect with WAY=ELEMENT: safe
// expect with WAY=BESIDE_WORD: safe
// expect with WAY=NESTED: safe
// expect with WAY=OTHER_FIELD: violation assertion
// expect with WAY=CONDITION: violation assertion
// expect with WAY=RETURNED: safe
// expect with WAY=OTHER_RETURNED: violation assertion
// expect with WAY=LESSER: safe
// expect with WAY=GREATER: safe
// expect with WAY=CLAMPED: safe
// expect with WAY=BOTH_LOADED: safe
// expect with WAY=IN_GUARD: safe
// expect with WAY=NOT_GIVEN: violation assertion
// expect with WAY=EQUAL: violation assertion
// expect with WAY=EQUAL_TO_EARLIER: violation assertion
enum Way {
  RECORD, MADE, ELEMENT, BESIDE_WORD, NESTED, OTHER_FIELD, CONDITION, RETURNED, OTHER_RETURNED,
  LESSER, GREATER, CLAMPED, BOTH_LOADED, IN_GUARD, NOT_GIVEN, EQUAL, EQUAL_TO_EARLIER
}
param WAY: Way = RECORD;

struct Entry { at: 0..1; other: 0..1; }

fabric { cpu = arm; }

host tx { }
host rx { mem early: 0..1; mem slot[2]: 0..1; mem index: 0..1; mem copy: 0..1; mem spare: Entry; }
qp q: tx <-> rx;

process producer on tx {
  write(q, rx.early, 1); write(q, rx.slot[1], 1); write(q, rx.index, 1); write(q, rx.copy, 1);
}

fn entry(at: 0..1, other: 0..1) -> Entry { return Entry(at = at, other = other); }
fn is_old(e: Entry) -> bool { return slot[e.at] < min(e.at, e.other); }

process consumer on rx {
  for (round in 1..2) {
    var i: 0..1 = index;
    var entries[2]: Entry = Entry(at = i);
    var loaded: Entry = Entry(at = i);
    var fixed: Entry = Entry(at = 1, other = i);
    var e: Entry = loaded;
    if (WAY == RECORD) { e = round > 0 ? loaded : fixed; }
    if (WAY == MADE) { e = round > 0 ? Entry(other = early, at = index) : Entry(); }
    if (WAY == ELEMENT) { e = round > 2 ? entries[round] : entries[round - 1]; }
    if (WAY == BESIDE_WORD) { e = round > 2 ? spare : loaded; }
    if (WAY == NESTED) { e = round > 2 ? 0 : round == 1 ? loaded : entries[0]; }
    if (WAY == OTHER_FIELD) { e = round > 0 ? fixed : loaded; }
    if (WAY == CONDITION) { e = i == 1 ? fixed : loaded; }
    if (WAY == RETURNED || WAY == OTHER_RETURNED) {
      choose {
        when (is_old(WAY == RETURNED && round > 0 ? entry(i, 1) : entry(1, i))) { assert(false); }
        when (true) { }
      }
    }
    if (WAY == LESSER) { e.at = min(i, 2); }
    if (WAY == GREATER) { e.at = max(0, i); }
    if (WAY == CLAMPED) { e.at = max(min(i + 1, 3) - 1, 0); }
    if (WAY == BOTH_LOADED) { e.at = min(i, copy); }
    if (WAY == IN_GUARD) { choose { when (slot[min(i, 2)] < i) { assert(false); } when (true) { } } }
    if (WAY == NOT_GIVEN) { e.at = min(2 * i, 1); }
    if (WAY == EQUAL) { e.at = min(i, 1); }
    if (WAY == EQUAL_TO_EARLIER) { e.at = min(i, early); }
    assert(slot[e.at] >= min(e.at, i));
  }
}
