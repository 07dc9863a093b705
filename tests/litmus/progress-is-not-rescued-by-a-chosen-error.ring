// A request aborts on any error. That is no way out for a dead lane if only an optional `close` brings the error,
// if a `reset` can always clear it before the thread looks, or if the thread need never find the lane dead.
// expect: violation stuck
// expect with WAY=PEER_CLOSES: violation stuck
// expect with WAY=IS_REFUSED: violation stuck
// expect with WAY=RESETS: violation stuck
// expect with WAY=MUST_CLOSE: violation stuck
// expect with WAY=MUST_CLOSE FAIR=true: safe
enum Way { CLOSES, PEER_CLOSES, IS_REFUSED, RESETS, MUST_CLOSE }
param WAY: Way = CLOSES;
param FAIR = false;

fabric { link_failures = 1; }
may_abort link_failures > 0;
host tx { }
host rx { mem tail: bool; mem guarded: bool; }
region keyed on rx { guarded }
qp good: tx <-> rx { reliable = true; }
qp control: tx <-> rx { reliable = true; }
qp weak: tx <-> rx { path = 1; depth = 1; unplaced = 1; }

service both on tx {
  var busy: bool;
  var dead: bool;
  var n: bool;
  loop {
    choose {
      when (true) { flush(good); if (poll(good) != OK) { if (FAIR) { fair abort; } abort; } progress; }
      when (!busy && !dead) { write(weak, rx.tail, n); busy = true; progress; }
      when (has_completion(weak)) {
        if (poll(weak) != OK) {
          if (WAY == RESETS) { if (FAIR) { fair abort; } abort; }
          if (WAY == MUST_CLOSE) { close(good); }
          if (WAY == PEER_CLOSES) { send(control, 0); }
          dead = true;
        }
        n = !n;
        busy = false;
      }
      when (WAY == CLOSES && dead) { close(good); }
      when (WAY == IS_REFUSED && dead && !busy) { write(good, rx.guarded, 1, key = 7); busy = true; }
      when (WAY == RESETS && failed(weak)) { reset(weak); send(control, 0); poll(control); recv(control); busy = false; }
    }
  }
}

service peer on rx {
  if (WAY == PEER_CLOSES) { recv(control); loop { choose { when (true) { close(good); } when (true) { } } } }
  if (WAY == RESETS) { loop { recv(control); reset(weak); send(control, 0); poll(control); } }
}

service consumer on rx { loop { await (tail); progress; await (!tail); } }
