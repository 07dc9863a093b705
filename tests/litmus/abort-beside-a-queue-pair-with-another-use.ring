// A `reliable` queue pair is no standby if it serves only refusals, or only a goodbye.
// expect with USE=REFUSALS,GOODBYE: safe
// expect with USE=REFUSALS fabric.rnr=wait: violation abort
// expect with USE=FLUSHES,A_QUESTION,THE_SAME_VERB: violation abort
enum Use { REFUSALS, FLUSHES, GOODBYE, A_QUESTION, THE_SAME_VERB }
param USE: Use = REFUSALS;

fabric { loss = 1; rnr = fail; }
host tx { mem answer: bool; }
host rx { mem gone: bool; }
receives pool on rx: 1 = USE != REFUSALS;
qp data: tx <-> rx { receives = pool; }
qp other: tx <-> rx { path = 1; reliable = true; rnr = wait; }

process sender on tx {
  send(data, 1);
  var status: 0..4 = poll(data);
  if (USE == REFUSALS && status == RNR_EXC) { send(other, 1); return; }
  if (USE == FLUSHES && status == FLUSHED) { send(other, 1); return; }
  if (status == OK) { return; }
  if (USE == GOODBYE) { write(other, rx.gone, true); poll(other); }
  if (USE == THE_SAME_VERB) { send(other, 1); }
  if (USE == A_QUESTION) {
    read(other, rx.gone, answer);
    poll(other);
    if (answer) { return; }
  }
  abort;
}

process receiver on rx { if (USE == REFUSALS) { post_recv(pool); } }
