// Posted receives. Without a pool they take no state: each notice that is accepted and not yet received has
// one.
#include "compiler/code/native_rule.h"

namespace ringcheck::compiler {

Value DirectionCode::pool_is_empty() const {
  return plan_.pool == kNone ? 0 : codegen_.layout.receives[plan_.pool].get(code_) == 0;
}

Value DirectionCode::notices_fill_their_places() const {
  return state_.notices.size(code_) + count_placing(Item::kNotice) >= state_.notices.capacity();
}

void DirectionCode::flush_receives() const {
  const uint32_t pool = codegen_.program.pool_of(peer_of(end_));
  if (pool != kNone && codegen_.program.pools[pool].is_private()) {
    codegen_.layout.receives[pool].set(code_, 0);
  }
}

// Of the oldest request, in a state that has a packet.
Value DirectionCode::finds_no_receive() const {
  const Value at = placing();
  const Value notice = item_is(at, Item::kNotice) ||
                       (item_is(at, Item::kWord) && item_is(at + !item(at, Part::kLast), Item::kImmediate));
  return notice && has_requests() && state_.accepted.get(code_) == 0 && !is_refused() &&
         (plan_.pool == kNone ? notices_fill_their_places() : pool_is_empty());
}

void DirectionCode::note_empty_pool() const {
  code_.reach_if(pool_is_empty(), codegen_.program.points.full(end_ / 2, Points::kEmptyPool));
}

void post_receive(const Codegen& codegen, uint32_t pool) {
  const SharedQueue& declared = codegen.program.pools[pool];
  const Column& posted = codegen.layout.receives[pool];
  codegen.code.leave_if(posted.get(codegen.code) == declared.size, status_of(ViolationKind::kOverflow));
  posted.add(codegen.code, declared.is_private()
                               ? !codegen.layout.directions[declared.ends[0]].error.get(codegen.code)
                               : 1);
}

// The rules.

namespace {

void fire_no_receive(const Writing& at, Value /*choice*/) {
  at.code.leave_if(!at.direction().finds_no_receive(), kNotEnabled);
  at.direction().note_empty_pool();
  at.direction().drop_packets();
  at.code.leave(fail_end(at.directions, at.actor, kRnrExceeded));
}

constexpr auto kReceiveTable = std::to_array<NativeRule>({
    {.kind = ActionKind::kNoReceive,
     .exists = [](const Site& at) { return only_if(at.planned().can_be_refused); },
     .may_be_enabled = [](const Writing& at) { return at.direction().has_packets(); },
     .fire = fire_no_receive,
     .is_pulled = true},
});

}  // namespace

constinit const std::span<const NativeRule> kReceiveRules = kReceiveTable;

}  // namespace ringcheck::compiler
