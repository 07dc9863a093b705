// A queue that is sized for the signaled requests overruns on an error, when the unsignaled ones complete too.
// expect: violation overrun
// expect with LOSS=0: safe
param LOSS = 1;

fabric { loss = LOSS; }

host tx { }
host rx { mem x: 0..2; }

completions sent on tx: 1;
completions replied on rx: 1;
qp q: tx <-> rx { completions = {sent, replied}; }

process sender on tx {
  write(q, rx.x, 1, signaled = false);
  write(q, rx.x, 2);
  poll(sent);
}
