// The reader tells the values of each word apart by its variables. The indices of those tables do not fit one
// word of generated code, and the last must not get another's.
// expect: violation assertion
fabric { cpu = sc; }
host tx { }
host rx {
  mem a: 0..3; mem b: 0..3; mem c: 0..3; mem d: 0..3; mem e: 0..3;
  mem f: 0..3; mem g: 0..3; mem h: 0..3; mem i: 0..3; mem z: 0..3;
}
qp q: tx <-> rx;

process writer on tx {
  var value: 0..3 = any(0, 3);
  write(q, rx.a, value); poll(q); write(q, rx.z, value); poll(q);
}
process reader on rx {
  var turn: mod 3;
  for (n in 0..7) {
    if (a > (n + turn) % 3) { turn += 1; }
    if (n < 6 && b == (n + turn) % 3) { cover("b"); }
    if (n < 6 && c == (n + turn) % 3) { cover("c"); }
    if (n < 6 && d == (n + turn) % 3) { cover("d"); }
    if (n < 6 && e == (n + turn) % 3) { cover("e"); }
    if (n < 6 && f == (n + turn) % 3) { cover("f"); }
    if (n < 6 && g == (n + turn) % 3) { cover("g"); }
    if (n < 6 && h == (n + turn) % 3) { cover("h"); }
    if (n < 6 && i == (n + turn) % 3) { cover("i"); }
    if (z > (n + turn) % 3) { assert(n != 5); }
  }
}
