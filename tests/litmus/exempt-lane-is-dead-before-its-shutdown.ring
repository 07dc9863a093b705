// A lane that dies is found though a shutdown will end it, whoever orders that and whoever waits for it.
// expect with CONSUMER=SERVICE,PROCESS SURE=false,true: safe
// expect with CONSUMER=SERVICE,PROCESS SURE=false,true DEAD=true: violation stuck
// expect with fabric.cpu=sc,arm: safe
// expect with fabric.cpu=sc,arm DEAD=true: violation stuck
// expect with SAYS=false: violation stuck
enum Consumer { SERVICE, PROCESS }
param CONSUMER: Consumer = SERVICE;
param SURE = false;  // The operator does shut it down.
param DEAD = false;  // It returns no credit.
param SAYS = true;

fabric { }

host tx { mem head: mod 2; }
host rx { mem tail: mod 2; mem stop: bool; }

qp link: tx <-> rx;

fn consume() {
  var taken: mod 2;
  loop {
    choose {
      when (tail != taken) { taken += 1; progress(lane); if (!DEAD) { write(link, tx.head, taken); poll(link); } }
      when (stop) { return; }
    }
  }
}

service producer on tx {
  var sent: mod 2;
  loop { await (head == sent); sent += 1; write(link, rx.tail, sent); poll(link); }
}
service as_a_service on rx { if (CONSUMER == SERVICE) { consume(); } }
process as_a_process on rx { if (CONSUMER == PROCESS) { consume(); } }
process operator on rx { loop { choose { when (true) { stop = true; return; } when (!SURE) { } } } }
process waiter on rx { await (stop); }
service live on tx { loop { mfence; progress; } }

exempt lane when SAYS && rx.stop;
