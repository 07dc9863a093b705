// A crash excuses the streams that only its host delivers, however their indexes are computed. A standby that is
// deadlocked before it can take over still owes them.
// expect: safe
// expect with STANDBY=true: violation stuck
param STANDBY = false;

fabric { crashes = 1; }
host weak crashes { }
host strong { }
stream out[4]: 1;

fn hand_over(first: 0..1) { for (k in 0..1) { deliver(out[2 * k + first], 1); } }

process even on weak { hand_over(0); }
process odd on strong { hand_over(1); }
service standby on strong { if (STANDBY) { await (false); hand_over(0); } }
