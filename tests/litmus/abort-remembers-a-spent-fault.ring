// Both runs come to the abort with a closed end, and with budgets that nothing can spend any more. They differ only
// in whether a fault has fired.
// expect: violation abort
// expect with ONLY_AFTER_A_FAULT=1: safe
param ONLY_AFTER_A_FAULT = false;

fabric { loss = 1; }
may_abort loss > 0;

host tx { }
host rx { }

qp q: tx <-> rx;

process sender on tx {
  send(q, 0);
  var fails: bool = poll(q) != OK;
  if (!fails) {
    if (ONLY_AFTER_A_FAULT) { return; }
    close(q);
  }
  abort;
}
