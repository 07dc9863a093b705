#include <algorithm>
#include <bit>

#include "compiler/forget/forget.h"

namespace ringcheck::compiler {
namespace {

// The tables of a thread's lookups. Those of all its positions lie end to end, and the indices of several
// tables are worked out at once, side by side in one word.
class JointLookup {
 public:
  JointLookup(const Codegen& codegen, uint32_t thread)
      : code_(codegen.code), state_(codegen.layout.threads[thread]), starts_(state_.rests.size()) {}

  // Gives false, and adds nothing, if the word is full.
  bool add(std::span<const Lookup> by_pc) {
    Lane lane{.shift = bits_};
    for (const Pc pc : state_.rests)
      lane.entries.insert(lane.entries.end(), by_pc[pc].entries.begin(), by_pc[pc].entries.end());
    const bool varies = std::ranges::adjacent_find(lane.entries, std::not_equal_to()) != lane.entries.end();
    lane.bits = varies ? std::bit_width(lane.entries.size()) : 0;
    if (bits_ + lane.bits >= 64) return false;
    for (uint64_t position = 0, start = 0; varies && position < starts_.size(); ++position) {
      const Lookup& lookup = by_pc[state_.rests[position]];
      for (const Digit& digit : lookup.digits) {
        weights_.try_emplace(state_.scalar_of[digit.variable], starts_.size()).first->second[position] |=
            uint64_t{digit.weight} << bits_;
      }
      starts_[position] |= std::exchange(start, start + lookup.entries.size()) << bits_;
    }
    bits_ += lane.bits;
    lanes_.push_back(std::move(lane));
    return true;
  }

  // Appends the entry of each lookup that was added since the last call.
  void write(std::vector<Value>& entries) {
    const Value position = state_.position.get(code_);
    Value indices = bits_ == 0 ? 0 : code_.table(starts_, position);
    for (const auto& [column, by_position] : std::exchange(weights_, {}))
      indices = indices + code_.table(by_position, position) * state_.scalars[column].get(code_);
    for (const Lane& lane : std::exchange(lanes_, {})) {
      const Value index = indices >> lane.shift & ((int64_t{1} << lane.bits) - 1);
      entries.push_back(lane.entries.empty() ? 0 : code_.table(lane.entries, index));
    }
    std::ranges::fill(starts_, 0);
    bits_ = 0;
  }

 private:
  struct Lane {
    uint32_t shift = 0;
    uint32_t bits = 0;
    std::vector<uint64_t> entries;
  };

  Emitter& code_;
  const ThreadLayout& state_;
  std::vector<uint64_t> starts_;                       // By position.
  std::map<uint32_t, std::vector<uint64_t>> weights_;  // By column and position.
  std::vector<Lane> lanes_;
  uint32_t bits_ = 0;
};

}  // namespace

ProspectCode::ProspectCode(const Codegen& codegen) : codegen_(codegen) {
  for (uint32_t thread = 0; thread < codegen.program.threads.size(); ++thread) {
    const Prospects& prospects = codegen.plan.dead().threads[thread];
    std::vector<Value>& entries = entries_.emplace_back();
    JointLookup joint(codegen, thread);
    joint.add(prospects.lookups);
    for (const ValueClasses& classes : prospects.classes) {
      while (!joint.add(classes.lookups)) joint.write(entries);
    }
    joint.write(entries);
  }
}

Value ProspectCode::of(uint32_t thread, const std::function<uint64_t(const Prospect&)>& part) const {
  std::vector<uint64_t> entries;
  std::ranges::transform(codegen_.plan.dead().threads[thread].all, std::back_inserter(entries), part);
  return codegen_.code.table(entries, entries_[thread][0]);
}

Value ProspectCode::may_read(uint32_t address) const {
  Value found = 0;
  for (uint32_t thread = 0; thread < entries_.size(); ++thread) {
    found = found || of(thread, [&](const Prospect& prospect) { return prospect.words.count(address); });
  }
  return found;
}

Value ProspectCode::may_use(EndId end, Use use) const {
  Value found = 0;
  for (uint32_t thread = 0; thread < entries_.size(); ++thread) {
    found = found || of(thread, [&](const Prospect& prospect) { return prospect.uses.count({end, use}); });
  }
  return found;
}

}  // namespace ringcheck::compiler
