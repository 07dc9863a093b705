// Each write carries its slot's index as an immediate. Credits come back as sends, a few at a time.
// The bug: the producer starts with one credit too many.
param SLOTS = 4;
param DEPTH = 4;
param RETURN = 2;
param MESSAGES = 9;
param BUG = false;
require RETURN <= SLOTS;

fabric { }
host tx { }
host rx { mem buffer[SLOTS]: 0..MESSAGES; }
receives posted on rx: SLOTS + 1;
qp link: tx <-> rx { depth = DEPTH; receives = posted; }
stream messages: MESSAGES;

process producer on tx {
  var credits: 0..SLOTS + 1 = SLOTS + BUG;
  var pending: 0..DEPTH;
  var next: mod SLOTS;
  for (n in 1..MESSAGES) {
    while (credits == 0 || has_notice(link)) { credits += recv(link); }
    if (pending == DEPTH) { poll(link); pending -= 1; }
    write(link, rx.buffer[next], n, imm = next);
    next += 1;
    credits -= 1;
    pending += 1;
  }
  while (pending > 0) { poll(link); pending -= 1; }
}

service consumer on rx {
  var owed: 0..RETURN;
  loop {
    var index: 0..SLOTS - 1 = recv(link);
    deliver(messages, buffer[index]);
    post_recv(posted);
    owed += 1;
    if (owed == RETURN) { send(link, owed); poll(link); owed = 0; }
  }
}

// expect: safe
// expect with BUG=true: violation
