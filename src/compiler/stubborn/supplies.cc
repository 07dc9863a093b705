#include "compiler/stubborn/supplies.h"

#include <algorithm>

namespace ringcheck::compiler {
namespace {

bool receives_alone(const Plan& plan, EndId end) {
  return plan.program.host_of(end) != plan.program.host_of(peer_of(end)) &&
         plan.usage.ends[end].threads(&EndUse::disables, of(Condition::kNotice)).size() == 1;
}

}  // namespace

Supplies::Supplies(const Plan& plan)
    : program_(plan.program),
      totals_(size_t{program_.ends()} * kKinds),
      peaks_(totals_.size() * program_.threads.size()),
      lanes_(peaks_.size(), kLanes) {
  for (uint32_t thread = 0; thread < program_.threads.size(); ++thread) {
    uint8_t used = 0;
    const auto count = [&](bool counts, EndId end, Kind kind) {
      if (uint8_t& lane = lanes_[slot(thread, id_of(end, kind))]; counts && lane == kLanes && used < kLanes) {
        lane = used++;
      }
    };
    for (const Instruction& at : program_.threads[thread].code) {
      const bool posts = at.code == Code::kPost;
      for (size_t index = 0; is_on_end(at.code) && index < at.pick.ids.size(); ++index) {
        const EndId end = at.pick.ids[index];
        count(at.code == Code::kPoll || (posts && program_.exprs[at.post.signaled].range.high != 0), end,
              kCompletions);
        count(at.code == Code::kRecv, peer_of(end), kNotices);
        count(at.code == Code::kRecv && receives_alone(plan, end), peer_of(end), kReceived);
        count(posts && at.post.notice != kNone, end, kNotices);
        count(posts && at.post.verb == Verb::kFetchAdd, end, kAdditions);
      }
    }
  }
}

void Supplies::forget(uint32_t thread, EndId end, Balances& balances) const {
  const bool takes_own_notices = program_.host_of(end) == program_.host_of(peer_of(end));
  for (const Kind kind : {kCompletions, kNotices, kAdditions}) {
    const uint8_t lane = lanes_[slot(thread, id_of(end, kind))];
    if (lane != kLanes && !(kind == kNotices && takes_own_notices)) {
      balances[lane] = -kMost;
    }
  }
}

}  // namespace ringcheck::compiler
