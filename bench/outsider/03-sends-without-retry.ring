// Two-sided: the ring is the receive queue, and a missing receive kills the connection. The receiver writes how many
// receives it has posted again. The bug: it writes that before it posts the receive.
param SLOTS = 2;
param DEPTH = 4;
param MESSAGES = 6;
param BUG = false;

fabric { }
host tx { mem reposted: 0..MESSAGES; }
host rx { }
receives ring on rx: SLOTS;
qp link: tx <-> rx { depth = DEPTH; receives = ring; rnr = fail; }
stream messages: MESSAGES;

process sender on tx {
  var sent: 0..MESSAGES;
  var completed: 0..MESSAGES;
  while (completed < MESSAGES) {
    choose {
      when (sent < MESSAGES && sent - completed < DEPTH && sent - reposted < SLOTS) { sent += 1; send(link, sent); }
      when (has_completion(link)) { assert(poll(link) == OK); completed += 1; }
    }
  }
}

service receiver on rx {
  var count: 0..MESSAGES;
  loop {
    deliver(messages, recv(link));
    count += 1;
    if (!BUG) { post_recv(ring); }
    write(link, tx.reposted, count);
    if (BUG) { post_recv(ring); }
    poll(link);
  }
}

// expect: safe
// expect with BUG=true: violation
