// Messages alternate between two rails, each with its number as the immediate. When a rail fails, the sender outwaits it
// and sends all that is unacknowledged on the other. The bug: the receiver delivers in the order of arrival.
param SLOTS = 2;
param DEPTH = 4;
param MESSAGES = 4;
param BUG = false;

fabric { link_failures = 1; }
host tx { mem head: 0..MESSAGES; }
host rx { mem ring[SLOTS]: 0..MESSAGES; }
qp rail[i in 2]: tx <-> rx { path = i; depth = DEPTH; notices = SLOTS; }
qp credits: rx <-> tx { path = 2; reliable = true; }
stream messages: MESSAGES;

process producer on tx {
  var sent: 0..MESSAGES;
  var pending[2]: 0..DEPTH;
  var down[2]: bool;
  var next: 0..1;
  loop {
    choose {
      when (head == MESSAGES) { return; }
      when (sent < MESSAGES && pending[next] < DEPTH && sent - head < SLOTS) {
        write(rail[next], rx.ring[sent % SLOTS], sent + 1, imm = sent + 1);
        sent += 1;
        pending[next] += 1;
        if (!down[1 - next]) { next = 1 - next; }
      }
      when (i in 0..1: !down[i] && has_completion(rail[i])) {
        pending[i] -= 1;
        if (poll(rail[i]) != OK) {
          await (drained(rail[i]));
          down[i] = true;
          next = 1 - i;
          sent = head;
        }
      }
    }
  }
}

service consumer on rx {
  var taken: 0..MESSAGES;
  var arrived[SLOTS]: bool;
  loop {
    var number: 0..MESSAGES;
    choose { when (i in 0..1: has_notice(rail[i])) { number = recv(rail[i]); } }
    if (number > taken) { arrived[(BUG ? taken : number - 1) % SLOTS] = true; }
    while (arrived[taken % SLOTS]) {
      arrived[taken % SLOTS] = false;
      deliver(messages, ring[taken % SLOTS]);
      taken += 1;
      write(credits, tx.head, taken);
      poll(credits);
    }
  }
}

// expect: safe
// expect with BUG=true: violation
