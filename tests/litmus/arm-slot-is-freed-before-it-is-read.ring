// A consumer delivers a batch and then moves its head, in another arm of its loop. On Arm that store can pass
// the load of the batch's first slot, which the producer then fills again.
// expect: violation skipped
// expect with FENCED=true: safe
param FENCED = false;

fabric { cpu = arm; stores = 3; }

host h { mem slot[2]: 0..3; mem tail: 0..3; mem head: 0..3; }

stream messages: 3;

process producer on h {
  for (message in 1..3) {
    await (message - head <= 2);
    slot[(message - 1) % 2] = message;
    store_fence;
    if (message >= 2) { tail = message; }
  }
}

service consumer on h {
  var taken: 0..3;
  var owes: bool;
  loop {
    choose {
      when (!owes && tail > taken) {
        var last: 0..3 = tail;
        load_fence;
        while (taken < last) {
          deliver(messages, slot[taken % 2]);
          taken += 1;
        }
        if (FENCED) { load_fence; }
        owes = true;
      }
      when (owes) { head = taken; owes = false; }
    }
  }
}
