// The heir may give up once a loss follows its leader's crash, and not for the crash alone.
// expect with fabric.loss=0,1: safe
// expect with CLOSES_THE_WRONG_ONE=true: violation abort
param CLOSES_THE_WRONG_ONE = false;

fabric { crashes = 1; }
may_abort crashes > 0 && loss > 0;
host old crashes { }
host new { }
host store { mem log[2]: bool; }
qp primary: old <-> store;
qp standby: new <-> store { path = 1; }

process leader on old { write(primary, store.log[0], true); poll(primary); }

service guard on store {
  await (suspects(old));
  if (CLOSES_THE_WRONG_ONE) { close(standby); } else { close(primary); }
}

service heir on new {
  await (suspects(old));
  write(standby, store.log[1], true);
  if (poll(standby) != OK) { abort; }
}
