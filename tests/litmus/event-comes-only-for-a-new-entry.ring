// An armed queue gives one event, for the first entry that comes after the arming, whoever takes that entry.
// expect with CASE=0,1,2,3,4,5: safe
// expect with CASE=6: violation assertion
// expect with CASE=7: violation stuck
param CASE = 0;

fabric { reuse = fresh; }
host tx { }
host rx { }
completions shared on tx: 8;
qp q: tx <-> rx;
qp lane[2]: tx <-> rx { completions = shared; }

process sleeper on tx {
  send(q, 0);
  if (CASE != 6) { await (has_completion(q)); }
  arm(q);
  assert(!has_event(q));
  if (CASE == 1) { send(q, 0); get_event(q); }  // The old entry is still there.
  if (CASE == 2) { poll(q); send(q, 0); poll(q); get_event(q); send(q, 0); poll(q); assert(!has_event(q)); }
  if (CASE == 3) { send(q, 0); poll(q); poll(q); arm(q); get_event(q); assert(!has_event(q)); send(q, 0); get_event(q); }
  if (CASE == 4) { reset(q); assert(!has_event(q)); close(q); send(q, 0); get_event(q); }
  if (CASE == 5) {
    arm(shared);
    send(lane[1], 0);
    get_event(shared);
    send(lane[0], 0);
    poll(shared);
    poll(shared);
    assert(!has_event(shared));
  }
  if (CASE == 7) { get_event(q); }
}
