// The consumer pulls over one of two adapters, either of which may die, into buffers of that rail. The producer takes
// the larger of the rails' heads. The bug: the consumer waits only for completions, which a dead adapter need not give.
param SLOTS = 2;
param DEPTH = 4;
param MESSAGES = 4;
param BUG = false;

fabric { nic_failures = 1; }
host source { mem ring[SLOTS]: 0..MESSAGES; mem tail: 0..MESSAGES; mem head[2]: 0..MESSAGES; }
host sink { mem copy[2]: 0..MESSAGES; mem seen[2]: 0..MESSAGES; }
qp rail[i in 2]: sink <-> source { path = i; depth = DEPTH; unplaced = DEPTH; }
stream messages: MESSAGES;

process producer on source {
  for (n in 0..MESSAGES - 1) {
    await (n - head[0] < SLOTS || n - head[1] < SLOTS);
    ring[n % SLOTS] = n + 1;
    tail = n + 1;
  }
}

fn completed(q: qp) -> bool {
  await (has_completion(q) || (!BUG && failed(q)));
  if (!has_completion(q)) { return false; }
  return poll(q) == OK;
}

process consumer on sink {
  var taken: 0..MESSAGES;
  var told: 0..MESSAGES;
  var r: 0..1;
  while (taken < MESSAGES) {
    var ok: bool;
    if (seen[r] > taken) {
      read(rail[r], source.ring[taken % SLOTS], copy[r]);
      ok = completed(rail[r]);
      if (ok) { deliver(messages, copy[r]); taken += 1; }
    } else {
      if (told != taken) { write(rail[r], source.head[r], taken, signaled = false); told = taken; }
      read(rail[r], source.tail, seen[r]);
      ok = completed(rail[r]);
    }
    if (!ok) { r = 1; told = 0; }
  }
}

// expect: safe
// expect with BUG=true: violation
