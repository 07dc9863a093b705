// A driver can report a death before it stops the adapter. So `failed` gives no word back: until its
// completion, a request can still read its source, land its result, or succeed.
// expect with HOW=SOURCE: violation final
// expect with HOW=RESULT,SUCCESS: violation assertion
// expect with HOW=RESULT fabric.dead_adapter=silent: violation assertion
// expect with HOW=SOURCE,RESULT POLLS=1: safe
enum How { SOURCE, RESULT, SUCCESS }
param HOW: How = SOURCE;
param POLLS = 0;
fabric { nic_failures = 1; dead_adapter = flushes; cpu = sc; }
host tx { mem word: 0..2; }
host rx { mem x: 0..2 = 1; }
qp q: tx <-> rx;
process sender on tx {
  if (HOW == RESULT) { read(q, rx.x, word); } else { write_from(q, rx.x, word); }
  if (!failed(q)) { return; }
  if (POLLS) { poll(q); }
  if (HOW == SUCCESS) {
    if (!has_completion(q)) { assert(poll(q) != OK); }
  } else {
    word = 2;
    assert(word == 2);
  }
}
final rx.x != 2;
