// Packets that arrive in any order need not leave a prefix behind after a time-out.
// expect: violation final
// expect with ORDERED=1: safe
param ORDERED = 0;

fabric { link_failures = 1; }

host tx { }
host rx { mem x: 0..1; mem y: 0..1; }

qp q: tx <-> rx { placement = any; arrival = ORDERED ? ordered : any; }

process sender on tx {
  write(q, rx.x, 1);
  write(q, rx.y, 1);
}

final !(rx.x == 0 && rx.y == 1);
