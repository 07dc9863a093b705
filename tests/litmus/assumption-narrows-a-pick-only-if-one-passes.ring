// A false assumption behind an `any` leaves the holder of a lease waiting only if no pick gets past it.
// expect with BY=A_ROUTINE,A_FLAG,A_WORD,A_LOOP,A_SUM,A_TEST,A_SECOND_PICK,A_RETRY: safe
// expect with BY=A_ROUTINE,A_FLAG,A_WORD,A_LOOP,A_SUM,A_TEST,A_SECOND_PICK,A_RETRY fabric.link_failures=1: violation stuck
enum By { A_ROUTINE, A_FLAG, A_WORD, A_LOOP, A_SUM, A_TEST, A_SECOND_PICK, A_RETRY }
param BY = A_ROUTINE;

fabric { }
host old { }
host new { }
host far { mem credit: 0..1; }
qp q: old <-> new { reliable = true; }
qp data: far <-> old;
qp done: far <-> old { reliable = true; }
timer lease on old;
timer grace on new outlasts lease;

fn fits(n: 0..2) -> bool { if (n == 0) { return false; } return true; }

service holder on old { start(lease); send(q, 0); recv(done); stop(lease); }
process heir on new { recv(q); start(grace); await (expired(grace)); }
process client on far {
  send(data, 0);
  var ok: bool = poll(data) == OK;
  credit = ok;
  var sum: 0..4 = 0;
  if (BY == A_SUM) { for (i in 0..1) { var part: 0..2 = any(0, 2); sum += part; } assume(sum == 4 && ok); }
  var n: 0..2 = any(0, 2);
  if (BY == A_ROUTINE) { var is_good: bool = fits(n); assume(is_good && ok); }
  if (BY == A_FLAG) { if (n == 0) { ok = false; } assume(ok); }
  if (BY == A_WORD) { assume(n > 0 && n <= credit); }
  if (BY == A_LOOP) { while (sum < n) { sum += 1; } assume(sum == 2 && ok); }
  if (BY == A_TEST) { assume(n == 1 && !failed(data)); }
  if (BY == A_SECOND_PICK) { if (n == 1) { n = any(0, 1); } assume(n == 1); assume(ok); }
  if (BY == A_RETRY) { loop { assume(n != 1); if (n == 2) { break; } n = any(1, 2); } assume(ok); }
  send(done, 0);
}
