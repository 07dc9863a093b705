// Failover between two ports, after NCCL's net_ib transport (p2p.cc and p2p_resiliency.cc).
//
// The receiver clears a slot's record of arrivals, and writes a clear-to-send. The sender stripes the message over
// both ports, as writes with an immediate, and the receiver's CPU ticks the record as it polls each. After an error
// the sender waits (10 ms in NCCL, and here for `quiet()`), reads the record over the other port, and resends the
// stripes that have no tick.
//
// That wait outlasts the packets, but no wait is sure to outlast a CPU. So here each immediate names its stripe, and
// the receiver ignores a second copy. COUNTS_ARRIVALS undoes that, and shows what NCCL's wait must rule out; it is
// no report of a bug in NCCL. The flush of GPU memory and the recovery of a port are left out.
//
// expect: safe
// expect with BUG=COUNTS_ARRIVALS FAULTS=0: safe
// expect with BUG=NO_DELAY: violation assertion|duplicate|stuck
// expect with BUG=COUNTS_ARRIVALS: violation assertion|duplicate|stuck
// expect with BUG=NO_SECOND_CTS: violation stuck
enum Bug {
  NONE,
  NO_DELAY,         // The sender probes at once, so a late packet can land in a slot that is in use again.
  COUNTS_ARRIVALS,  // The receiver counts stripes, so one that is resent before it was polled counts twice.
  NO_SECOND_CTS     // A clear-to-send that failed is not repeated.
}
param BUG: Bug = NONE;
param MESSAGES = 2;
param SLOTS: 1..8 = 1;   // Requests that are open together, each with a buffer.
param FAULTS: 0..2 = 1;  // The design gives up at a second failed port.

require MESSAGES >= 1, "a ring needs a message to carry";

fabric { link_failures = FAULTS; stores = 4; }
may_abort link_failures > 1;

struct Stripe { message: 1..MESSAGES; part: 0..1; }

host tx { mem cts[SLOTS]: 0..MESSAGES; mem probed[2]: bool; }
host rx { mem buffer[SLOTS][2]: 0..MESSAGES; mem ticked[SLOTS][2]: bool; }

completions sent on tx: 8 * SLOTS;
qp data[port in 2]: tx <-> rx { path = port; depth = 4 * SLOTS; completions = sent; }
qp probe[port in 2]: tx <-> rx { path = port; depth = 1; }

stream messages: MESSAGES;

process sender on tx {
  var posted: 0..MESSAGES;
  var done: 0..MESSAGES;
  var dead: -1..1 = -1;
  var unpolled[SLOTS]: 0..2;
  var broken[SLOTS]: bool;

  fn post(message: 1..MESSAGES, part: 0..1) {
    var slot: 0..SLOTS - 1 = (message - 1) % SLOTS;
    unpolled[slot] += 1;
    write(data[part == dead ? 1 - part : part], rx.buffer[slot][part], message,
          imm = Stripe(message = message, part = part), id = slot);
  }

  while (done < MESSAGES) {
    var oldest: 0..SLOTS - 1 = done % SLOTS;
    if (done < posted && unpolled[oldest] == 0 && !broken[oldest]) { done += 1; continue; }
    choose {
      when (posted < min(done + SLOTS, MESSAGES) && cts[posted % SLOTS] == posted + 1) {
        posted += 1;
        post(posted, 0);
        post(posted, 1);
      }
      when (has_completion(sent)) {
        var slot: 0..SLOTS - 1;
        var port: 0..1;
        if (poll(sent, slot, port) != OK) {
          if (dead == 1 - port) { abort; }
          dead = port;
          broken[slot] = true;
        }
        unpolled[slot] -= 1;
      }
      when (broken[oldest] && unpolled[oldest] == 0) {
        if (BUG != NO_DELAY) { await (quiet()); }
        read(probe[1 - dead], rx.ticked[oldest][0], probed[0], words = 2);
        if (poll(probe[1 - dead]) != OK) { abort; }
        broken[oldest] = false;
        for (part in 0..1) {
          if (!probed[part]) { post(done + 1, part); cover("a stripe is resent"); }
        }
      }
    }
  }
}

service receiver on rx {
  var cleared: 0..MESSAGES;
  var done: 0..MESSAGES;
  var dead: -1..1 = -1;
  var missing[SLOTS]: 0..2;

  fn clear_to_send(message: 1..MESSAGES) {
    var port: 0..1 = message % 2 == dead ? 1 - dead : message % 2;
    write(data[port], tx.cts[(message - 1) % SLOTS], message, id = message);
  }

  loop {
    choose {
      when (cleared < min(done + SLOTS, MESSAGES)) {
        ticked[cleared % SLOTS][0] = false;
        ticked[cleared % SLOTS][1] = false;
        missing[cleared % SLOTS] = 2;
        cleared += 1;
        clear_to_send(cleared);
      }
      when (port in 0..1: has_notice(data[port])) {
        var stripe: Stripe = recv(data[port]);
        var slot: 0..SLOTS - 1 = (stripe.message - 1) % SLOTS;
        if (BUG == COUNTS_ARRIVALS ? missing[slot] > 0 : stripe.message > done && !ticked[slot][stripe.part]) {
          ticked[slot][stripe.part] = true;
          missing[slot] -= 1;
        }
        while (done < cleared && missing[done % SLOTS] == 0) {
          var first: 0..MESSAGES = buffer[done % SLOTS][0];
          assert(buffer[done % SLOTS][1] == first, "a receive completes with a stripe of another message");
          deliver(messages, first);
          done += 1;
        }
      }
      when (port in 0..1: has_completion(data[port])) {
        var message: 0..MESSAGES;
        if (poll(data[port], message) != OK) {
          if (dead == 1 - port) { abort; }
          dead = port;
          if (message > done && BUG != NO_SECOND_CTS) { clear_to_send(message); }
        }
      }
    }
  }
}
