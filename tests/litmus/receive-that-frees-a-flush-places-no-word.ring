// The flush waits behind a notice that lacks a receive. The `recv` lets both in, but need not see the flag before them.
// expect: violation assertion
// expect with RECEIVES=2: safe
param RECEIVES = 1;
fabric { signaled = false; depth = 8; }
host tx { mem credit: bool; }
host rx { mem flag: bool; mem told: bool; }
qp q: tx <-> rx { notices = 1; }
qp control: tx <-> rx;

process sender on tx {
  send(q, 0);
  write(q, rx.flag, true, signaled = true);
  poll(q);
  if (credit) { cover("the credit comes first"); }
  send(q, 0);
  flush(q);
  write(control, rx.told, true);
}
service reader on rx { await (flag); write(control, tx.credit, true); }
process bystander on rx {
  await (told);
  for (n in 1..RECEIVES) { recv(q); }
  assert(flag);
}
