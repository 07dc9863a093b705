// This folder decides where each rule applies, and both engines share it, so its judge is the comparison with
// literal steps (tests/differential/README.md). Every rule has three properties:
//
// - A state and its blanked form have the same steps, under the same names, to states that again blank alike.
//   Verdicts, `stuck`, `final` and covers are unchanged, and a path of native steps replays on literal
//   states.
// - A dead value stays dead until it is overwritten. Blanking early or late gives one state, so counts do not
//   depend on workers.
// - A step that only dead values allow is taken eagerly, or changes nothing but dead values and is left out.
//   A state is quiet if its blanked form is.
//
// The rules for send queues and notices.
//
// - What a request was: dead once it is accepted, but for what its acknowledgement still needs.
// - An id: dead if it is dead after every `poll` that gives a status which the request can still get. The
//   statuses are `OK`, a refusal under `srd`, and all errors. An unsignaled request can only get an error.
// - Every id of an end: dead once no thread may post, poll or test there before it resets the end.
// - The requests of such an `srd` end: dead once the responder is in error. They time out eagerly, unless a
//   test could tell, or the end reads.
// - The value of a notice: dead once no thread may receive at an end that is never reset.
// - The completions of an end in error, or of an `srd` end: dead once no thread may post, poll or test there
//   before it resets the end. A shared completion queue can overrun, so its completions stay.
// - A failed request that has yet to get such a completion: dead once it is the oldest, and has nothing left
//   to send or to land. It is completed eagerly. Under `landing = ordered` or beside fences it must be unable
//   to succeed too, since only that lands results or lifts a fence.
// - The notices at an end that no longer serves: dead once no thread may receive or test for one before it
// resets the end.
//   No more are accepted, so the room that they take does not matter. A delayed one keeps its place, since
//   `settle` waits for it.
//
// The rules for packets.
//
// None of these rules applies to an end on which `drained` is tested two-way, since that test sees any
// packet. A late packet is one of a requester in error that has nothing left to send.
//
// - Packets not yet accepted, on a queue pair that is never reset: dead once the responder is in error.
// - The same under `reuse = fresh`: dead once the responder is in error or has reset, unless the requester
//   has reset first. The responder serves again only after both have reset, and those resets drop them.
// - Stale packets under `reuse = fresh`: dead once the responder is in error. Only its reset clears the
//   error, and that drops them.
// - A word that nothing reads, such as a heartbeat: dead at the head of the placement queue, or if all late
//   packets are such. It is placed eagerly, or they vanish. The queue pair is never reset, and the direction
//   has no notices, keys, sources, overtaking or `settle`, so no eager step waits for it.
// - A late read or flush without a key: dead unless its adapter has a doorbell that can be outrun. Accepting
//   it does nothing, and never waits.
// - What a late packet with an old key carries, and all behind it but words that can overtake: dead always.
//   It is never accepted.
// - That packet itself: dead once it is the only one, and the responder is abandoned. It could only put the
//   responder in error.
// - Whether an abandoned responder is in error: dead once its peer is in error and has nothing in flight.
//   Nothing can tell. An orphan could only cause that error, so it then vanishes.
//
// The last four need a queue pair that is never reset and is not `ud`. An end is abandoned if it has no
// request, no pool of its own and no atomic to run, and no thread may name it again. A key is old if it is
// below its region's key and that key cannot wrap. The flows prove this: the revocations on the longest run
// of each thread must add up to less than 256. If a revocation lies on a cycle, no key of that region is old.
//
// Under `srd`, the pieces of one request are dead together:
//
// - Those of a late request: dead if the responder is in error, or none can arrive or be repeated.
// - The words and notice of a request that lacks one of them: dead once the responder is in error. It can
//   only time out. Blank pieces remain, so that it never completes.
// - The value of a word that has arrived: dead once no `loss` is left to repeat it.
//
// So is the order of an `srd` or `ud` placement queue, except between a notice and the words that it names,
// and across the point up to which a `settle` waits. Each step that changes the queue sorts it, and the
// reference checker numbers its choices in that order. A direction with reads is not sorted. Datagrams in
// flight are sorted too.
//
// The rules for faults.
//
// - What is left of `loss` and `link_failures`: dead once no end on a working path has, or may yet post, a
//   request that only a fault makes time out; `loss` also needs no `srd` word to be left.
// - What is left of `nic_failures`: dead once every end that is not `reliable` is in error for good, has no
//   failed request, an empty placement queue and no delayed notice, and will get no post.
// - That a dead adapter is silent, or can yet fall silent: dead at an end that has no failed request, and
//   will get no post and no reset.
// - That a dead adapter still serves an end: dead if its peer never posts, or is in error for good and has
//   nothing left to arrive or run. The end has no pool of its own and no doorbell, which its error would
//   empty, or else it is abandoned.
// - That it has yet to stop: dead at an end that is in error for good, and has nothing to lose or to accept.
// - A stop: left out while each end of the adapter is in error, has accepted nothing that is left to lose,
//   and would empty no pool or doorbell. It would only keep those ends from serving, and on a failed path no
//   run needs them to.
// - That a path has failed: dead once no end on it that is not `reliable` has anything under way, may post or
//   can be reset.
//
// A `ud` queue pair that is not `reliable` keeps `loss`, `link_failures` and its path alive for good.
//
// A bound is not reported if only dead packets waited for it.
#include "merge/dead/dead_values.h"

#include <algorithm>
#include <ranges>

#include "language/doorbells.h"
#include "language/failures.h"
#include "language/intervals.h"
#include "language/traverse.h"
#include "merge/dead/recent_prospects.h"
#include "merge/phases.h"
#include "merge/plan.h"

namespace ringcheck {
namespace {

constexpr uint64_t kMostValues = 1024;  // That are divided into classes.

bool has_few_values(const Type& type, uint64_t most) {
  return static_cast<uint64_t>(type.high) - type.low < most;
}

// Those whose values show only where a step reads them from memory.
std::vector<bool> find_plain_arrays(const Plan& plan) {
  const Program& program = plan.program;
  std::vector<bool> arrays(program.arrays.size());
  for (uint32_t id = 0; id < program.arrays.size(); ++id) {
    arrays[id] = plan.usage.arrays[id].read && !program.arrays[id].device && !program.arrays[id].persistent &&
                 !program.arrays[id].is_crash_mark && !plan.stale.is_dated(id) &&
                 !plan.readers.keeps_values[id];
  }
  for (const auto* properties :
       {&program.invariants, &program.finals, &program.covers, &program.exemptions}) {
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

// Those that only their own host's threads and requests name.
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
    arrays[array] = arrays[array] && has_few_values(program.arrays[array].type, PassedValues::kMostValues);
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

std::optional<Type> notices_to(const Plan& plan, EndId end) {
  std::optional<Type> values;
  for (const Post* post : plan.usage.ends[peer_of(end)].posts) {
    if (post->notice != kNone) {
      const Type& range = plan.program.exprs[post->notice].range;
      values = language::join(values.value_or(range), range);
    }
  }
  return values;
}

// What the loads of an array name: each word, if all have fixed indexes, and else all from the first to the
// last.
std::set<std::pair<uint32_t, uint32_t>> loaded_spans(const Program& program, const Thread& thread,
                                                     uint32_t array) {
  std::set<std::pair<uint32_t, uint32_t>> spans;
  for (const Instruction& at : thread.code) {
    if (at.code == Code::kLoad && at.word.array == array) {
      spans.insert(addresses_of(program, at.word, 1));
    }
  }
  if (std::ranges::any_of(spans, [](const auto& span) { return span.first != span.second; })) {
    return {{spans.begin()->first, std::ranges::max(spans | std::views::values)}};
  }
  return spans;
}

// The words that only the thread loads, and the ends on which only it receives.
std::vector<ValueSource> find_value_sources(const Plan& plan, const Phases& phases,
                                            const std::vector<bool>& arrays, const Thread& thread) {
  const Program& program = plan.program;
  std::vector<ValueSource> sources;
  for (uint32_t array = 0; array < arrays.size(); ++array) {
    for (const auto& [first, last] :
         loaded_spans(program, thread, arrays[array] && !phases.arrays[array] ? array : kNone)) {
      sources.push_back(
          {array, first - program.arrays[array].first, kNone, program.arrays[array].type, last - first + 1});
    }
  }
  for (EndId end = 0; end < program.ends(); ++end) {
    const std::optional<Type> values = notices_to(plan, end);
    if (values && has_few_values(*values, PassedValues::kMostValues) && !phases.notices[peer_of(end)]) {
      const Type accepted = accepted_by_all(program, Code::kRecv, &Instruction::variable, end);
      sources.push_back({.end = end, .values = language::clamp(*values, accepted)});
    }
  }
  std::erase_if(sources, [&](const ValueSource& source) {
    const auto takes = [&](const Thread& each) {
      return std::ranges::any_of(each.code,
                                 [&](const Instruction& at) { return takes_from(program, at, source); });
    };
    return !takes(thread) || std::ranges::count_if(program.threads, takes) != 1;
  });
  return sources;
}

bool can_linger(const Plan& plan, EndId end) {
  return plan.can_fail[end] || plan.program.queue_pair_of(end).has_pieces();
}

// Whether an old value can be left there, or on its way there, while the messages go on. Forms have their own
// rules.
bool can_be_left_behind(const Plan& plan, const ValueSource& source) {
  for (EndId end = 0; plan.program.sequences.empty() && end < plan.program.ends(); ++end) {
    const auto writes = [&](const Post* post) {
      return has_target(post->verb) && post->remote.array == source.array;
    };
    if (can_linger(plan, end) &&
        (peer_of(end) == source.end || std::ranges::any_of(plan.usage.ends[end].posts, writes))) {
      return true;
    }
  }
  return false;
}

// Two rules on one source could undo each other. Classes can join more, but only if their flow follows the
// cursor.
bool replaces_classes(const PassedValues& passed, std::vector<ValueClasses>& all) {
  const auto same = std::ranges::find_if(all, [&](const ValueClasses& classes) {
    const auto name = [](const ValueSource& source) {
      return std::tuple(source.array, source.element, source.end);
    };
    return name(classes.source) == name(passed.source);
  });
  if (same == all.end()) {
    return true;
  }
  const auto follows = [&](const Lookup& lookup) {
    return std::ranges::count(lookup.digits, passed.cursor, &Digit::variable) != 0;
  };
  if (std::ranges::any_of(same->lookups, follows)) {
    return false;
  }
  all.erase(same);
  return true;
}

void add_threads(const Plan& plan, const std::vector<Followed>& followed,
                 const std::vector<std::vector<ValueSource>>& sources, DeadValues& dead) {
  std::vector<std::vector<ValueSource>> small = sources;
  for (std::vector<ValueSource>& of_thread : small) {
    std::erase_if(of_thread, [](const ValueSource& source) {
      return source.words != 1 || !has_few_values(source.values, kMostValues);
    });
  }
  dead.threads = prospects_of_threads(plan, followed, small);
  for (uint32_t thread = 0; thread < sources.size(); ++thread) {
    for (const ValueSource& source : sources[thread]) {
      auto passed =
          can_be_left_behind(plan, source) ? find_passed_values(plan, thread, source) : std::nullopt;
      if (passed && replaces_classes(*passed, dead.threads[thread].classes)) {
        dead.passed.push_back(std::move(*passed));
      }
    }
  }
}

void add_leftovers(const Plan& plan, const std::vector<Followed>& followed, DeadValues& dead) {
  for (uint32_t array = 0; array < followed.size(); ++array) {
    if (followed[array] == Followed::kShared) {
      std::ranges::move(find_leftovers(plan, dead.threads, array), std::back_inserter(dead.leftovers));
    }
  }
  // Prospects tell only of queue pairs that can fail, and only up to a reset.
  for (EndId end = 0; end < plan.program.ends(); ++end) {
    const std::optional<Type> values = notices_to(plan, end);
    if (values && plan.can_fail[peer_of(end)] && !plan.usage.ends[end].resets() &&
        can_be_left_behind(plan, {.end = end})) {
      dead.leftovers.push_back({{.end = end, .values = *values}, {}});
    }
  }
}

// Whether it writes a word that nothing reads, as a heartbeat does, and placing that can neither fail nor let
// an eager step go on.
bool has_unread_words(const Plan& plan, EndId end) {
  const Direction& direction = plan.directions[end];
  const EndUsage& usage = plan.usage.ends[end];
  const auto is_unread = [&](const Post* post) {
    return is_write(post->verb) && !plan.usage.arrays[post->remote.array].read;
  };
  return std::ranges::any_of(usage.posts, is_unread) && !direction.eager && !direction.uses_device &&
         direction.word_places == 0 && !direction.flushes_ranges && !usage.posts_notices() &&
         !usage.posts_keys() && !usage.posts_any(has_source) &&
         plan.usage.ends[peer_of(end)].settlers().empty();
}

DeadRules rules_of(const Plan& plan, const std::vector<Prospects>& threads, EndId end) {
  const Program& program = plan.program;
  const QueuePair& queue_pair = program.queue_pair_of(end);
  const EndUsage& usage = plan.usage.ends[end];
  const bool keeps_receives = !has_own_pool(program, peer_of(end));
  const bool service = can_die(program, peer_of(end)) && keeps_receives && !usage.resets() &&
                       doorbell_at(program, peer_of(end)) == kNone;
  if (!plan.directions[end].used) {
    return {.service = service};
  }
  const bool resets = plan.usage.resets_either_end(end);
  const bool unseen = usage.threads(&EndUse::two_way, of(Condition::kIsDrained)).empty();
  const bool late_for_good = plan.can_fail[end] && unseen && !resets;
  DeadRules rules{
      .completions = plan.can_fail[end] && program.completion_queue_of(end) == kNone,
      .notices = plan.can_fail[peer_of(end)] && usage.posts_notices(),
      .late_probes = late_for_good && !queue_pair.is_srd() && !is_behind_a_doorbell(program, end) &&
                     usage.posts_any(is_sampled),
      .old_keys = late_for_good && usage.posts_keys(),
      .fresh_reset = resets && unseen && !queue_pair.reuses,
      .pieces = unseen && queue_pair.is_srd(),
      .placement_order = queue_pair.has_pieces() && !usage.posts_any(is_read),
      .datagram_order = queue_pair.is_ud(),
      .peer_error = late_for_good && !queue_pair.is_ud() && plan.can_fail[peer_of(end)] && keeps_receives,
      .service = service,
      .can_linger = can_linger(plan, end)};
  rules.unread_words = unseen && !resets && has_unread_words(plan, end);
  rules.late_unread_words =
      rules.unread_words && late_for_good && !rules.late_probes && !is_behind_a_doorbell(program, end);
  // A read can still return, and a fetch shows its adapter the doorbells.
  rules.requests = rules.completions && rules.pieces && !usage.posts_any(is_read) &&
                   !(usage.posts_any(has_source) && is_behind_a_doorbell(program, end));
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
  std::vector<bool> plain = find_plain_arrays(plan);
  std::vector<bool> only_loaded = only_loaded_among(program, plain);
  // The rules for values loop over an array. The others take code for each of its words.
  for (uint32_t array = 0; array < plain.size(); ++array)
    plain[array] = plain[array] && program.arrays[array].size <= kMostWords;
  arrays = private_among(plan, plain);
  for (uint32_t array = 0; array < only_loaded.size(); ++array) {
    if (Slots found = only_loaded[array] ? find_slots(plan, array) : Slots(); !found.messages.empty()) {
      slots.push_back(std::move(found));
      only_loaded[array] = false;  // Two rules on one word could undo each other.
    }
  }
  std::vector<Followed> followed;
  for (uint32_t array = 0; array < plain.size(); ++array) {
    const bool is_shared = plain[array] && can_be_left_behind(plan, {array});
    followed.push_back(arrays[array] ? Followed::kPrivate : is_shared ? Followed::kShared : Followed::kNot);
  }
  const Phases phases(program);  // The least value of a class would not turn with a form.
  std::vector<std::vector<ValueSource>> sources;
  sources.reserve(program.threads.size());
  for (const Thread& thread : program.threads)
    sources.push_back(find_value_sources(plan, phases, only_loaded, thread));
  add_threads(plan, followed, sources, *this);
  std::vector<int64_t> revocations(program.regions.size());
  for (const Prospects& thread : threads)
    std::ranges::transform(revocations, thread.revocations, revocations.begin(), std::plus());
  add_leftovers(plan, followed, *this);
  for (const int64_t most : revocations) {
    keys_rise.push_back(most < Region::kKeys);
  }
  for (EndId end = 0; end < program.ends(); ++end) {
    ends.push_back(rules_of(plan, threads, end));
  }
}

}  // namespace ringcheck
