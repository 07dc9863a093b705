#include "merge/credits.h"

#include "merge/counters.h"
#include "merge/plan.h"

namespace ringcheck {
namespace {

// A thread that has begun a guard cannot stand back, and a credit could make it pass where it would fail.
bool begins_its_guard(const Thread& thread, Pc pc) {
  return std::ranges::none_of(thread.code, [&](const Instruction& at) {
    return at.in_guard && is_step(at.code) && std::ranges::count(next_steps(thread, at.next, true), pc) != 0;
  });
}

// A blanked variable can give a valuation that the flow lacks, and any such one may tell.
std::vector<Lookup> places_that_lead_to(const Plan& plan, uint32_t id, const std::set<Pc>& loads) {
  const Thread& thread = plan.program.threads[id];
  std::vector<ExprId> picks;
  picks.reserve(thread.code.size());
  for (const Instruction& at : thread.code) picks.push_back(is_on_end(at.code) ? at.pick.index : kNone);
  const ThreadFlow flow(plan.program, plan.liveness, id, {&picks, 1}, {}, &plan.can_fail);
  std::vector<bool> leads(flow.points().size());
  std::vector<uint32_t> work;
  const auto reach = [&](uint32_t point) {
    if (!leads[point]) work.push_back(point);
    leads[point] = true;
  };
  for (uint32_t point = 0; point < leads.size(); ++point) {
    if (loads.contains(flow.points()[point].pc)) reach(point);
  }
  while (!work.empty()) {
    const uint32_t point = work.back();
    work.pop_back();
    std::ranges::for_each(flow.before(point), reach);
  }
  std::vector<Lookup> lookups;
  for (Pc pc = 0; pc < thread.code.size(); ++pc) {
    const size_t valuations = can_rest_at(thread.code[pc].code) ? flow.valuations(pc) : 0;
    lookups.push_back({flow.digits(pc), std::vector<uint16_t>(valuations, 1)});
  }
  for (uint32_t point = 0; point < leads.size(); ++point) {
    const auto [pc, valuation] = flow.points()[point];
    if (!lookups[pc].entries.empty()) lookups[pc].entries[valuation] = leads[point] ? 1 : 0;
  }
  return lookups;
}

}  // namespace

Credits::Credits(const Plan& plan) : arrays(plan.program.arrays.size()), tellers(arrays.size()) {
  const Program& program = plan.program;
  std::map<std::pair<uint32_t, uint32_t>, std::set<Pc>> telling;  // By array and thread.
  for (uint32_t id = 0; id < program.threads.size(); ++id) {
    const Thread& thread = program.threads[id];
    for (Pc pc = 0; pc < thread.code.size(); ++pc) {
      const uint32_t array = thread.code[pc].word.array;
      if (array == kNone) continue;
      if (waits_for_counter(program, plan.usage, plan.liveness, id, pc) && begins_its_guard(thread, pc)) {
        arrays[array] = true;
      } else {
        telling[{array, id}].insert(pc);
      }
    }
  }
  for (uint32_t array = 0; array < arrays.size(); ++array) {
    arrays[array] = arrays[array] && has_only_counters(program, plan.usage, array);
  }
  for (EndId end = 0; end < program.ends(); ++end) {
    const auto gives_credit = [&](const Post* post) {
      return has_target(post->verb) && arrays[post->remote.array];
    };
    if (std::ranges::any_of(plan.usage.ends[end].posts, gives_credit) && is_sure_to_place(plan, end) &&
        !plan.directions[end].mixes_connections) {
      ends.push_back(end);
    }
  }
  for (const auto& [key, loads] : telling) {
    const auto [array, thread] = key;
    if (arrays[array] && !ends.empty())
      tellers[array].push_back({thread, places_that_lead_to(plan, thread, loads)});
  }
}

}  // namespace ringcheck
