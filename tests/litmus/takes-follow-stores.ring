// The room that a `poll` makes, and the receive that a `recv` gives back, show only behind their thread's earlier
// stores. On Arm only the second has a barrier before it.
// expect with BY_RECV=false,true: safe
// expect with BY_RECV=false,true STORES_FIRST=false: violation assertion
// expect with BY_RECV=false fabric.cpu=arm: violation assertion
// expect with BY_RECV=true fabric.cpu=arm: safe
param BY_RECV = false;
param STORES_FIRST = true;

fabric { }

host a { mem started: bool; mem data: bool; }
host b { mem copy: bool; }

qp q: a <-> b { depth = 1; }

process taker on a {
  if (!BY_RECV) { flush(q); }
  started = true;
  mfence;
  if (STORES_FIRST) { data = true; }
  if (BY_RECV) { recv(q); } else { poll(q); }
  if (!STORES_FIRST) { data = true; }
}

process neighbour on a {
  if (!BY_RECV) {
    await (started);
    load_fence;
    await (has_room(q));
    load_fence;
    assert(data);
  }
}

process peer on b {
  if (BY_RECV) {
    for (round in 0..1) {
      send(q, 0);
      poll(q);
    }
    read(q, a.data, copy);
    poll(q);
    assert(copy);
  }
}
