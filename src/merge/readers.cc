#include "merge/readers.h"

#include "language/failures.h"
#include "merge/plan.h"

namespace ringcheck {
namespace {

// An event loop seldom has just one step to take. One that only loads may, but if it delivers on several
// streams, it gains more by forgetting who wrote what it has taken.
bool is_event_loop(const Plan& plan, uint32_t id, int64_t streams) {
  const Thread& thread = plan.program.threads[id];
  for (Pc pc = 0; pc < thread.code.size(); ++pc) {
    uint32_t open = 0;
    bool only_loads = true;
    for (uint32_t arm = 0; thread.code[pc].code == Code::kChoose && arm < thread.code[pc].arms.size();
         ++arm) {
      const std::vector<Pc> steps = first_steps(thread, pc, arm);
      open += steps.empty() ? 0 : 1;
      for (const Pc step : steps) only_loads = only_loads && thread.code[step].code == Code::kLoad;
    }
    if (open > 1 && (!only_loads || streams > 1)) return true;
  }
  return false;
}

std::vector<bool> arrays_that_show_writes(const Plan& plan) {
  const Program& program = plan.program;
  std::vector<bool> arrays;
  arrays.reserve(program.arrays.size());
  for (const Array& array : program.arrays) {
    arrays.push_back(!array.device && !array.is_lock && array.doorbell_of == kNone &&
                     !plan.stale.is_dated(arrays.size()));
  }
  const auto has_pieces = [&](EndId end) { return program.queue_pair_of(end).has_pieces(); };
  for (const Thread& thread : program.threads) {
    for (const Instruction& at : thread.code) {
      if (at.code != Code::kPost) {
        if (at.code != Code::kStore && writes_word(at.code) && at.word.array != kNone) {
          arrays[at.word.array] = false;
        }
        continue;
      }
      if (has_result(at.post.verb)) arrays[at.post.local.array] = false;
      if (has_target(at.post.verb) && std::ranges::any_of(at.pick.ids, has_pieces)) {
        arrays[at.post.remote.array] = false;
      }
    }
  }
  return arrays;
}

bool is_plain_connection(const Plan& plan, EndId end) {
  return plan.directions[end].used && !plan.program.queue_pair_of(end).has_pieces() &&
         plan.reductions.applies(Reduction::kPulledSteps, end / 2);
}

bool tests_for_notices(const Plan& plan, uint32_t thread, EndId end) {
  return plan.usage.ends[end].threads(&EndUse::tests, of(Condition::kNotice)).contains(thread);
}

// Whether each of the thread's `recv`s on the end comes straight after a guard that waited for its notice.
bool guards_each_recv(const Plan& plan, uint32_t id, EndId end) {
  const Thread& thread = plan.program.threads[id];
  const auto leads_to_recv = [&](Pc from) {
    return from != kNone && std::ranges::any_of(next_steps(thread, from, false), [&](Pc pc) {
             return thread.code[pc].code == Code::kRecv &&
                    std::ranges::count(thread.code[pc].pick.ids, end) != 0;
           });
  };
  for (Pc pc = 0; pc < thread.code.size(); ++pc) {
    const Instruction& at = thread.code[pc];
    const bool guards =
        at.code == Code::kHasNotice && plan.usage.waits[id][pc] && at.pick.ids == std::vector{end};
    if (is_step(at.code) && !guards &&
        (leads_to_recv(at.next) || std::ranges::any_of(at.arms, leads_to_recv))) {
      return false;
    }
  }
  return !leads_to_recv(0);
}

std::set<uint32_t> arrays_to_mark(const Plan& plan, const std::vector<bool>& shows_writes, uint32_t thread) {
  std::set<uint32_t> arrays;
  for (const Instruction& at : plan.program.threads[thread].code) {
    if (at.code == Code::kLoad && shows_writes[at.word.array] &&
        plan.usage.arrays[at.word.array].changes_under(thread)) {
      arrays.insert(at.word.array);
    }
  }
  return arrays;
}

}  // namespace

bool is_sure_to_place(const Plan& plan, EndId end) {
  const QueuePair& pair = plan.program.queue_pair_of(end);
  const Direction& direction = plan.directions[end];
  const auto sees_packets = [&](EndId at) {
    return !plan.usage.ends[at].threads(&EndUse::two_way, of(Condition::kIsDrained)).empty();
  };
  const bool is_ordered = pair.placement != Placement::kAny && direction.word_places == 0;
  const bool can_be_lost = can_die(plan.program, end);
  return is_plain_connection(plan, end) && is_ordered && !can_be_lost && !direction.uses_device &&
         !direction.flushes_ranges && !direction.atomics_pass && !plan.usage.ends[end].posts_revocations() &&
         !sees_packets(end) && !sees_packets(peer_of(end));
}

// Any choice would be sound. But only steps that are not taken at once end a mark, so a ring's two sides
// cannot both be readers.
std::vector<uint32_t> choose_readers(const Plan& plan) {
  const Program& program = plan.program;
  const std::vector<bool> shows_writes = arrays_that_show_writes(plan);
  std::vector<uint32_t> readers;
  for (uint32_t id = 0; id < program.threads.size() && readers.size() < Readers::kMost; ++id) {
    const int64_t streams = std::ranges::count_if(
        plan.usage.deliverers, [&](const ThreadSet& threads) { return threads.contains(id); });
    const bool consumes = program.streams.empty() ? program.threads[id].is_service : streams != 0;
    if (consumes && !plan.usage.may_pause[id] && !is_event_loop(plan, id, streams) &&
        !arrays_to_mark(plan, shows_writes, id).empty()) {
      readers.push_back(id);
    }
  }
  return readers;
}

Readers::Readers(const Plan& plan, Reductions asked)
    : shows_writes(arrays_that_show_writes(plan)), keeps_values(plan.program.arrays.size()) {
  const Program& program = plan.program;
  if (plan.reductions.applies(Reduction::kMarks)) threads = choose_readers(plan);
  for (const uint32_t reader : threads) {
    for (const uint32_t array : arrays_to_mark(plan, shows_writes, reader))
      keeps_values[array] = (asked.unmarked & Reductions::bit_of_array(array)) == 0;
  }
  for (EndId end = 0; end < program.ends(); ++end) {
    const ThreadSet posters = plan.usage.ends[end].posters();
    const bool is_plain = !threads.empty() && is_plain_connection(plan, end);
    const bool is_of_reader = std::ranges::any_of(posters, [&](uint32_t id) { return has(id); });
    const bool is_to_reader = std::ranges::any_of(
        threads, [&](uint32_t id) { return program.threads[id].host == program.host_of(peer_of(end)); });
    places_early.push_back(is_plain && is_to_reader && !is_of_reader && is_sure_to_place(plan, end));
    tells_by_words.push_back(is_plain && is_of_reader && posters.size() == 1 &&
                             !plan.usage.resets_either_end(end));
    bool tells = tells_by_words.back() && plan.usage.ends[end].posts_notices();
    for (uint32_t id = 0; tells && id < program.threads.size(); ++id) {
      tells = !tests_for_notices(plan, id, peer_of(end)) || guards_each_recv(plan, id, peer_of(end));
    }
    tells_by_notices.push_back(tells);
  }
}

bool Readers::hold_back(const Plan& plan, uint32_t thread, const Instruction& at) const {
  return std::ranges::any_of(at.pick.ids, [&](EndId end) {
    if (at.code != Code::kRecv) return at.code == Code::kBeginSettle && places_early[peer_of(end)];
    return (tells_by_notices[peer_of(end)] || (has(thread) && places_early[peer_of(end)])) &&
           !tests_for_notices(plan, thread, end);
  });
}

}  // namespace ringcheck
