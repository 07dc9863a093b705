// `full` has no receive left for its last write, which an invariant watches and which never arrives. That must
// not keep the state from being judged: the one notice on `lossy` can vanish, and the reader then waits for ever.
//
// expect: violation stuck
// expect with fabric.loss=0: safe
fabric { loss = 1; }
host a { }
host b { mem raced: 0..2; mem watched: 0..2; }
qp full: a <-> b { reliable = true; depth = 2; }
qp lossy: a <-> b;

service filler on a {
  for (n in 1..2) { send(full, 0); poll(full); }
  write(full, b.raced, 1);
  write(full, b.watched, 1, imm = 0);
}
service caller on a { send(lossy, 0); write(lossy, b.raced, 2); }
process reader on b { recv(lossy); assert(raced <= 2); if (raced == 1) { cover("filled last"); } }

invariant b.watched != 2;
