// Each call ends in a store, so the next one can wait behind it, while a later load goes ahead.
// expect with POLLS=false,true: violation final
// expect with POLLS=false,true FENCE=true: safe
param POLLS = true;
param FENCE = false;

fabric { }
host a { mem begun: bool; mem looks: bool; mem missed_look: bool; mem missed_call: bool; }
host b { }
qp own: a <-> b;
qp shared: a <-> b;

process peer on b { send(shared, 0); }
process taker on a {
  flush(own);
  await (has_notice(shared));
  begun = true;
  mfence;
  if (POLLS) { poll(own); } else { flush(own); }
  recv(shared);
  if (FENCE) { mfence; }
  missed_look = !looks;
}
process looker on a { await (begun); looks = true; mfence; missed_call = has_notice(shared); }

final !(a.missed_look && a.missed_call);
