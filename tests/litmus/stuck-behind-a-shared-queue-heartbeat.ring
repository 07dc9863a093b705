// A heartbeat that polls a shared completion queue hides no hang. A pulled step takes its test and its `poll`
// together, so a proof must not take the way from one to the other for headway.
// expect: violation stuck

fabric { cpu = sc; }

host tx { }
host rx { mem beat: bool; mem go: bool; }

completions cq on tx: 4;
qp q[i in 2]: tx <-> rx { completions = cq; depth = 2; unplaced = 1; }

stream messages: 1;

service heartbeat on tx {
  write(q[0], rx.beat, true);
  loop {
    await (has_completion(cq));
    poll(cq);
    write(q[0], rx.beat, true);
  }
}

process reader on rx {
  await (go);
  deliver(messages, 1);
}
