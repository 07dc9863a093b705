// The sender forgets its message after a time-out, so the receiver waits for ever. Both sides go on beating.
// The beats have too many literal states for a replay to list.
// expect: violation stuck
// expect with FORGET=0: safe
param FORGET = true;
param BEATS = 2;

fabric { loss = 1; }

host tx { mem alive[BEATS]: mod 4; }
host rx { mem alive[BEATS]: mod 4; mem slot: 0..1; }

qp data: tx <-> rx;
qp standby: tx <-> rx { path = 1; reliable = true; }
qp beat[BEATS]: tx <-> rx { path = 2; reliable = true; }

stream messages: 1;

process sender on tx {
  write(data, rx.slot, 1);
  if (poll(data) != OK && !FORGET) { write(standby, rx.slot, 1); }
}

process receiver on rx {
  await (slot == 1);
  deliver(messages, 1);
}

service tx_beat[i in BEATS] on tx {
  var n: mod 4;
  loop { n += 1; write(beat[i], rx.alive[i], n); poll(beat[i]); }
}

service rx_beat[i in BEATS] on rx {
  var n: mod 4;
  loop { n += 1; write(beat[i], tx.alive[i], n); poll(beat[i]); }
}
