// A chain of three hosts, with a window each way on each link. The source writes a ring at the relay, which forwards each
// record to a ring at the sink. Credits go back on the same queue pairs. If a link fails, the source goes round the relay.
//
// PUBLISH says what comes behind each record, and gives its completion. bench/cliffs walks each along the window.
//
// expect: safe
enum Publish { WRITE, FLUSH, READ, ADD }
param PUBLISH: Publish = WRITE;
param SLOTS = 2;
param WINDOW = 2;
param MESSAGES = 3;
fabric { link_failures = 1; depth = 4 * WINDOW + 4; }
host a { mem unread: 0..MESSAGES; mem credit: 0..MESSAGES; }
host b { mem unread: 0..MESSAGES; mem slot[SLOTS]: 0..MESSAGES; mem tail: 0..MESSAGES; mem credit: 0..MESSAGES; }
host c { mem slot[SLOTS]: 0..MESSAGES; mem tail: 0..MESSAGES; }
qp up: a <-> b { path = 0; }
qp down: b <-> c { path = 1; }
qp spare: a <-> c { path = 2; reliable = true; }
qp note: a <-> b { path = 3; reliable = true; }
qp alarm: a <-> c { path = 4; reliable = true; }
stream log: MESSAGES;

process source on a {
  var sent: 0..MESSAGES;
  var done: 0..MESSAGES;
  var direct: bool;
  fn go_round() { send(spare, 0); poll(spare); sent = recv(spare); done = sent; direct = true; }
  while (credit < MESSAGES) {
    choose {
      when (!direct && sent < MESSAGES && sent - done < WINDOW && sent - credit < SLOTS) {
        write(up, b.slot[sent % SLOTS], sent + 1, signaled = false);
        sent += 1;
        if (PUBLISH == ADD) {
          fetch_add(up, b.tail, 1, unread);
        } else {
          write(up, b.tail, sent, signaled = PUBLISH == WRITE);
        }
        if (PUBLISH == FLUSH) { flush(up); }
        if (PUBLISH == READ) { read(up, b.tail, unread); }
      }
      when (direct && sent < MESSAGES && sent - done < WINDOW && sent - credit < SLOTS) {
        write(spare, c.slot[sent % SLOTS], sent + 1, signaled = false);
        sent += 1;
        write(spare, c.tail, sent);
      }
      when (!direct && has_completion(up)) { if (poll(up) == OK) { done += 1; } else { close(up); settle(up); go_round(); } }
      when (!direct && (has_notice(note) || has_notice(alarm))) { close(up); settle(up); go_round(); }
      when (direct && has_completion(spare)) { poll(spare); done += 1; }
      when (credit == MESSAGES) { }
    }
  }
}
service relay on b {
  var sent: 0..MESSAGES;
  var done: 0..MESSAGES;
  var told: 0..MESSAGES;
  var open: 0..WINDOW;
  loop {
    choose {
      when (sent - done < WINDOW && tail > sent) {
        write(down, c.slot[sent % SLOTS], slot[sent % SLOTS], signaled = false);
        sent += 1;
        if (PUBLISH == ADD) {
          fetch_add(down, c.tail, 1, unread);
        } else {
          write(down, c.tail, sent, signaled = PUBLISH == WRITE);
        }
        if (PUBLISH == FLUSH) { flush(down); }
        if (PUBLISH == READ) { read(down, c.tail, unread); }
      }
      when (open < WINDOW && credit > told) { told += 1; open += 1; write(up, a.credit, told); }
      when (has_completion(down)) { if (poll(down) == OK) { done += 1; } else { break; } }
      when (has_completion(up)) { if (poll(up) == OK) { open -= 1; } else { break; } }
    }
  }
  send(note, 0);
}
service sink on c {
  var taken: 0..MESSAGES;
  var open: 0..WINDOW;
  var direct: bool;
  var broken: bool;
  loop {
    choose {
      when (!direct && !broken && open < WINDOW && tail > taken) {
        deliver(log, slot[taken % SLOTS]);
        taken += 1;
        open += 1;
        write(down, b.credit, taken);
      }
      when (direct && tail > taken) { deliver(log, slot[taken % SLOTS]); taken += 1; write(spare, a.credit, taken); poll(spare); }
      when (!direct && !broken && has_completion(down)) {
        if (poll(down) == OK) { open -= 1; } else { broken = true; send(alarm, 0); }
      }
      when (!direct && has_notice(spare)) {
        recv(spare);
        close(down);
        settle(down);
        tail = taken;
        direct = true;
        write(spare, a.credit, taken);
        poll(spare);
        send(spare, taken);
        poll(spare);
      }
    }
  }
}
