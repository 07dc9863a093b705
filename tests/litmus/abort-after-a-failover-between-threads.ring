// One thread meets the primary's fault, and wakes another, which gives up when the standby fails.
// expect: safe
// expect with PATH=0 WAKES=BY_A_WORD,BY_A_NOTICE: violation abort
// expect with PATH=0 fabric.cpu=arm: violation abort
// expect with WAKES=BY_A_NOTICE: safe
// expect with CLOSES=true: violation abort
// expect with PATH=0 WAKES=AT_THE_START: violation abort
enum Wakes { BY_A_WORD, BY_A_NOTICE, AT_THE_START }
param WAKES: Wakes = BY_A_WORD;
param PATH = 1;
param CLOSES = false;

fabric { link_failures = 2; }
may_abort link_failures > 1;
host tx { mem go: bool; }
host rx { }
qp primary: tx <-> rx;
qp standby: tx <-> rx { path = PATH; }
qp control: tx <-> rx { reliable = true; }

process first on tx {
  if (WAKES == AT_THE_START) { go = true; }
  flush(primary);
  if (poll(primary) == OK) { return; }
  if (WAKES == AT_THE_START) { abort; }
  if (CLOSES) { close(standby); }
  if (WAKES == BY_A_WORD) { go = true; } else { send(control, 0); }
}

service relay on rx { recv(control); write(control, tx.go, true); }

service second on tx {
  await (go);
  flush(standby);
  if (poll(standby) != OK) { abort; }
}
