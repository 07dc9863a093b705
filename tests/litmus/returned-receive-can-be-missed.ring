// A load passes the receive that a `recv` gives back, with or without an earlier store. So the taker can read that
// the peer has not started, and the peer's notice still find no receive.
// expect with fabric.late_receives.q=1 fabric.cpu=tso,arm STORES=false,true: violation final
// expect with fabric.late_receives.q=1 fabric.cpu=tso,arm STORES=false,true FENCE=true: safe
param STORES = true;
param SRD = false;
param FENCE = false;

fabric { }

host a { mem data: bool; mem coming: bool; mem was_first: bool; }
host b { mem missed: bool; mem copy: bool; }

qp q: a <-> b { depth = 1; notices = 1; rnr = fail; transport = SRD ? srd : rc; }
qp p: a <-> b;

process taker on a {
  if (STORES) { data = true; }
  recv(q);
  if (FENCE) { mfence; }
  was_first = !coming;
}

process peer on b {
  send(q, 0);
  poll(q);
  write(p, a.coming, true, signaled = false);
  read(p, a.data, copy);
  poll(p);
  send(q, 0);
  missed = poll(q) != OK;
}

final !(a.was_first && b.missed);
