#include <algorithm>

#include "compiler/forget/forget.h"

namespace ringcheck::compiler {
// The tables of all positions lie end to end.
Value look_up(const Codegen& codegen, uint32_t thread, std::span<const Lookup> by_pc) {
  Emitter& code = codegen.code;
  const ThreadLayout& state = codegen.layout.threads[thread];
  if (state.rests.empty()) {
    return 0;
  }
  std::vector<uint64_t> starts;
  std::map<uint32_t, std::vector<uint64_t>> weights;  // By column and position.
  std::vector<uint64_t> entries;
  for (const Pc pc : state.rests) {
    for (const Digit& digit : by_pc[pc].digits) {
      weights.try_emplace(state.scalar_of[digit.variable], state.rests.size()).first->second[starts.size()] =
          digit.weight;
    }
    starts.push_back(entries.size());
    entries.insert(entries.end(), by_pc[pc].entries.begin(), by_pc[pc].entries.end());
  }
  const Value position = state.position.get(code);
  Value index = code.table(starts, position);
  for (const auto& [column, by_position] : weights) {
    index = index + code.table(by_position, position) * state.scalars[column].get(code);
  }
  return code.table(entries, index);
}

ProspectCode::ProspectCode(const Codegen& codegen) : codegen_(codegen) {
  for (uint32_t thread = 0; thread < codegen.program.threads.size(); ++thread) {
    indices_.push_back(look_up(codegen, thread, codegen.plan.dead().threads[thread].lookups));
  }
}

Value ProspectCode::of(uint32_t thread, const std::function<uint64_t(const Prospect&)>& part) const {
  std::vector<uint64_t> entries;
  std::ranges::transform(codegen_.plan.dead().threads[thread].all, std::back_inserter(entries), part);
  return codegen_.code.table(entries, indices_[thread]);
}

Value ProspectCode::may_read(uint32_t address) const {
  Value found = 0;
  for (uint32_t thread = 0; thread < indices_.size(); ++thread) {
    found = found || of(thread, [&](const Prospect& prospect) { return prospect.words.count(address); });
  }
  return found;
}

Value ProspectCode::may_use(EndId end, Use use) const {
  Value found = 0;
  for (uint32_t thread = 0; thread < indices_.size(); ++thread) {
    found = found || of(thread, [&](const Prospect& prospect) { return prospect.uses.count({end, use}); });
  }
  return found;
}

}  // namespace ringcheck::compiler
