#include "merge/dead/dead_values.h"

#include <algorithm>

#include "language/doorbells.h"

#include "language/intervals.h"
#include "language/traverse.h"
#include "merge/phases.h"
#include "merge/plan.h"

namespace ringcheck {
namespace {

constexpr uint64_t kMostValues = 1024;

bool has_few_values(const Type& type) { return static_cast<uint64_t>(type.high) - type.low < kMostValues; }

// Those whose values show only where a step reads them from memory.
std::vector<bool> find_plain_arrays(const Plan& plan) {
  const Program& program = plan.program;
  std::vector<bool> arrays(program.arrays.size());
  for (uint32_t id = 0; id < program.arrays.size(); ++id) {
    arrays[id] = plan.usage.arrays[id].read && !program.arrays[id].device && !program.arrays[id].persistent &&
                 !program.arrays[id].is_crash_mark && program.arrays[id].size <= DeadValues::kMostWords &&
                 !plan.stale.is_dated(id);
  }
  for (const auto* properties : {&program.invariants, &program.finals, &program.covers}) {
    for (const Property& property : *properties) {
      for_each_part(program, property.holds, [&](const Expr& part) {
        if (part.op == Op::kWord) {
          arrays[part.value] = false;
        }
      });
    }
  }
  for (uint32_t thread = 0; thread < program.threads.size(); ++thread) {
    for (const auto& [array, use] : plan.stale.of(thread)) {
      for (Pc pc = 0; pc < use.remembers.size(); ++pc) {
        arrays[array] =
            arrays[array] && !(use.remembers[pc] && can_rest_at(program.threads[thread].code[pc].code));
      }
    }
  }
  return arrays;
}

// Those that only their own host's threads and requests name. A word that others write is not blanked, since
// coverage tells whether it was written twice.
std::vector<bool> private_among(const Plan& plan, std::vector<bool> arrays) {
  const Program& program = plan.program;
  for (EndId end = 0; end < program.ends(); ++end) {
    for (const Post* post : plan.usage.ends[end].posts) {
      const bool sends_pieces = program.queue_pair_of(end).is_srd() && has_source(post->verb);
      for (const uint32_t array : {post->remote.array, sends_pieces ? post->local.array : kNone}) {
        if (array != kNone) {
          arrays[array] = false;
        }
      }
    }
  }
  return arrays;
}

// Those that only loads read, and that have few enough values to try each.
std::vector<bool> only_loaded_among(const Program& program, std::vector<bool> arrays) {
  for (const Thread& thread : program.threads) {
    for (const Instruction& at : thread.code) {
      const bool posts = at.code == Code::kPost;
      for (const uint32_t array : {posts && replies(at.post.verb) ? at.post.remote.array : kNone,
                                   posts && has_source(at.post.verb) ? at.post.local.array : kNone,
                                   at.code != Code::kLoad && reads_word(at.code) ? at.word.array : kNone}) {
        if (array != kNone) {
          arrays[array] = false;
        }
      }
    }
  }
  for (uint32_t array = 0; array < arrays.size(); ++array) {
    arrays[array] = arrays[array] && has_few_values(program.arrays[array].type);
  }
  return arrays;
}

// The values that the code behind every such step on the end is made for. A posted operand's range can be
// wider, so a rule must not take a stand-in from that alone.
Type accepted_by_all(const Program& program, Code code, uint32_t Instruction::* result, EndId end) {
  Type accepted = language::kEverything;
  for (const Thread& thread : program.threads) {
    for (const Instruction& at : thread.code) {
      if (at.code == code && at.*result != kNone && std::ranges::count(at.pick.ids, end) != 0) {
        accepted = language::clamp(accepted, thread.variables[at.*result].type);
      }
    }
  }
  return accepted;
}

// A dead id becomes the lowest that the end posts.
bool can_blank_ids(const Plan& plan, EndId end) {
  const int64_t least = accepted_by_all(plan.program, Code::kPoll, &Instruction::id_variable, end).low;
  return plan.usage.ends[end].ids_read &&
         std::ranges::all_of(plan.usage.ends[end].posts, [&](const Post* post) {
           return plan.program.exprs[post->id].range.low >= least;
         });
}

// For each thread, the words that only it loads, at fixed indexes, and the ends on which only it receives.
std::vector<std::vector<ValueSource>> find_value_sources(const Plan& plan, std::vector<bool> arrays) {
  const Program& program = plan.program;
  std::map<std::pair<uint32_t, uint32_t>, ThreadSet> loaders;
  std::map<EndId, ThreadSet> receivers;
  for (uint32_t thread = 0; thread < program.threads.size(); ++thread) {
    for (const Instruction& at : program.threads[thread].code) {
      if (at.code == Code::kLoad) {
        const Type index = at.word.index == kNone ? Type() : program.exprs[at.word.index].range;
        arrays[at.word.array] = arrays[at.word.array] && index.low == index.high && index.low >= 0 &&
                                index.low < program.arrays[at.word.array].size;
        loaders[{at.word.array, index.low}].insert(thread);
      } else if (at.code == Code::kRecv) {
        std::ranges::for_each(at.pick.ids, [&](EndId end) { receivers[end].insert(thread); });
      }
    }
  }
  std::vector<std::vector<ValueSource>> sources(program.threads.size());
  const Phases phases(program);  // The least value of a class would not turn with a form.
  for (const auto& [word, threads] : loaders) {
    if (arrays[word.first] && !phases.arrays[word.first] && threads.size() == 1) {
      sources[*threads.begin()].push_back({word.first, word.second, kNone, program.arrays[word.first].type});
    }
  }
  for (const auto& [end, threads] : receivers) {
    std::optional<Type> values;
    for (const Post* post : plan.usage.ends[peer_of(end)].posts) {
      if (post->notice != kNone) {
        values = language::join(values.value_or(program.exprs[post->notice].range),
                                program.exprs[post->notice].range);
      }
    }
    if (values && has_few_values(*values) && !phases.notices[peer_of(end)] && threads.size() == 1) {
      const Type accepted = accepted_by_all(program, Code::kRecv, &Instruction::variable, end);
      sources[*threads.begin()].push_back({.end = end, .values = language::clamp(*values, accepted)});
    }
  }
  return sources;
}

DeadRules rules_of(const Plan& plan, const std::vector<Prospects>& threads, EndId end) {
  const Program& program = plan.program;
  const QueuePair& queue_pair = program.queue_pair_of(end);
  const EndUsage& usage = plan.usage.ends[end];
  if (!plan.directions[end].used) {
    return {};
  }
  const bool resets = plan.usage.resets_either_end(end);
  const bool unseen = usage.threads(&EndUse::two_way, of(Condition::kIsDrained)).empty();
  const bool late_for_good = plan.can_fail[end] && unseen && !resets;
  const uint32_t pool = program.pool_of(peer_of(end));
  const bool denial_shows = queue_pair.notes_mistakes && usage.posts_keys();  // To an `abort`.
  DeadRules rules{.completions = plan.can_fail[end] && program.completion_queue_of(end) == kNone,
                  .notices = plan.can_fail[peer_of(end)] && usage.posts_notices(),
                  .late_probes = late_for_good && !queue_pair.is_srd() &&
                                 !is_behind_a_doorbell(program, end) && usage.posts_any(is_sampled),
                  .old_keys = late_for_good && usage.posts_keys(),
                  .fresh_reset = resets && unseen && !queue_pair.reuses,
                  .pieces = unseen && queue_pair.is_srd(),
                  .placement_order = queue_pair.has_pieces() && !usage.posts_any(is_read),
                  .peer_error = late_for_good && !queue_pair.is_ud() && plan.can_fail[peer_of(end)] &&
                                !denial_shows && (pool == kNone || !program.pools[pool].is_private())};
  for (const Ending ending : {Ending::kOk, Ending::kRefused, Ending::kError}) {
    if (can_blank_ids(plan, end) && std::ranges::none_of(threads, [&](const Prospects& each) {
          return each.used_ids.contains({end, ending});
        })) {
      rules.ids.insert(ending);
    }
  }
  return rules;
}

}  // namespace

DeadValues::DeadValues(const Plan& plan) {
  const Program& program = plan.program;
  if (!plan.reductions.applies(Reduction::kDeadValues)) {
    arrays.resize(program.arrays.size());
    for (const Thread& thread : program.threads) {
      threads.push_back(no_prospects(program, thread));
    }
    ends.resize(program.ends());
    keys_rise.resize(program.regions.size());
    return;
  }
  const std::vector<bool> plain = find_plain_arrays(plan);
  arrays = private_among(plan, plain);
  std::vector<bool> only_loaded = only_loaded_among(program, plain);
  for (uint32_t array = 0; array < only_loaded.size(); ++array) {
    if (Slots found = only_loaded[array] ? find_slots(plan, array) : Slots(); !found.messages.empty()) {
      slots.push_back(std::move(found));
      only_loaded[array] = false;  // Two rules on one word could undo each other.
    }
  }
  const std::vector<std::vector<ValueSource>> sources = find_value_sources(plan, only_loaded);
  std::vector<int64_t> revocations(program.regions.size());
  for (uint32_t thread = 0; thread < program.threads.size(); ++thread) {
    threads.push_back(
        find_prospects(program, plan.liveness, plan.usage, plan.can_fail, arrays, sources[thread], thread));
    std::ranges::transform(revocations, threads.back().revocations, revocations.begin(), std::plus());
  }
  for (const int64_t most : revocations) {
    keys_rise.push_back(most < Region::kKeys);
  }
  for (EndId end = 0; end < program.ends(); ++end) {
    ends.push_back(rules_of(plan, threads, end));
  }
}

}  // namespace ringcheck
