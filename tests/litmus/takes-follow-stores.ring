// What a `poll`, a `recv` or a post does to a shared queue shows to another thread only behind the caller's earlier
// stores, though a load follows the call. On Arm no barrier stands between them.
// expect with CASE=0,1,2,3,4,5,6: safe
// expect with CASE=0,1,2,3,4,5,6 STORES_FIRST=false: violation assertion
// expect with CASE=0,1,2,3,4,5,6 fabric.cpu=arm: violation assertion
param CASE = 0;
param STORES_FIRST = true;

fabric { }

host a { mem started: bool; mem data: bool; }
host b { }

qp q: a <-> b { depth = 2; when_full = wait; }

process caller on a {
  flush(q, id = 0);
  if (CASE != 6) { flush(q, id = 1); }
  await (has_completion(q));
  await (has_notice(q));
  started = true;
  mfence;
  if (STORES_FIRST) { data = true; }
  if (CASE <= 3) { poll(q); } else if (CASE <= 5) { recv(q); } else { flush(q); }
  if (!STORES_FIRST) { data = true; }
  await (!started);
}

service neighbour on a {
  var id: 0..1 = 1;
  await (started);
  load_fence;
  if (CASE == 0) { await (has_room(q)); }
  if (CASE == 1) { flush(q); }
  if (CASE == 2) { id = has_completion(q) ? 0 : 1; }
  if (CASE == 3) { poll(q, id); }
  if (CASE == 4) { id = has_notice(q) ? 0 : 1; }
  if (CASE == 5) { id = recv(q); }
  if (CASE == 6) { await (!has_room(q)); }
  load_fence;
  assert(id == 0 || data);
  started = false;
}

process peer on b {
  send(q, 0);
  send(q, 1);
}
