// The goal of a thread that has crashed is exempt. One that waits for that thread hangs.
// expect: safe
// expect with WAITS=1: violation stuck
param WAITS = 0;

fabric { crashes = 1; }

host tx crashes { mem beat: bool persistent; }
host rx { }

qp q: tx <-> rx { depth = 1; notices = 1; }

service sender on tx { loop { beat = !beat; mfence; send(q, 0); poll(q); fair progress; } }

service receiver on rx {
  loop {
    if (WAITS || has_notice(q)) { recv(q); }
    fair progress;
  }
}

exempt sender when crashed(tx);
