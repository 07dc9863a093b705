// A word can overtake, but its notice still comes after all earlier words, even across a time-out.
// expect: safe

fabric { link_failures = 1; }

host tx { }
host rx { mem x: 0..1; mem y: 0..1; }

qp q: tx <-> rx { placement = any; arrival = any; }

process sender on tx {
  write(q, rx.x, 1);
  write(q, rx.y, 1, imm = 0);
}

service receiver on rx {
  recv(q);
  assert(x == 1 && y == 1);
}
