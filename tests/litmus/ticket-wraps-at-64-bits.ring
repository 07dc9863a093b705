// A counter that can hold every value falls when it passes its top, so no ticket has outrun `mark`.
//
// expect: violation assertion
// expect with START=0: safe
const TOP = 0x7fffffffffffffff;
param START = TOP - 1;
fabric { }
host a { mem ticket: -TOP - 1..TOP = 0; }
host b { mem next: -TOP - 1..TOP = START; }
qp q: a <-> b;

process drawer on a {
  var mark: 0..3 = any(0, 3);
  for (n in 1..3) {
    fetch_add(q, b.next, 1, ticket);
    poll(q);
    if (ticket < 0) { assert(mark != 2); }
  }
}
