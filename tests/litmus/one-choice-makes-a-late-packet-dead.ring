// After one value of the `any`, no thread names the responder again, so the late write with its old key is dead.
// After the other it can still vanish.
// expect: safe
fabric { }

host tx { }
host rx { mem x: 0..1; }
region window on rx { x }

qp q: tx <-> rx;
qp control: tx <-> rx;

process sender on tx { write(q, rx.x, 1); close(q); send(control, 0); }

process receiver on rx {
  recv(control);
  revoke(window);
  for (once in 0..0) {  // In a loop, the assumption keeps posts from being eager.
    var goes_on: bool = any(0, 1);
    assume(goes_on);
  }
  close(q);
}
