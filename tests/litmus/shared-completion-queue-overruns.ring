// Two queue pairs complete into one queue. Polling at once does not help: both completions can come first.
// expect: violation overrun
// expect with SIZE=2: safe
param SIZE = 1;

fabric { }

host tx { }
host rx { mem x: 0..1; mem y: 0..1; }

completions c on tx: SIZE;
qp q: tx <-> rx { completions = c; }
qp p: tx <-> rx { completions = c; }

process sender on tx {
  write(q, rx.x, 1);
  write(p, rx.y, 1);
  poll(c);
  poll(c);
}
