// A store holds back the call behind it, whether or not anything reads its word. Arm has each of these runs too.
// expect with CALL=POLL,RECV,POST fabric.cpu=tso,arm: violation final
// expect with CALL=POLL,RECV,POST fabric.cpu=tso,arm fabric.stores=1: violation final
// expect with CALL=POLL,RECV,POST fabric.cpu=tso,arm FENCE=true: safe
enum Call { POLL, RECV, POST }
param CALL = POLL;
param FENCE = false;

fabric { }
host a { mem begun: bool; mem tally: bool; mem looks: bool; mem missed_look: bool; mem missed_call: bool; }
host b { }
qp q: a <-> b { depth = 1; }

process caller on a {
  if (CALL == POLL) { flush(q); await (has_completion(q)); }
  if (CALL == RECV) { await (has_notice(q)); }
  mfence;
  begun = true;
  mfence;
  tally = true;
  if (CALL == POLL) { poll(q); } else if (CALL == RECV) { recv(q); } else { flush(q); }
  if (FENCE) { mfence; }
  missed_look = !looks;
}
process looker on a {
  await (begun);
  looks = true;
  mfence;
  missed_call = CALL == POLL ? has_completion(q) : CALL == RECV ? has_notice(q) : has_room(q);
}
process peer on b { if (CALL == RECV) { send(q, 0); } }

final !(a.missed_look && a.missed_call);
