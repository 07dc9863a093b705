// Only with all 300 writes still unplaced can the reader find the first one missing.
param BUG = false;
const WRITES = 300;
fabric { }
host tx { }
host rx { mem last: 0..WRITES; }
qp link: tx <-> rx { depth = WRITES + 1; }
qp bell: tx <-> rx;
process sender on tx {
  for (n in 1..WRITES) { write(link, rx.last, n, signaled = false); }
  if (BUG) { send(bell, 0); } else { send(link, 0); }
}
process reader on rx {
  if (BUG) { recv(bell); } else { recv(link); }
  assert(last != 0);
}
