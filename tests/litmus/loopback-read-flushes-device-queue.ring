// After a notice, a read through the same adapter pushes the data into device memory, unless it was relaxed.
// expect: safe
// expect with FLUSH=0: violation assertion
// expect with RELAXED=1: violation assertion
// expect with OTHER_ADAPTER=1: violation assertion
param FLUSH = 1;
param RELAXED = 0;
param OTHER_ADAPTER = 0;

fabric { }

host tx { }
host rx { mem data: 0..1 device; mem scratch: 0..1; }

qp link: tx <-> rx { placement = RELAXED ? any : message; }
qp self: rx <-> rx { path = OTHER_ADAPTER; }

process sender on tx { write(link, rx.data, 1, imm = 0); }

process receiver on rx {
  recv(link);
  settle(link);
  if (FLUSH) {
    read(self, rx.data, scratch);
    poll(self);
  }
  assert(data == 1);
}
