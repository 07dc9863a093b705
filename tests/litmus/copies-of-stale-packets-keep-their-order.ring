// Packets of one connection have consecutive numbers, whether they arrived before or after their sender's reset. So have their copies.
// expect with fabric.copies.q=8: safe
// expect with fabric.copies.q=8 AGAIN=1: violation assertion
param AGAIN = 0;

fabric { cpu = sc; }

host tx { }
host rx { mem data: 0..1; mem flag: 0..1; }

qp q: tx <-> rx;
qp control: tx <-> rx { path = 1; }

process sender on tx {
  write(q, rx.data, 1);
  write(q, rx.flag, 1);
  reset(q);
  send(control, 0);
}

process receiver on rx {
  recv(control);
  if (flag == 1) {
    flag = 0;
    reset(q);
    if (flag == 1) {
      data = 0;
      if (AGAIN) { reset(q); }
      assert(data == 0);
    }
  }
}
