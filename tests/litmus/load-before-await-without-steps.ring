// The old value leads to an await that fails, but the load is no part of that guard, and is never tried again.
// expect: violation stuck
fabric { }

host tx { }
host rx { mem flag: 0..1; }

qp q: tx <-> rx;

process reader on rx {
  var seen: 0..1 = flag;
  await (seen == 1);
}

process writer on tx { write(q, rx.flag, 1); }
