#include "compiler/pull/pull_table.h"

#include <fmt/core.h>

#include <algorithm>

#include "compiler/code/native_rule.h"
#include "compiler/pull/following.h"
#include "compiler/pull/loop_heads.h"
#include "compiler/pull/shape_keys.h"
#include "compiler/pull/shapes.h"
#include "language/crashes.h"
#include "language/doorbells.h"
#include "language/traverse.h"

namespace ringcheck::compiler {
namespace {

std::vector<uint32_t> words_of(const Plan& plan, const AddressSpace& space) {
  std::vector<uint32_t> words;
  for (const uint32_t id : space.arrays()) {
    const Array& array = plan.program.arrays[id];
    for (uint32_t index = 0; index < array.size; ++index) {
      words.push_back(plan.usage.arrays[id].read || array.device ? array.first + index : kNone);
    }
  }
  return words;
}

// A read whose result nothing can see touches no word, unless it waits for the drains of device memory.
std::vector<uint32_t> sampled_words(const Plan& plan, EndId end, const AddressSpace& space) {
  std::vector<uint32_t> words = words_of(plan, space);
  for (const uint32_t array : space.arrays()) {
    const auto sees_it = [&](const Post* post) {
      return is_read(post->verb) && post->remote.array == array &&
             !plan.result_is_dead(array, post->local.array);
    };
    if (!plan.program.arrays[array].device && std::ranges::none_of(plan.usage.ends[end].posts, sees_it))
      std::fill_n(words.begin() + space.base(array), plan.program.arrays[array].size, kNone);
  }
  return words;
}

std::vector<uint32_t> arrays_in_roles(const DirectionLayout& state, Access words) {
  std::vector<uint32_t> arrays;
  const auto add = [&](uint8_t roles, const AddressSpace& space) {
    if (((words.reads | words.writes) & roles) != 0)
      std::ranges::copy(space.arrays(), std::back_inserter(arrays));
  };
  add(Access::kTarget | Access::kUpdated, state.targets);
  add(Access::kSource, state.sources);
  add(Access::kSampled, state.sampled);
  add(Access::kResult, state.results);
  return arrays;
}

template <typename Kind>
std::vector<Kind> kinds_by_code(const KindCodes<Kind>& codes) {
  std::vector<Kind> kinds(codes.range().high + 1);
  for (uint32_t number = 0; number <= UINT8_MAX; ++number) {
    if (const auto kind = static_cast<Kind>(number); codes.has(kind)) {
      kinds[codes.code(kind)] = kind;
    }
  }
  return kinds;
}

PullTable::OfThread describe_thread(const Plan& plan, const ThreadLayout& state, uint32_t id) {
  const Thread& thread = plan.program.threads[id];
  PullTable::OfThread facts{.id = id, .stored = words_of(plan, state.stored), .position = state.position};
  const std::vector<bool> heads = find_loop_heads(plan.program, thread, plan.eager[id]);
  for (const Pc pc : state.rests) {
    facts.positions.push_back({&thread.code[pc], plan.eager[id][pc], heads[pc], kNone,
                               heads[pc] ? Follows::kNever : when_it_follows(plan, id, pc)});
  }
  const auto polls = [&](Pc pc) { return thread.code[pc].code == Code::kPoll; };
  for (Pc pc = 0; pc < thread.code.size(); ++pc) {
    const Instruction& at = thread.code[pc];
    const auto old = state.old_values.find(at.word.array);
    facts.steps.push_back({.leads_to_poll = at.code == Code::kHasCompletion && plan.usage.waits[id][pc] &&
                                            std::ranges::all_of(next_steps(thread, at.next, false), polls),
                           .can_wait = can_be_put_off(plan, id, pc),
                           .remembers = old != state.old_values.end() && !old->second.values.empty(),

                           .at = &at});
  }
  return facts;
}

}  // namespace

bool has_plain_packets(const Plan& plan, const DirectionLayout& state, EndId end) {
  return !state.has_long_requests && plan.directions[end].word_places == 0 &&
         !state.item_kinds.has(Item::kUpdate);
}

ChosenReductions with_native_gaps(const Plan& plan, const ActionTable& table) {
  ChosenReductions reductions = plan.reductions;
  for (const Action& action : table.actions) {
    if (is_of_end(action.kind) && !native_rule_of(action.kind).is_pulled) {
      reductions.add(Reduction::kPulledSteps,
                     {fmt::format("it can take the step `{}`", name_of(action.kind)),
                      plan.program.queue_pair_of(action.actor).name, action.actor / 2});
    }
  }
  return reductions;
}

uint8_t PullTable::OfDirection::time_outs_among(std::span<const uint64_t> candidates) const {
  uint8_t kinds = 0;
  for (size_t index = 0; index < kTimeOuts.size(); ++index) {
    kinds |= has_action(candidates, (*this)[kTimeOuts[index]].first) ? 1U << index : 0;
  }
  return kinds;
}

bool PullTable::has_events() const {
  return std::ranges::any_of(used_parts, [&](uint32_t part) { return part != part_of_drains(); });
}

EndId PullTable::adapter_of(const Event& event) const {
  const bool at_requester = event.kind == ActionKind::kFetch || event.kind == ActionKind::kLand ||
                            event.kind == ActionKind::kReturn || event.kind == ActionKind::kDrain;
  return directions[at_requester ? event.actor : peer_of(event.actor)].adapter;
}

uint32_t PullTable::queued_word(EndId adapter, uint32_t entry, const uint64_t* state) const {
  return directions[adapter].queued[layout.devices.at(adapter).queue.read(state, entry, Part::kAddress)];
}

int64_t PullTable::taken_by(uint32_t thread, uint32_t call, const uint64_t* state) const {
  const ThreadLayout& own = layout.threads[thread];
  const auto counts = own.taken.find(call);
  int64_t taken = 0;
  for (uint32_t store = counts == own.taken.end() ? 0 : own.stores.read_size(state); store-- > 0;) {
    taken += counts->second.read(state, store);
  }
  return taken;
}

int64_t PullTable::taken_on(EndId end, Code code, const uint64_t* state) const {
  int64_t taken = 0;
  for (const uint32_t thread : storers) {
    taken += taken_by(thread, program.threads[thread].buffered_call(code, end), state);
  }
  return taken;
}

int64_t PullTable::room(EndId end, const uint64_t* state) const {
  int64_t places = layout.directions[end].places.read(state) + taken_on(end, Code::kPoll, state);
  for (const ThreadLayout& thread : layout.threads) {
    if (const auto kept = thread.buffered.places.find(end); kept != thread.buffered.places.end()) {
      places += kept->second.read(state);
    }
  }
  return program.queue_pair_of(end).depth - places;
}

PullTable::PullTable(const Plan& checked, const Layout& packed, const ActionTable& listed,
                     std::span<const uint8_t> coverage)
    : plan(checked),
      program(checked.program),
      layout(packed),
      table(listed),
      of_threads((table.actions.size() + 63) / 64),
      deaths(of_threads),
      of_fabric(of_threads) {
  queue_pairs.assign(program.queue_pairs.size(), {.actions = of_threads});
  const ChosenReductions reductions = with_native_gaps(plan, table);
  for (uint32_t pair = 0; pair < queue_pairs.size(); ++pair) {
    queue_pairs[pair].never_lazy = !reductions.applies(Reduction::kPulledSteps, pair);
  }
  for (EndId end = 0; end < program.ends(); ++end) {
    const DirectionLayout& state = layout.directions[end];
    directions.push_back({.item_kinds = kinds_by_code(state.item_kinds),
                          .due_kinds = kinds_by_code(state.due_kinds),
                          .targets = words_of(plan, state.targets),
                          .sources = words_of(plan, state.sources),
                          .sampled = sampled_words(plan, end, state.sampled),
                          .results = words_of(plan, state.results),
                          .adapter = first_end_of_adapter(program, end),
                          .shape = shape_bits(layout, end)});
    directions.back().key_words = words_of(pieces_of(directions.back().shape));
    if (const auto device = layout.devices.find(end); device != layout.devices.end()) {
      directions.back().queued = words_of(plan, device->second.words);
    }
    directions.back().stale_in_order = !program.queue_pair_of(end).reuses &&
                                       has_plain_packets(plan, state, end) &&
                                       plan.directions[end].pool == kNone;
    directions.back().likeness = likeness_of_atomics(plan, end);
    directions.back().has_ties = directions.back().likeness == Likeness::kByOperands ||
                                 (program.queue_pair_of(end).is_srd() && state.item_kinds.has(Item::kWord));
    directions.back().doorbell = doorbell_at(program, peer_of(end));
    if (plan.directions[end].used) {
      used_ends.push_back(end);
    }
    for (EndId other = 0; other < program.ends(); ++other) {
      if (plan.usage.ends[other].posts_any(is_atomic) &&
          same_adapter(program, peer_of(other), peer_of(end))) {
        directions.back().rivals.push_back(other);
      }
    }
    queue_pairs[end / 2].has_atomics |= plan.usage.ends[end].posts_any(is_atomic);
  }

  describe_threads();
  sort_actions();
  note_deaths();
  describe_arrays(coverage);
  if (reductions.applies(Reduction::kEarlyCredits) && credits.emplace(plan).ends.empty()) credits.reset();
  gated_commits = GatedCommits(*this);
  std::ranges::copy_if(used_ends, std::back_inserter(used_parts),
                       [&](EndId end) { return !queue_pairs[end / 2].never_lazy; });
  if (!layout.devices.empty()) {
    used_parts.push_back(part_of_drains());
  }
  std::ranges::transform(storers, std::back_inserter(used_parts),
                         [&](uint32_t thread) { return part_of_commits(thread); });
}

void PullTable::describe_threads() {
  for (const ThreadLayout& thread : layout.threads) {
    thread_bits.add(thread.position.bit_field());
    for (const Column& scalar : thread.scalars) thread_bits.add(scalar.bit_field());
  }
  for (uint32_t thread = 0; thread < program.threads.size(); ++thread) {
    threads.push_back(describe_thread(plan, layout.threads[thread], thread));
    buffered.add(layout.threads[thread].stores.size_field());
  }
  for (const OfThread& thread : threads) {
    if (std::ranges::any_of(thread.positions, &OfPosition::eager)) {
      waiters.push_back(&thread);
    }
    if (std::ranges::any_of(thread.positions,
                            [](const OfPosition& rest) { return rest.follows != Follows::kNever; })) {
      followers.push_back(&thread);
    }
    if (layout.threads[thread.id].stores.capacity() != 0) {
      storers.push_back(thread.id);
    }
  }
}

void PullTable::sort_actions() {
  actions.resize(table.actions.size());
  touched_by.resize(table.actions.size());
  for (uint32_t index = 0; index < table.actions.size(); ++index) {
    const Action& action = table.actions[index];
    const auto name = [&](Choices& choices) { (action.choice == 0 ? choices.first : choices.later) = index; };
    const auto add_to = [&](ActionSet& set) { set[index / 64] |= uint64_t{1} << index % 64; };
    const bool fails_adapter =
        action.kind == ActionKind::kKillAdapter || action.kind == ActionKind::kStopAdapter;
    const bool is_of_death =
        fails_adapter || action.kind == ActionKind::kFallSilent || is_of_host(action.kind);
    if (action.kind != ActionKind::kThread && !is_of_death) {
      add_to(of_fabric);
    }
    if (is_time_out(action.kind) || action.kind == ActionKind::kVanish ||
        std::ranges::count(kOptions, action.kind) != 0) {
      directions[action.actor].errors.add({index / 64, index % 64, 1});
    }
    if (is_time_out(action.kind) && !is_fault(action.kind)) {
      ordinary_time_outs.add({index / 64, index % 64, 1});
    }
    if (action.kind == ActionKind::kThread) {
      add_to(of_threads);
      OfThread& thread = threads[action.actor];
      OfPosition& rest = thread.positions[layout.threads[action.actor].position_of(action.pc)];
      rest.action = std::min(rest.action, index);
      actions[index] = {{index, action.choice}, action.more_choices, &thread};
    } else if (action.kind == ActionKind::kCommitStore) {
      name(threads[action.actor].commit);
    } else if (is_of_end(action.kind)) {
      name(directions[action.actor].actions[static_cast<size_t>(action.kind)]);
      if (action.kind == ActionKind::kCompleteInError) {  // Its choice serves only spell_out.cc.
        directions[action.actor].actions[static_cast<size_t>(action.kind)].later = index;
      }
      add_to(queue_pairs[action.actor / 2].actions);
      touched_by[index] = arrays_in_roles(layout.directions[action.actor], kSteps[action.kind].words);
    } else if (is_of_death) {
      add_to(deaths);
      killed[index] = fails_adapter                       ? unreliable_ends_of_adapter(program, action.actor)
                      : action.kind == ActionKind::kCrash ? ends_of_host(program, action.actor)
                      : action.kind == ActionKind::kFallSilent ? std::vector<EndId>{action.actor}
                                                               : std::vector<EndId>();
    } else {
      name(directions[action.actor].actions[static_cast<size_t>(action.kind)]);
    }
  }
}

void PullTable::note_deaths() {
  for (const auto& [action, ends] : killed) {
    for (const EndId end : ends) {
      for (const EndId each : {end, peer_of(end)}) {
        if (program.queue_pair_of(end).has_pieces()) {
          directions[each].deaths.push_back(action);
          directions[each].errors.add({action / 64, action % 64, 1});
        }
      }
    }
  }
}

void PullTable::describe_arrays(std::span<const uint8_t> coverage) {
  for (uint32_t array = 0; array < program.arrays.size(); ++array) {
    array_of.insert(array_of.end(), program.arrays[array].size, array);
    is_only_loaded.push_back(
        !program.arrays[array].device &&
                std::ranges::none_of(plan.usage.ends,
                                     [&](const EndUsage& end) {
                                       return std::ranges::any_of(end.posts, [&](const Post* post) {
                                         const uint8_t reads = kVerbs[post->verb].words.reads;
                                         return ((reads & Access::kRemote) != 0 &&
                                                 post->remote.array == array) ||
                                                ((reads & Access::kLocal) != 0 && post->local.array == array);
                                       });
                                     })
            ? 1
            : 0);
    // A thread that only acquires can tell whether any of its unlocks is still buffered.
    const bool is_acquired = program.arrays[array].is_lock && has_step(program, Code::kAcquire);
    is_watched.push_back(program.arrays[array].doorbell_of != kNone || plan.stale.is_dated(array) ||
                                 is_acquired || program.arrays[array].persistent
                             ? 1
                             : 0);
    has_device_memory = has_device_memory || program.arrays[array].device;
  }
  for (const std::vector<Property>* properties : {&program.invariants, &program.covers}) {
    for (const Property& property : *properties) {
      for_each_part(program, property.holds, [&](const Expr& part) {
        if (part.op == Op::kWord && (property.point == kNone || coverage[property.point] == 0)) {
          is_watched[part.value] = 1;
        }
      });
    }
  }
  watches = std::ranges::count(is_watched, 1) != 0;
}

}  // namespace ringcheck::compiler
