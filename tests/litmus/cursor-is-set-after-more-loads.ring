// Between its test and its assignment the reader loads again. It then uses the old cursor, or lowers the new one.
// expect with LOWERS=0,1: violation assertion
param LOWERS = 0;
fabric { link_failures = 1; }
host tx { }
host rx { mem flag[2]: 0..3; mem go: bool; }
qp q: tx <-> rx { placement = word; }

process writer on tx { write(q, rx.flag[0], {1, 2}); write(q, rx.go, true); }
service reader on rx {
  var cursor: 0..3;
  var rail: 0..1 = any(1, 1);
  var seen: 0..3 = flag[rail];
  if (seen > cursor) {
    if (LOWERS) {
      seen -= 2 * go;
    } else {
      var other: 0..3 = flag[1 - rail];
      assert(other <= cursor);
    }
    cursor = seen;
    if (LOWERS) { var last: 0..3 = flag[1 - rail]; assert(last <= cursor); }
  }
}
