#include "compiler/marks/mark_table.h"

#include "compiler/pull/following.h"
#include "merge/buffered_posts.h"
#include "merge/eager.h"

namespace ringcheck::compiler {
namespace {

std::vector<bool> markable_arrays(const Plan& plan) {
  const Program& program = plan.program;
  std::vector<bool> arrays = plan.readers.shows_writes;
  for (uint32_t id = 0; id < arrays.size(); ++id) {
    const Array& array = program.arrays[id];
    arrays[id] = arrays[id] && array.first + array.size <= Mark::kWords &&
                 static_cast<uint64_t>(array.type.high) - array.type.low < Mark::kValues;
  }
  return arrays;
}

uint32_t most_outputs(const Readers& readers, const Instruction& at) {
  uint32_t most = 0;
  for (const EndId end : at.pick.ids) {
    const uint32_t words = readers.tells_by_words[end] && has_target(at.post.verb) ? at.post.words : 0;
    most = std::max(most, words + (readers.tells_by_notices[end] && at.post.notice != kNone ? 1 : 0));
  }
  return most;
}

// But for the word that it writes.
bool commits_only_enable(const Plan& plan, uint32_t id) {
  return plan.program.threads[id].buffered_calls.empty() && buffered_posts_only_enable(plan, id);
}

bool loads_from(const Thread& thread, uint32_t array) {
  return std::ranges::any_of(
      thread.code, [&](const Instruction& at) { return reads_word(at.code) && at.word.array == array; });
}

}  // namespace

Trust Trust::none(const NativeModel& model) {
  const std::vector<uint8_t> arrays(model.program.arrays.size());
  return {std::vector(model.plan.readers.threads.size(), arrays), arrays,
          std::vector<uint8_t>(arrays.size(), model.plan.readers.threads.size() > 1)};
}

Trust Trust::all(const NativeModel& model) {
  Trust trust = none(model);
  const std::vector<bool> markable = markable_arrays(model.plan);
  for (uint32_t array = 0; array < markable.size() && !trust.loads.empty(); ++array) {
    for (std::vector<uint8_t>& loads : trust.loads) {
      loads[array] = markable[array] && model.plan.readers.keeps_values[array];
    }
    trust.early[array] =
        markable[array] && model.pulls.is_only_loaded[array] != 0 && model.pulls.is_watched[array] == 0;
  }
  return trust;
}

Trust Trust::within(const NativeModel& model) const {
  Trust sound = all(model);
  if (loads.size() != sound.loads.size() || early.size() != sound.early.size()) return none(model);
  for (uint32_t array = 0; array < early.size(); ++array) {
    for (uint32_t reader = 0; reader < loads.size(); ++reader)
      sound.loads[reader][array] = sound.loads[reader][array] && loads[reader].at(array);
    sound.early[array] = sound.early[array] && early[array];
    sound.by_word[array] = sound.by_word[array] || by_word.at(array);
  }
  return sound;
}

MarkTable::MarkTable(const NativeModel& native, Trust trusted)
    : model(native),
      trust(std::move(trusted)),
      bit_of_end(model.program.ends()),
      contested(model.program.arrays.size()),

      threads(model.program.threads.size()) {
  for (uint32_t reader = 0; reader < trust.loads.size(); ++reader) {
    threads[model.plan.readers.threads[reader]].reader = reader;
  }
  find_sources();
  for (uint32_t array = 0; array < contested.size(); ++array) {
    is_marked.push_back(
        contested[array] != 0 ||
        std::ranges::any_of(trust.loads, [&](const auto& loads) -> bool { return loads[array]; }));
  }
  std::ranges::copy_if(model.pulls.used_ends, std::back_inserter(writing_ends), [&](EndId end) {
    return std::ranges::any_of(model.layout.directions[end].targets.arrays(),
                               [&](uint32_t array) -> bool { return is_marked[array]; });
  });
  for (uint32_t id = 0; id < threads.size(); ++id) describe(id);
}

void MarkTable::find_sources() {
  const Program& program = model.program;
  const Plan& plan = model.plan;
  for (const EndId end : model.pulls.used_ends) {
    const PullTable::OfDirection& facts = model.pulls.directions[end];
    if (plan.readers.places_early[end] && !facts.targets.empty()) {
      sources.push_back(
          {end, kNone, &model.layout.directions[end].items, facts.targets, facts[ActionKind::kPlace]});
    }
  }
  for (const uint32_t id : model.pulls.storers) {
    if (program.cpu == Cpu::kTso && commits_only_enable(plan, id)) {
      const PullTable::OfThread& facts = model.pulls.threads[id];
      sources.push_back({kNone, id, &model.layout.threads[id].stores, facts.stored, facts.commit});
    }
  }
  sources.resize(std::min<size_t>(sources.size(), Marks::kMostSources));
  for (uint32_t array = 0; array < contested.size(); ++array) {
    const ThreadSet& storers = plan.usage.arrays[array].storers;
    const auto targets = [&](EndId end) { return model.layout.directions[end].targets.has(array); };
    bool has_rival = storers.size() + std::ranges::count_if(model.pulls.used_ends, targets) > 1;
    for (uint32_t id = 0; id < threads.size(); ++id) {
      has_rival =
          has_rival || (plan.readers.threads != std::vector{id} && loads_from(program.threads[id], array));
    }
    for (size_t index = 0; trust.early[array] && index < sources.size(); ++index) {
      Source& source = sources[index];
      // The next connection is a rival too.
      if (source.end != kNone
              ? targets(source.end) && (has_rival || plan.directions[source.end].mixes_connections)
              : has_rival && storers.contains(source.thread)) {
        source.bit = uint64_t{1} << index;
        (source.end != kNone ? bit_of_end[source.end] : threads[source.thread].bit) = source.bit;
        contested[array] |= source.bit;
      }
    }
  }
}

MarkTable::Commuting MarkTable::commuting(uint32_t id, Pc pc) const {
  using enum Commuting;
  const Plan& plan = model.plan;
  const Instruction& at = model.program.threads[id].code[pc];
  if (!is_step(at.code) || plan.eager[id][pc]) return kNever;
  if (at.code == Code::kLoad) {
    const uint32_t reader = threads[id].reader;
    if (!plan.usage.arrays[at.word.array].changes_under(id)) return kAlways;
    return reader != kNone && trust.loads[reader][at.word.array] ? kIfMarked : kNever;
  }
  // These end marks only if a run can leave them out.
  if ((at.code == Code::kRecv || at.code == Code::kHasNotice) &&
      std::ranges::any_of(at.pick.ids,
                          [&](EndId end) -> bool { return plan.readers.tells_by_notices[peer_of(end)]; })) {
    return kNever;
  }
  if (at.code == Code::kHasNotice || at.code == Code::kFailed) {
    const bool stays = when_it_follows(plan, id, pc) == Follows::kIfSettled;
    return stays && !model.pulls.threads[id].steps[pc].can_wait ? kIfTrue : kNever;
  }
  return is_unseen(model.program, plan.usage, plan.can_fail, id, at) ? kIfEnabled : kNever;
}

// A `reset` is always explicit, and never follows at once.
uint64_t MarkTable::sources_parted_by(const Instruction& at) const {
  uint64_t parted = 0;
  for (const EndId end : at.code == Code::kReset ? std::span(at.pick.ids) : std::span<const EndId>()) {
    for (const EndId source :
         {peer_of(end), model.program.queue_pair_of(end).is_loopback() ? end : peer_of(end)})
      parted |= model.plan.directions[source].mixes_connections ? bit_of_end[source] : 0;
  }
  return parted;
}

void MarkTable::describe(uint32_t id) {
  const Thread& thread = model.program.threads[id];
  const ThreadLayout& layout = model.layout.threads[id];
  OfThread& facts = threads[id];
  for (Pc pc = 0; pc < thread.code.size(); ++pc) facts.steps.push_back(commuting(id, pc));
  facts.actions.resize(layout.rests.size());
  facts.may_commute.resize(layout.rests.size());
  facts.may_race.resize(layout.rests.size());
  facts.remembered.resize(layout.rests.size());
  const bool may_go = model.plan.reductions.applies(Reduction::kMarks, id) && thread.dates.empty();
  for (const Action& action : model.table.actions) {
    if (action.kind != ActionKind::kThread || action.actor != id) continue;
    const int64_t position = layout.position_of(action.pc);
    ++facts.actions[position];
    facts.may_commute[position] = may_go && (thread.code[action.pc].code == Code::kChoose ||
                                             facts.steps[action.pc] != Commuting::kNever);
    for (const Pc pc : first_steps(thread, action.pc, arm_of(action.choice))) {
      const Instruction& at = thread.code[pc];
      if (at.word.array != kNone &&
          (writes_memory(model.program, at.code) ? is_marked[at.word.array]
                                                 : reads_word(at.code) && contested[at.word.array] != 0)) {
        facts.may_race[position] = model.plan.readers.threads != std::vector{id};
      }
    }
  }
  std::ranges::transform(layout.rests, std::back_inserter(facts.parts_from),
                         [&](Pc pc) { return sources_parted_by(thread.code[pc]); });
  for (const auto& [array, use] : model.plan.stale.of(id)) {
    for (const Pc pc : layout.rests) {
      if (use.remembers[pc] && contested[array] != 0 && model.plan.readers.threads != std::vector{id}) {
        facts.remembered[layout.position_of(pc)].push_back(array);
      }
    }
  }
  std::ranges::copy_if(model.pulls.used_ends, std::back_inserter(facts.channels), [&](EndId end) {
    return model.plan.readers.tells_by_words[end] && model.plan.usage.ends[end].posters().contains(id);
  });
  for (const Pc pc : model.plan.buffered_posts[id]) {
    facts.buffered_outputs.push_back(most_outputs(model.plan.readers, thread.code[pc]));
  }
  std::vector<uint64_t> mask(model.state_words());
  layout.position.mark(mask, 0, 0);
  for (const Column& scalar : layout.scalars) scalar.mark(mask, 0, 0);
  for (const auto& [variable, column] : layout.arrays)
    column.mark(mask, 0, thread.variables[variable].size - 1);
  for (uint32_t word = 0; word < mask.size(); ++word) {
    if (mask[word] != 0) facts.locals.emplace_back(word, mask[word]);
  }
}

bool MarkTable::has_moved(uint32_t thread, const uint64_t* state, const uint64_t* next) const {
  return std::ranges::any_of(threads[thread].locals, [&](const auto& local) {
    return ((state[local.first] ^ next[local.first]) & local.second) != 0;
  });
}

bool MarkTable::has_error(EndId end, const uint64_t* state) const {
  return model.layout.directions[end].error.read(state) != 0 ||
         model.layout.directions[peer_of(end)].error.read(state) != 0;
}

uint32_t MarkTable::flushes(EndId end, const uint64_t* state) const {
  const DirectionLayout& direction = model.layout.directions[end];
  uint32_t count = 0;
  for (uint32_t at = direction.due_kinds.has(Due::kFlush) ? direction.requests.read_size(state) : 0;
       at-- > 0;) {
    count += direction.due_kinds.kind(direction.requests.read(state, at, Part::kKind)) == Due::kFlush ? 1 : 0;
  }
  return count;
}

bool MarkTable::buffers(uint32_t thread, uint32_t word, const uint64_t* state) const {
  const Queue& stores = model.layout.threads[thread].stores;
  for (uint32_t at = stores.read_size(state); at-- > 0;) {
    if (model.pulls.threads[thread].stored[stores.read(state, at, Part::kAddress)] == word) return true;
  }
  return false;
}

}  // namespace ringcheck::compiler
