// Regions and their keys. An item or a read's word carries its region and key until it is served.
#include "compiler/code/native_rule.h"
#include "language/failures.h"

namespace ringcheck::compiler {

// The turns are those of language/failures.h, and each function here has its twin in the reference checker.
static Value precedes(Value turn, Value other) { return other == 0 || turn < other; }

static void add_wrong_orphan(const Codegen& codegen, const DirectionLayout& direction, Value turn) {
  Emitter& code = codegen.code;
  const Column& turns = direction.orphan_turns;
  const int64_t wrong = std::ssize(codegen.program.regions);
  code.when(turn != 0 && precedes(turn, turns.get(code, wrong)), [&] {
    code.for_range(0, wrong, [&](Value region) {
      turns.set(code, region, select(turns.get(code, region) >= turn, 0, turns.get(code, region)));
    });
    turns.set(code, wrong, turn);
    direction.orphans.set(code, kWrongOrphan);
  });
}

void change_key(const Codegen& codegen, uint32_t region) {
  const Column& key = codegen.layout.keys[region];
  key.set(codegen.code, (key.get(codegen.code) + 1) % Region::kKeys);
  for (const DirectionLayout& direction : codegen.layout.directions) {
    if (direction.orphans.total_bits() == 0) continue;
    add_wrong_orphan(codegen, direction, direction.orphan_turns.get(codegen.code, region));
  }
}

void DirectionCode::forget_orphans() const {
  if (state_.orphans.total_bits() == 0) return;
  state_.orphans.set(code_, kNoOrphans);
  state_.orphan_turns.truncate(code_, 0);
}

Value DirectionCode::turn_of_wrong_orphan() const {
  return state_.orphan_turns.get(code_, std::ssize(codegen_.program.regions));
}

void DirectionCode::add_orphan(const Queue& queue, Value index, Value turn) const {
  const Column& turns = state_.orphan_turns;
  const Value region = queue.get(code_, index, Part::kRegion);
  const auto add_right_one = [&] {
    code_.when(precedes(turn, turn_of_wrong_orphan()) && precedes(turn, turns.get(code_, region - 1)),
               [&] { turns.set(code_, region - 1, turn); });
    code_.when(orphans() == kNoOrphans, [&] { state_.orphans.set(code_, kRightOrphans); });
  };
  code_.when(region != 0, [&] {
    code_.when(has_wrong_key(queue, index), [&] { add_wrong_orphan(codegen_, state_, turn); }, add_right_one);
  });
}

void DirectionCode::advance_orphans(Value atomic) const {
  code_.when(state_.orphans.total_bits() != 0 && orphans() && atomic >= abandoned(), [&] {
    code_.for_range(0, std::ssize(codegen_.program.regions) + 1, [&](Value region) {
      const Value turn = state_.orphan_turns.get(code_, region);
      state_.orphan_turns.set(code_, region, turn - (atomic - abandoned() + 1 < turn));
    });
  });
}

Value DirectionCode::has_read_to_resend() const {
  const Cell found = code_.cell(0);
  code_.for_range(0, state_.accepted.get(code_), [&](Value index) {
    const Value region = due(index, Part::kRegion);
    code_.when(due_is(index, Due::kSample) && region != 0,
               [&] { found.set(found.get() || !state_.orphan_turns.get(code_, region - 1)); });
  });
  return found.get() && orphans() != kWrongOrphan && !reaches_no_responder() && !peer_is_rejoining();
}

void DirectionCode::leave_orphans() const {
  if (state_.orphans.total_bits() == 0) return;
  const Cell ahead =
      code_.cell(abandoned());  // Of `unexecuted`, up to the last that an earlier request waits for.
  code_.for_range(
      0, select(responder_error() || peer_is_rejoining(), 0, state_.accepted.get(code_)), [&](Value index) {
        code_.when(due_is(index, Due::kSample),
                   [&] { add_orphan(state_.requests, index, ahead.get() - abandoned() + 1); });
        const Cell seeks = code_.cell(due_is(index, Due::kExecute) || due_is(index, Due::kExecuteOnly));
        code_.repeat_while([&] { return seeks.get() && ahead.get() < unexecuted(); },
                           [&] {
                             seeks.set(state_.unexecuted.get(code_, ahead.get(), Part::kStale));
                             ahead.set(ahead.get() + 1);
                           });
      });
}

void DirectionCode::add_grant(const Post& post, const PostOperands& operands, Queue::Entry& entry) {
  if (post.region != kNone) {
    entry.emplace_back(Part::kRegion, post.region + 1);
  }
  if (post.key != kNone) {
    entry.emplace_back(Part::kKey, operands.key);
  }
}

void DirectionCode::clear_grant(const Queue& queue, Value index) const {
  queue.set(code_, index, Part::kRegion, 0);
  queue.set(code_, index, Part::kKey, queue.low(Part::kKey));
}

Value DirectionCode::has_wrong_key(const Queue& queue, Value index) const {
  Value wrong = 0;
  for (int64_t region = 0; region < queue.range(Part::kRegion).high; ++region) {
    wrong = wrong || (queue.get(code_, index, Part::kRegion) == region + 1 &&
                      queue.get(code_, index, Part::kKey) != codegen_.layout.keys[region].get(code_));
  }
  return wrong;
}

Value DirectionCode::item_has_wrong_key(const Queue& queue, Value index) const {
  const Value wrong = has_wrong_key(queue, index);
  return wrong.is(0) ? 0
                     : wrong && !state_.item_kinds.is(queue.get(code_, index, Part::kKind), Item::kNotice);
}

void DirectionCode::deny(Value choice) const {
  const Cell found = code_.cell(0);
  const auto in_stale_packets = [&] {
    code_.leave_if(choice > 1 || reaches_no_responder() || atomics_to_run(), kNoMoreChoices);
    code_.for_range(0, stale(), [&](Value index) {
      found.set(found.get() ||
                (first_stale_accepted(index) == index && item_has_wrong_key(state_.stale, index)));
    });
  };
  // The responder serves all that it has accepted before it denies what comes next.
  const auto in_next_to_serve = [&] {
    code_.leave_if(is_refused(), kNotEnabled);
    code_.for_range(0, state_.accepted.get(code_), [&](Value index) {
      code_.when(!found.get() && !due_is(index, Due::kNothing) && !due_is(index, Due::kReply) &&
                     !due_is(index, Due::kResult),
                 [&] {
                   code_.leave_if(!has_wrong_key(state_.requests, index), kNotEnabled);
                   found.set(1);
                 });
    });
    code_.when(first_untransmitted() > placing() && !atomics_to_run(),
               [&] { found.set(found.get() || item_has_wrong_key(state_.items, placing())); });
    state_.denied.set(code_, !error());
  };
  code_.when(choice, in_stale_packets, in_next_to_serve);
  code_.leave_if(!found.get(), kNotEnabled);
}

Value DirectionCode::denial_is_next() const {
  const Cell unserved = code_.cell(state_.accepted.get(code_) == 0);
  const Cell oldest = code_.cell(1);
  code_.for_range(0, state_.accepted.get(code_), [&](Value index) {
    unserved.set(unserved.get() || (oldest.get() && due_is(index, Due::kSample)));
    oldest.set(oldest.get() && !due(index, Part::kLast));
  });
  return unserved.get();
}

// Each word and atomic that is accepted for the region, but not yet visible.
void DirectionCode::for_each_word_in(uint32_t region,
                                     const std::function<void(const Queue&, Value)>& body) const {
  for (const uint32_t array : state_.targets.arrays()) {
    const Array& target = codegen_.program.arrays[array];
    const auto visit_if_inside = [&](const Queue& queue, Value index) {
      code_.when(!state_.item_kinds.is(queue.get(code_, index, Part::kKind), Item::kNotice) &&
                     below(queue.get(code_, index, Part::kAddress) - state_.targets.base(array), target.size),
                 [&] { body(queue, index); });
    };
    if (target.region == region) {
      code_.for_range(0, placing(), [&](Value index) { visit_if_inside(state_.items, index); });
      code_.for_range(0, unexecuted(), [&](Value index) { visit_if_inside(state_.unexecuted, index); });
    }
  }
}

void DirectionCode::await_words(uint32_t region, int64_t revoke_bit) const {
  for_each_word_in(region, [&](const Queue& queue, Value index) {
    queue.set(code_, index, Part::kAwaited, queue.get(code_, index, Part::kAwaited) | revoke_bit);
  });
}

Value DirectionCode::has_awaited_words(uint32_t region, int64_t revoke_bit) const {
  const Cell found = code_.cell(0);
  for_each_word_in(region, [&](const Queue& queue, Value index) {
    found.set(found.get() || (queue.get(code_, index, Part::kAwaited) & revoke_bit) != 0);
  });
  return found.get();
}

// The rules.

namespace {

Value may_deny(const Writing& at) {
  const DirectionCode& direction = at.direction();
  return at.action.choice == 0 ? direction.has_requests() || direction.has_packets() : direction.stale();
}

void fire_deny(const Writing& at, Value choice) {
  at.direction().deny(choice);
  at.code.leave(fail_end(at.directions, peer_of(at.actor), kFlushed));
}

Value may_deny_orphan(const Writing& at) {
  const DirectionCode& direction = at.direction();
  return direction.turn_of_wrong_orphan() == 1 && !direction.reaches_no_responder();
}

Value may_resend_read(const Writing& at) {
  const DirectionCode& direction = at.direction();
  return at.action.choice != 0 ? direction.can_time_out(ActionKind::kTimeOutByLinkFailure)
                               : direction.can_time_out(ActionKind::kTimeOutByLoss) ||
                                     direction.can_time_out(ActionKind::kTimeOutOnFailedPath);
}

void fire_resend_read(const Writing& at, Value choice) {
  const DirectionCode& direction = at.direction();
  const bool by_loss = at.action.choice == 0;
  at.code.leave_if(choice > 1 || !direction.has_read_to_resend(), by_loss ? kNotEnabled : kNoMoreChoices);
  const ActionKind timer = by_loss ? ActionKind::kTimeOutByLoss : ActionKind::kTimeOutByLinkFailure;
  at.code.when(direction.can_time_out(timer), [&] { direction.pay_for_time_out(timer); });
  direction.leave_orphans();
}

void fire_get_denial(const Writing& at, Value /*choice*/) {
  at.code.leave_if(!at.direction().denial_is_next(), kNotEnabled);
  at.code.leave(fail_end(at.directions, at.actor, kAccess));
}

constexpr auto kRegionTable = std::to_array<NativeRule>({
    {.kind = ActionKind::kDeny,
     .exists =
         [](const Site& at) {
           return only_if(at.plan.usage.ends[at.actor].posts_keys(), at.state().stale.capacity() != 0);
         },
     .may_be_enabled = may_deny,
     .fire = fire_deny,
     .is_pulled = true},
    {.kind = ActionKind::kDenyOrphan,
     .exists = [](const Site& at) { return only_if(at.state().orphans.total_bits() != 0); },
     .may_be_enabled = may_deny_orphan,
     .fire = [](const Writing& at,
                Value) { at.code.leave(fail_end(at.directions, peer_of(at.actor), kFlushed)); },
     .is_pulled = true},
    {.kind = ActionKind::kResendRead,
     .exists =
         [](const Site& at) {
           return only_if(resends_reads(at.program, at.actor), at.program.link_failures > 0);
         },
     .may_be_enabled = may_resend_read,
     .fire = fire_resend_read,
     .is_pulled = true},
    {.kind = ActionKind::kGetDenial,
     .exists = [](const Site& at) { return only_if(at.plan.usage.ends[at.actor].posts_keys()); },
     .may_be_enabled = [](const Writing& at) { return at.direction().denied(); },
     .fire = fire_get_denial,
     .is_pulled = true},
});

}  // namespace

constinit const std::span<const NativeRule> kRegionRules = kRegionTable;

}  // namespace ringcheck::compiler
