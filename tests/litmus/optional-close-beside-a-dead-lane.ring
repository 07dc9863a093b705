// The consumer stops taking notices, so a `send` never completes. Only a `close` ends the producer.
// expect: violation stuck
// expect with DEAD=0: safe
// expect with SURE=1: violation stuck
param DEAD = true;
param SURE = false;

fabric { notices = 1; }
host tx { mem halt: bool; mem stop: bool; }
host rx { }
qp link: tx <-> rx;

service live on tx { loop { await (!halt); progress; } }
service producer on tx {
  loop { send(link, 0); if (poll(link) != OK) { return; } progress; }
}
service consumer on rx { loop { recv(link); if (DEAD) { return; } } }
service operator on tx { loop { choose { when (true) { stop = true; close(link); return; } when (!SURE) { } } } }

exempt producer when tx.stop;
