// What each kind of frozen step forbids, and when it is a key.
#include <algorithm>

#include "compiler/stubborn/watches.h"

namespace ringcheck::compiler {
namespace {

constexpr Guards kError = of(Condition::kInError);
constexpr Guards kDeath = of(StepKind::kKillAdapter);
constexpr EndEvent kSettleBegins = {.disables = of(Condition::kSettled)};

constexpr Guards enabled_by(StepKind kind) { return kSteps[kind].enables; }

// The steps among `steps` that happen at the responder.
constexpr Guards at_responder(Guards steps) {
  Guards found = 0;
  for (const StepKind kind : kSteps) {
    found |= kSteps[kind].actor == StepRow::kPeer ? steps & of(kind) : 0;
  }
  return found;
}

const QueueEntry& entry_of(const std::vector<QueueEntry>& entries, Actors actor) {
  return *std::ranges::find(entries, actor, &QueueEntry::actor);
}

}  // namespace

// Faults are no keys, since `stuck` asks what can happen without them. `final` is asked while a service has
// yet to move, and the first error excuses an `abort`.
bool Watches::can_be_key(const Actor& actor) const {
  if (actor.role != Role::kThread) {
    return !is_fault(now_.actions[actor.move.action].kind);
  }
  const Thread& thread = now_.program.threads[actor.id];
  const Code code = thread.code[now_.actions[actor.move.action].pc].code;
  const auto in_error = [&](const DirectionLayout& direction) {
    return direction.error.read(now_.state) != 0;
  };
  return !(thread.is_service && !now_.program.finals.empty()) && code != Code::kAbort &&
         !(fails_end(code) && has_abort_ && std::ranges::none_of(now_.layout.directions, in_error));
}

bool Watches::is_key_move(const Actor& actor, Move move) const {
  return actor.role != Role::kAccept || !now_.in_error(actor.id) ||
         now_.actions[move.action].kind == ActionKind::kVanish;
}

void Watches::key_needs(EndId end, Guards none_of) {
  if (victim_ == key_) {
    forbid(end, {.happens = none_of}, true);
  }
}

// No thread may be able to tell that the step, of this end's direction, has yet to be taken.
void Watches::hide_from_tests(EndId end, Guards enables) {
  const Guards no_room = now_.program.queue_pair_of(end).holds_places() ? of(Condition::kRoom) : 0;
  forbid(end, {.depends = enables & ~kOfArrivals & ~no_room});
  forbid(peer_of(end), {.depends = enables & kOfArrivals});
}

void Watches::freeze(const Actor& actor) {
  if (actor.role == Role::kThread) {
    return freeze_step(*now_.thread(actor.id).node);
  }
  if (actor.role == Role::kKill) {
    return freeze_deaths();
  }
  if (actor.role == Role::kCommit) {
    now_.unpack();
    const ThreadView& thread = now_.threads[actor.id];
    for (const auto& [end, request] : thread.posts) {
      on_buffered_post(actor.id, end, ~Actors{0});
    }
    always_run_ahead_ = always_run_ahead_ || watches_buffer(actor.id);
    return watch_write(thread.stores[0].first, thread.stores[0].second, actor.id);
  }
  now_.unpack();
  freeze_on_direction(actor);
}

void Watches::freeze_on_direction(const Actor& actor) {
  const EndId end = actor.id;
  const DirectionView& view = now_.directions[end];
  if (actor.role == Role::kFetch) {
    watch_read(entry_of(view.items, victim_).local);
  } else if (actor.role == Role::kAccept) {
    freeze_accept(end, actor);
  } else if (actor.role == Role::kExecute) {
    // Its update goes ahead of all that is waiting.
    freeze_atomic(end, view.unexecuted[actor.choice]);
    forbid(end, {.happens = of(StepKind::kPlace, StepKind::kSample)});
    forbid(peer_of(end), kSettleBegins);
    hide_from_tests(end, enabled_by(StepKind::kExecute));
    key_needs(peer_of(end), kError);
  } else if (actor.role == Role::kPlace) {
    freeze_place(end, view.items[actor.choice]);
  } else if (actor.role == Role::kSample) {
    if (const QueueEntry& due = entry_of(view.dues, victim_); due.due == Due::kSample) {
      watch_read(due.remote);
    }
    key_needs(peer_of(end), kError);
    key_needs(end, now_.plan.directions[end].defers_atomics ? of(StepKind::kExecute) : 0);
  } else if (actor.role == Role::kAcknowledge) {
    if (const QueueEntry& due = view.dues[actor.choice]; due.due == Due::kResult) {
      watch_write(due.local, due.value);
    }
    hide_from_tests(end, enabled_by(StepKind::kAcknowledge));
    key_needs(end, kError);
  } else if (actor.role == Role::kTimeOut) {
    freeze_time_out(end);
  } else {
    report({victim_, false, 0});
  }
}

void Watches::freeze_step(Node& node) {
  if (node.code == Code::kChoose) {
    for (uint32_t arm = 0; arm < node.arms; ++arm) {
      const Edge edge = now_.graph.follow(node, arm);
      if (edge.to == now_.graph.unknown()) {
        report({victim_, false, ~Actors{0}});
      } else if (edge.in_guard) {
        freeze_step(*edge.to);
      }
    }
  } else if (node.code == Code::kLoad) {
    int64_t seen = now_.memory(node.subject);
    for (const auto& [address, value] : now_.thread(node.thread).stores) {
      seen = address == node.subject ? value : seen;
    }
    watch_word({.kind = WordWatch::kLoads, .address = node.subject, .value = seen, .node = &node});
  } else if (is_cpu_atomic(node.code)) {
    watch_read(node.subject);
    watch_write(node.subject, node.update_of(now_.memory(node.subject)));
  } else if (writes_memory(now_.program, node.code)) {
    watch_write(node.subject, node.value);
  } else if (is_on_stream(node.code)) {
    if (has_other(now_.plan.usage.deliverers[node.subject], node.thread)) {
      streams_.emplace_back(node.subject, victim_);
    }
  } else if (is_test(node.code)) {
    freeze_test(node);
  } else if (is_on_end(node.code)) {
    freeze_call(node);
  }
}

// A call clashes with another thread's if either can take away what the other needs, or bring about what the
// other can do without.
void Watches::freeze_call(const Node& node) {
  const EndId end = node.subject;
  const EndEvent own = event_of(node.thread, node.pc, end);
  if (fails_end(node.code)) {
    return freeze_error(end);
  }
  forbid(end, {.needs = own.disables & ~kOfOneThread,
               .depends = own.enables,
               .enables = own.depends,
               .disables = own.needs & ~kOfOneThread});
  if (own.meets(kSettleBegins)) {
    forbid(peer_of(end), {.happens = of(StepKind::kAccept, StepKind::kExecute)});
  }
}

// Its result must stay what it is, even if that is false and the guard fails.
void Watches::freeze_test(const Node& node) {
  const EndId end = node.subject;
  const Guards tested = kInstructions[node.code].tests;
  if ((now_.conditions(end) & tested) != 0) {
    return forbid(end, {.disables = tested});
  }
  forbid(end, {.happens = tested | ((kErrorEnables & tested) != 0 ? kError : 0), .enables = tested});
  if (node.code == Code::kDrained && now_.in_error(end)) {
    forbid(end, {.happens = of(StepKind::kAccept, StepKind::kExecute, StepKind::kPlace, StepKind::kVanish)});
    forbid(peer_of(end), {.happens = kError | kDeath});
  }
}

void Watches::freeze_accept(EndId end, const Actor& actor) {
  const DirectionView& view = now_.directions[end];
  if (view.error && actor.moves == 1 && !now_.in_error(peer_of(end))) {
    return report({victim_, false, ~Actors{0}});  // They can vanish, and may yet be accepted.
  }
  const QueueEntry& packet = view.items[view.placing];
  if (packet.item >= Item::kAtomic && !now_.plan.directions[end].defers_atomics) {
    freeze_atomic(end, packet);
  }
  forbid(peer_of(end), kSettleBegins);
  const Guards notice = now_.program.queue_pair_of(end).early_notice ? 0 : of(Condition::kNotice);
  hide_from_tests(end, (enabled_by(StepKind::kAccept) | enabled_by(StepKind::kVanish)) & ~notice);
  if (!view.error) {
    key_needs(end, kError);
    key_needs(peer_of(end), kError);
  }
}

void Watches::freeze_atomic(EndId end, const QueueEntry& atomic) {
  watch_read(atomic.remote);
  for (EndId other = 0; other < now_.program.ends(); ++other) {
    if (same_adapter(now_.program, peer_of(other), peer_of(end))) {
      forbid(other, {.happens = of(StepKind::kExecute)});
    }
  }
}

void Watches::freeze_place(EndId end, const QueueEntry& item) {
  if (item.item != Item::kNotice) {
    watch_write(item.remote, item.value);
  }
  hide_from_tests(end,
                  enabled_by(StepKind::kPlace) & ~(item.item == Item::kNotice ? 0 : of(Condition::kNotice)));
  key_needs(peer_of(end), kDeath);
  key_needs(end, now_.plan.directions[end].defers_atomics ? of(StepKind::kExecute) : 0);
}

// An error cuts off steps of both directions, and decides what kind of time-out the peer has.
void Watches::freeze_error(EndId end) {
  if (!now_.in_error(end)) {
    constexpr Guards kCutOff = at_responder(kErrorDisables);
    forbid(end, {.happens = kError | (kErrorDisables & ~kCutOff), .depends = kErrorEnables});
    forbid(peer_of(end), {.happens = kError | kCutOff});
  }
}

// What a time-out costs depends on whether its path has failed. Link failures alone cost the same in any
// order.
void Watches::freeze_time_out(EndId end) {
  const Program& program = now_.program;
  freeze_error(end);
  forbid(end, {.happens = kDeath});
  for (EndId other = 0; program.loss != 0 && program.link_failures != 0 && other < program.ends(); ++other) {
    if (program.queue_pair_of(other).path == program.queue_pair_of(end).path) {
      forbid(other, {.happens = kError});
    }
  }
}

void Watches::freeze_deaths() {
  for (EndId end = 0; end < now_.program.ends(); ++end) {
    if (now_.adapter_can_die(end)) {
      freeze_error(end);
      forbid(peer_of(end), {.happens = of(StepKind::kPlace), .depends = of(Condition::kIsDrained)});
    }
  }
}

}  // namespace ringcheck::compiler
