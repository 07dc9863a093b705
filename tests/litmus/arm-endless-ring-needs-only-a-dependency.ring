// A ring that never ends, whose consumer finds each message by the index that it has loaded.
// expect: safe
// expect with BY_OWN_COUNT=true: violation assertion
param BY_OWN_COUNT = false;

fabric { cpu = arm; }

host h { mem slot[2]: mod 4; mem tail: mod 4; mem head: mod 4; }

service producer on h {
  var sent: mod 4;
  loop {
    await (head == sent);
    sent += 1;
    slot[sent % 2] = sent;
    store_fence;
    tail = sent;
  }
}

service consumer on h {
  var taken: mod 4;
  loop {
    var newest: mod 4 = tail;
    if (newest != taken) {
      taken += 1;
      var message: mod 4 = slot[(BY_OWN_COUNT ? taken : newest) % 2];
      assert(message == taken);
      head = message;
      progress;
    }
  }
}
