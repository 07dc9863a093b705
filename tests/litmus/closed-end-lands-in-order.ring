// A result that is dropped takes the later ones with it, and one that was not served before the `close` never lands.
// expect: safe
// expect with ANY=true: violation invariant
param ANY = false;

fabric { cpu = sc; }
host tx { mem data: 0..2; mem flag: bool; }
host rx { mem data: 0..2 = 1; mem flag: bool = true; }
qp q: tx <-> rx { placement = ANY ? any : message; }
qp side: tx <-> rx;

process reader on tx {
  read(q, rx.data, data);
  read(q, rx.flag, flag);
  close(q);
  write(side, rx.data, 2);
  poll(q);
}

invariant tx.data != 2;
invariant !tx.flag || tx.data == 1;
