// Under `arm` a thread can load an old value for ever, so its assumption need never fail.
// expect: violation stuck
// expect with WEAK=0: safe
param WEAK = true;

fabric { cpu = WEAK ? arm : tso; }

host tx { }
host rx { mem never: bool; mem halted: bool; }

qp q: tx <-> rx;

process halter on tx { write(q, rx.halted, true); }

process spinner on rx {
  var spins: bool = any(0, 1);
  if (spins) {
    while (!never) { assume(!halted); }
  }
}
