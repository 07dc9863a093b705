// A clock that marks progress hides neither a lost message nor a process that waits for ever.
// expect: safe
// expect with LOSS=1: violation stuck
// expect with WAITS=1: violation stuck
param LOSS = 0;
param WAITS = false;

fabric { loss = LOSS; stores = 1; }

host tx { mem never: bool; }
host rx { mem tick: mod 2; }

qp q: tx <-> rx;

stream messages: 2;

process sender on tx {
  for (n in 1..2) { send(q, n); }
  await (never || !WAITS);
}

service receiver on rx { loop { deliver(messages, recv(q)); } }

service clock on rx { loop { tick += 1; progress; } }
