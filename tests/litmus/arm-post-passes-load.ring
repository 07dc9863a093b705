// The barrier before a doorbell orders stores only. So a credit passes a load whose value is still in a
// variable or has only been checked, but not one whose value has been stored or delivered.
// expect: violation corrupt
// expect with USE=STORED: safe
// expect with USE=CHECKED: violation assertion
// expect with USE=DELIVERED: safe
enum Use { KEPT, STORED, CHECKED, DELIVERED }
param USE: Use = KEPT;

fabric { cpu = arm; }

host tx { mem credit: bool; }
host rx { mem slot: 1..2 = 1; mem copy: 1..2; }

qp q: tx <-> rx;

stream messages: 1;

process consumer on rx {
  var message: 1..2 = slot;
  if (USE == STORED) { copy = message; }
  if (USE == CHECKED) { assert(message == 1); }
  if (USE == DELIVERED) { deliver(messages, message); }
  write(q, tx.credit, true);
  if (USE != DELIVERED) { deliver(messages, message); }
}

process producer on tx {
  await (credit);
  write(q, rx.slot, 2);
}
