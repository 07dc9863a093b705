// A `post_recv` is a store, so a `poll` behind it shows to another thread only once it has reached memory. A later load
// passes both. No notice ever misses the receive.
// expect with fabric.late_receives.inbox=1: violation final
// expect with fabric.late_receives.inbox=1 FENCE=true: safe
param FENCE = false;

fabric { }

host near { mem checking: bool; mem unchecked: bool; mem still_there: bool; }
host far { }

receives buffers on near: 2 = 1;

qp inbox: near <-> far { receives = buffers; }
qp out: near <-> far;

process reaper on near {
  flush(out);
  await (has_completion(out));
  mfence;
  post_recv(buffers);
  poll(out);
  if (FENCE) { mfence; }
  unchecked = !checking;
}

process auditor on near {
  checking = true;
  mfence;
  still_there = has_completion(out);
}

final !(near.unchecked && near.still_there);
