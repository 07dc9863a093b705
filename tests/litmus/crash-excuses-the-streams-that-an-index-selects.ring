// A crash excuses the streams that only its host delivers, however their indexes are computed. A standby that is
// deadlocked before it can take over, or that nobody tells which to take, still owes them.
// expect: safe
// expect with STANDBY=true: violation stuck
// expect with UNTOLD=true: violation stuck
param STANDBY = false;
param UNTOLD = false;

fabric { crashes = 1; }
host weak crashes { }
host strong { }
qp orders: weak <-> strong;
stream out[4]: 1;

fn hand_over(first: 0..1) { for (k in 0..1) { deliver(out[2 * k + first], 1); } }

process even on weak { hand_over(0); }
process odd on strong { hand_over(1); }
service standby on strong { if (STANDBY) { await (false); hand_over(0); } }
service heir on strong {
  if (UNTOLD) { var shift: 0..1 = recv(orders); deliver(out[1 - shift], 1); deliver(out[3 - shift], 1); }
}
