// A `reliable` queue pair is no standby if it serves only refusals or credits. Each near miss may be a broken failover.
// expect with USE=REFUSALS,CREDITS: safe
// expect with USE=REFUSALS fabric.rnr=wait: violation abort
// expect with USE=ANY_ERROR,FLUSHES,A_LAST_WORD,AN_ANSWER,A_FETCH,A_QUESTION,THE_SAME_VERB: violation abort
// expect with USE=ANY_ERROR,A_LAST_WORD NAMED=true: safe
enum Use { REFUSALS, ANY_ERROR, FLUSHES, A_LAST_WORD, CREDITS, AN_ANSWER, A_FETCH, A_QUESTION, THE_SAME_VERB }
param USE: Use = REFUSALS;
param NAMED = false;

fabric { loss = 1; rnr = fail; }
host tx { mem answer: bool; }
host rx { mem gone: bool; }
receives pool on rx: 1 = USE != REFUSALS;
qp data: tx <-> rx { receives = pool; }
qp other: tx <-> rx { path = 1; reliable = true; rnr = wait; }

process sender on tx {
  if (USE == CREDITS || USE == A_FETCH) { await (answer || USE == A_FETCH); }
  send(data, 1);
  var status: 0..4 = poll(data);
  if (USE <= ANY_ERROR && status == RNR_EXC) { send(other, 1); return; }
  if (USE == FLUSHES && status == FLUSHED) { send(other, 1); return; }
  if (USE == ANY_ERROR ? status == OK : status != RETRY_EXC) { return; }
  if (USE == A_LAST_WORD) { write(other, rx.gone, true); poll(other); }
  if (USE == THE_SAME_VERB) { send(other, 1); }
  if (USE == A_QUESTION) { read(other, rx.gone, answer); poll(other); }
  if ((USE == AN_ANSWER || USE == A_QUESTION) && answer) { return; }
  if (NAMED) { abort(data); }
  abort;
}

process receiver on rx {
  if (USE == REFUSALS) { post_recv(pool); }
  if (USE == CREDITS || USE == AN_ANSWER) { write(other, tx.answer, true); }
  if (USE == A_FETCH) { read(other, tx.answer, gone); }
}
