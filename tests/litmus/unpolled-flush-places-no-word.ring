// A flush that nobody waits for orders nothing. One word of a write is no flag for the other, even if another thread
// waits for that one.
// expect: violation assertion
// expect with POLLED=1: safe
param POLLED = 0;
fabric { signaled = false; }
host tx { mem credit: bool; }
host rx { mem cell[2]: 0..1; mem told: bool; }
qp q: tx <-> rx;
qp control: tx <-> rx;

process sender on tx {
  write(q, rx.cell[0], {1, 1}, signaled = true);
  poll(q);
  if (credit) { cover("the credit comes first"); }
  flush(q, signaled = true);
  if (POLLED) { poll(q); }
  write(control, rx.told, true);
}
service reader on rx { await (cell[1] == 1); write(control, tx.credit, true); }
process bystander on rx { await (told); await (cell[0] == 1); assert(cell[1] == 1); }
