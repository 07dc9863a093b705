// docs/fabric.md: the rows of "Threads" for loads, stores, fences and CPU atomics.
//
// A store buffer has no bound here, which covers every value of `stores`. A store to a location that nothing
// else uses skips it: only the thread's own loads and posts could tell, and those come behind the store
// anyway.
#include "induction/translation/rule.h"

namespace ringcheck::induction {
namespace {

Formula has_empty_buffer(const Counters& counters, uint32_t thread) {
  const Log& buffer = counters.logs[counters.sites.store_log(thread)];
  return equal(counters.logs.count(buffer.placed), counters.logs.count(buffer.posted));
}

}  // namespace

Alternatives load_rule(const Counters& counters, const Action& action) {
  const Cell cell = counters.survey.layout().cell_of(action.word);
  const LocationUse& use = counters.survey.use_of(cell.location);
  Command command;
  const Term value = counters.memory.load(command, action.thread, cell);
  // The alarm of a load from a ring depends on how far the thread's own stores have come.
  const bool meets_commits =
      !counters.memory.contents(cell.location).word && !use.stores.empty() && use.others_use(action.thread);
  return {{command.set(counters.results.value, value),
           use.others_write(action.thread) || meets_commits ? Mover::kNeither : Mover::kBoth}};
}

Alternatives store_rule(const Counters& counters, const Action& action) {
  const Cell cell = counters.survey.layout().cell_of(action.word);
  const LocationUse& use = counters.survey.use_of(cell.location);
  const uint32_t site = counters.sites.site_of(action);
  Command command;
  if (site == kNone) {
    counters.memory.put(command, cell, action.value, kNone);
    // The earlier a source changes, the more requests may have yet to fetch it.
    return {{command, use.others_use(action.thread) ? Mover::kNeither
                      : !use.sends.empty()          ? Mover::kEarlier
                                                    : Mover::kBoth}};
  }
  const Entries& entry = counters.logs.entries(site);
  if (!entry.slot.constant()) command.set(entry.slot, cell.cursor);
  command.set(entry.values[0], action.value).then(counters.logs.append(site, false));
  counters.memory.note_own(command, action.thread, cell, action.value);
  return {{command, Mover::kEarlier}};
}

// Only the thread itself can fill its buffer again.
Alternatives fence_rule(const Counters& counters, const Action& action) {
  // The program has such a wait before a `post_recv`, but a search with late receives has none.
  const bool is_sure = action.at->code == Code::kFence || counters.program.pools.empty();
  const Formula is_empty = is_sure ? has_empty_buffer(counters, action.thread) : true;
  return {{Command().assume(is_empty), is_empty.is(true) ? Mover::kBoth : Mover::kLater}};
}

Alternatives cpu_atomic_rule(const Counters& counters, const Action& action) {
  const Cell cell = counters.survey.layout().cell_of(action.word);
  Command reads = Command().assume(has_empty_buffer(counters, action.thread));
  const Term old = counters.memory.fetch(reads, cell);
  reads.set(counters.results.value, old);
  const bool swaps = action.at->code == Code::kCpuCompareSwap;
  const Formula matches = !swaps || equal(old, action.last);
  Command writes = Command(reads).assume(matches);
  const Term value = counters.memory.fitted(writes, cell.location, swaps ? action.value : old + action.value,
                                            action.at->where);
  counters.memory.put(writes, cell, value, kNone);
  counters.memory.note_own(writes, action.thread, cell, value);
  return {{writes}, {reads.assume(!matches)}};
}

}  // namespace ringcheck::induction
