#include "reference/trace/summary.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <set>

#include "language/crashes.h"
#include "language/frontend.h"
#include "language/locks.h"
#include "language/traverse.h"
#include "reference/fabric/names.h"
#include "reference/fabric/rules.h"
#include "reference/trace/guards.h"

namespace ringcheck {
namespace {

bool code_can_end(const Thread& thread) {
  bool ends = false;
  walk(thread, 0, [&](Pc pc) {
    ends = ends || thread.code[pc].code == Code::kEnd;
    return !ends;
  });
  return ends;
}

// The two hangs that most often come from the model and not from the protocol. Empty for any other.
std::string usual_cause_of_hang(const Fabric& fabric, const State& last) {
  const Program& program = fabric.program();
  const bool all_delivered =
      !program.streams.empty() &&
      std::ranges::equal(last.streams, program.streams, {}, &StreamState::delivered, &Stream::messages);
  std::string cause;
  for (uint32_t thread = 0; thread < program.threads.size(); ++thread) {
    const std::string& name = program.threads[thread].name;
    const Code code = fabric.instruction(last, thread).code;
    if (code == Code::kPost) {
      const EndId end = fabric.picked(last, thread);
      if (!last.ends[end].completions.empty() &&
          send_places(last.ends[end]) >= program.queue_pair_of(end).depth) {
        return fmt::format("{}'s send queue on {} is full of completions that nothing has polled.", name,
                           program.queue_pair_of(end).name);
      }
    } else if (all_delivered && cause.empty() && code != Code::kEnd && !program.threads[thread].is_service &&
               !program.threads[thread].is_clock &&
               !fabric.is_exempt(last, program.threads[thread].exemption)) {
      cause = fmt::format("Every message was delivered, but {} has not ended, as a `process` must.", name);
      // One that was written to end, or that a fault has stopped, truly hangs, and a service would hide that.
      if (!code_can_end(program.threads[thread]) && std::ranges::none_of(last.ends, &EndState::error) &&
          (code == Code::kRecv || code == Code::kChoose || fabric.instruction(last, thread).in_guard)) {
        cause += " Its code has no way to end. Only a `service` may wait for ever.";
      }
    }
  }
  return cause;
}

// Empty unless a service is in the middle of its work.
std::string busy_service(const Fabric& fabric, const State& last) {
  const Program& program = fabric.program();
  for (uint32_t thread = 0; thread < program.threads.size(); ++thread) {
    const Instruction& at = fabric.instruction(last, thread);
    if (!at.in_guard &&
        !std::ranges::count(std::array{Code::kEnd, Code::kAwait, Code::kChoose, Code::kRecv, Code::kPoll},
                            at.code)) {
      return fmt::format("{} was still at {}, but a `final` waits for no `service`.",
                         program.threads[thread].name, file_and_line(program.variant, at.where));
    }
  }
  return "";
}

std::string what_fills(const Program& program, const EndState& queue, EndId end) {
  const size_t unacknowledged = (queue.error ? 0 : queue.requests.size()) + queue.buffered;
  const auto unsignaled = queue.error ? 0 : std::ranges::count(queue.requests, false, &Request::signaled);
  const size_t failed = (queue.error ? queue.requests.size() : 0) + queue.completions.size() -
                        std::ranges::count(queue.completions, Status::kOk, &Completion::status);
  const size_t unanswered =
      queue.silent && queue.requests.empty() ? queue.unsignaled + queue.unanswered : queue.unanswered;
  return fmt::format(
      "Of the requests that fill the send queue of {}, {} had been acknowledged{}{} and {} {}{}.{}",
      end_name(program, end), send_places(queue) - unacknowledged - failed - unanswered,
      failed == 0 ? "" : fmt::format(", {} had failed", failed),
      unanswered == 0 ? "" : fmt::format(", {} will get no completion", unanswered), unacknowledged,
      failed + unanswered == 0 ? "had not" : "were open",
      unsignaled == 0 ? "" : fmt::format(" ({} of them unsignaled)", unsignaled),
      program.queue_pair_of(end).frees_on_ack
          ? ""
          : " With frees = poll, a place is free only once its completion, or a later one, is polled.");
}

// The queues that a setting keeps full in this state.
void add_full_queues(const Fabric& fabric, const State& last, bool stuck, std::vector<std::string>& texts) {
  const Program& program = fabric.program();
  for (EndId end = 0; end < program.ends(); ++end) {
    const QueuePair& pair = program.queue_pair_of(end);
    const EndState& queue = last.ends[end];
    if (queue.silent && queue.unsignaled + queue.unanswered > 0 && queue.requests.empty() &&
        queue.completions.empty()) {
      texts.push_back(
          fmt::format("The adapter of {} is dead and gives no more completions: only `failed` tells of that.",
                      end_name(program, end)));
    } else if (!pair.frees_on_ack && queue.unsignaled > 0 && (!queue.error || queue.requests.empty()) &&
               std::ranges::none_of(queue.requests, &Request::signaled) && queue.completions.empty() &&
               send_places(queue) >= pair.depth) {
      texts.push_back(
          fmt::format("The send queue of {} is full of unsignaled requests: with frees = poll, they keep "
                      "their places until a later completion is polled.",
                      end_name(program, end)));
    } else if (!stuck && pair.overflows && send_places(queue) >= pair.depth) {
      texts.push_back(what_fills(program, queue, end));
    }
    const rules::Wait wait = stuck ? rules::accept_wait(fabric, last, peer_of(end)) : rules::Wait::kNot;
    if (wait == rules::Wait::kForPool) {
      texts.push_back(fmt::format("A notice cannot reach {}, because {} has no receive left.",
                                  end_name(program, end), program.pools[program.pool_of(end)].name));
    } else if (wait == rules::Wait::kForNoticeRoom && program.pool_of(end) == kNone &&
               !program.old.receives_are_endless) {
      texts.push_back(
          fmt::format("{} has no receive left: it has {} of them, and only `recv` gives one back.",
                      end_name(program, end), program.notice_places(end)));
    }
  }
}

constexpr size_t kMaxHazards = 4;

bool took_effect(Fate fate) {
  return fate == Fate::kAcknowledgementLost || fate == Fate::kArrivedLate || fate == Fate::kRanInPart;
}

std::string_view what_happened(Fate fate) {
  switch (fate) {
    case Fate::kAcknowledgementLost:
      return "ran, but its acknowledgement was lost";
    case Fate::kArrivedLate:
      return "failed, but arrived after the error";
    case Fate::kRanInPart:
      return "ran only in part";
    case Fate::kStillInFlight:
      return "failed, and has not arrived";
    case Fate::kNeverRan:
    case Fate::kOutstanding:
    case Fate::kAcknowledged:
      break;
  }
  return "never ran";
}

}  // namespace

Summary::Summary(const Fabric& fabric, const History& history)
    : fabric_(fabric),
      history_(history),
      words_(fabric.program().words),
      facts_(1),
      readers_(fabric.program().threads.size()),
      carriers_(fabric),
      why_in_error_(fabric.program().ends()),
      revoked_(fabric.program().regions.size()) {}

void Summary::remember(const Event& event, uint32_t index) {
  const std::vector<Array>& arrays = fabric_.program().arrays;
  last_step_ = event.step;
  last_event_ = event.continuation ? last_event_ : index;
  if (!event.failed.empty()) {
    Step& cause = failing_.emplace(index, event).first->second.step;
    cause = cause.kind == StepKind::kCompleteInError ? failed_by_[cause.actor] : cause;
  }
  for (const Event::Write& write : event.writes) {
    const Array& array = arrays[fabric_.array_of(write.address)];
    for (auto& [lock, holding] : holdings_) {
      holding.disturbed |= arrays[fabric_.array_of(lock)].host == array.host &&
                           !(is_of_thread(event.step.kind) && event.step.actor == holding.holder);
    }
    if (array.is_lock && (write.before & kHeld) == 0) {
      holdings_[write.address] = {event.step.actor};
    }
  }
}

// Empty unless the run ends inside an `atomic` block, with something between its steps that could see or
// change what it works on.
std::string Summary::intrusion(ViolationKind kind, const State& last) const {
  const Program& program = fabric_.program();
  for (const auto& [lock, holding] : holdings_) {
    const bool is_holders = is_of_thread(last_step_.kind) && last_step_.actor == holding.holder;
    const bool is_neighbours =
        last_step_.kind == StepKind::kThread && !is_holders &&
        program.threads[last_step_.actor].host == program.arrays[fabric_.array_of(lock)].host;
    if ((last.memory[lock] & kHeld) != 0 &&
        (kind == ViolationKind::kInvariant || is_neighbours || (is_holders && holding.disturbed))) {
      const std::string& name = program.arrays[fabric_.array_of(lock)].name;
      return fmt::format(
          "{} held the lock {}, which keeps out only other blocks with that lock, and not adapters, "
          "properties or other code.",
          program.threads[holding.holder].name, name == kHostsLock ? "of an `atomic` block" : name);
    }
  }
  return "";
}

std::string Summary::named(uint32_t number) const {
  const RequestStory& story = history_.story(number);
  return fmt::format("{}'s #{} {}", fabric_.program().threads[story.thread].name, number, story.text);
}

std::string Summary::why_failed(uint32_t number) const {
  const RequestStory& story = history_.story(number);
  const Step step = failing_.at(story.failed).step;
  const std::string& queue_pair = fabric_.program().queue_pair_of(story.end).name;
  if (step.kind == StepKind::kKillAdapter || step.kind == StepKind::kStopAdapter) {
    return adapter_name(fabric_, step.actor) + " died";
  }
  if (step.kind == StepKind::kCrash) {
    return fabric_.program().hosts[step.actor] + " crashed";
  }
  if (step.kind == StepKind::kDeny || step.kind == StepKind::kDenyOrphan ||
      step.kind == StepKind::kGetDenial) {
    return queue_pair + " went into error over a wrong key";
  }
  if (step.kind == StepKind::kNoReceive || step.kind == StepKind::kNoReceiveByFault) {
    return fmt::format("a notice on {} found no receive, with rnr = fail", queue_pair);
  }
  if (step.kind == StepKind::kAcceptCopy) {
    return queue_pair + " had denied a retransmitted copy with an old key";
  }
  if (step.kind == StepKind::kDiscard) {
    return queue_pair + " timed out, because with reuse = same its peer took a request for a duplicate";
  }
  if (step.kind == StepKind::kCompleteAny) {
    return "with transport = srd, a missing receive fails that request alone";
  }
  if (story.failed == story.posted || step.kind == StepKind::kCommitStore) {
    return queue_pair + " was already in error";
  }
  if (failing_.at(story.failed).code == Code::kReset) {
    return queue_pair + " was reset, which gives no completion";
  }
  if (const auto why = why_timed_out_.find(story.failed);
      why != why_timed_out_.end() && !why->second.empty()) {
    return fmt::format("{} timed out, because {}", queue_pair, why->second);
  }
  return queue_pair + (step.kind == StepKind::kThread ? " was closed" : " timed out");
}

// Tells of the retry that did most harm: an atomic or a notice that ran twice, or else a write. Without one,
// tells of the first failure that has a sentence worth reading.
void Summary::explain_failures() {
  const auto account = [&](uint32_t number) {
    const RequestStory& story = history_.story(number);
    const bool refused = failing_.at(story.failed).step.kind == StepKind::kCompleteAny;
    return fmt::format("{} {} ({}).", named(number), refused ? "found no receive" : what_happened(story.fate),
                       why_failed(number));
  };
  // A failed write that landed on a newer one tells more than the others that failed with it.
  const bool has_landed_late = landed_on_newer_ != kNone && history_.story(landed_on_newer_).failed != kNone;
  bool counts_twice = false;
  uint32_t worst = kNone;
  for (uint32_t number = 1; number < facts_.size(); ++number) {
    const RequestStory& story = history_.story(number);
    if (story.failed != kNone &&
        (worst == kNone || (!failing_.at(story.failed).continuation && took_effect(story.fate) &&
                            !took_effect(history_.story(worst).fate)))) {
      worst = number;
    }
    if (story.repeats == kNone || facts_[number].ran == kNone || is_sampled(story.verb) ||
        !took_effect(history_.story(story.repeats).fate) ||
        failing_.at(history_.story(story.repeats).failed).continuation) {
      continue;
    }
    const bool counts = is_atomic(story.verb) || facts_[number].notifies;
    if (counts || (!counts_twice && !has_landed_late)) {
      counts_twice = counts;
      const bool second = facts_[number].ran > facts_[story.repeats].ran;
      found_[Hazard::kRanTwice] = {history_.story(story.repeats).failed,
                                   fmt::format("{} The retry on {}, #{}, {}{}.", account(story.repeats),
                                               fabric_.program().queue_pair_of(story.end).name, number,
                                               second ? "ran it again" : "had already run it",
                                               is_atomic(story.verb) ? facts_[number].effect : "")};
    }
  }
  if (worst != kNone && !has_landed_late && worst != told_ && !found_.contains(Hazard::kRanTwice)) {
    found_[Hazard::kFailure] = {history_.story(worst).failed, account(worst)};
  }
}

// The run on to a hang is full of harmless races. It adds only what can stop a thread for good.
void Summary::keep_causes_of_hang() {
  if (before_continuation_) {
    for (const Hazard hazard : {Hazard::kStale, Hazard::kDenied, Hazard::kLandedOnNewer}) {
      before_continuation_->insert(found_.extract(hazard));
    }
    found_ = std::move(*before_continuation_);
  }
}

// A read that races with its word is commonplace, so it is told only if what failed had loaded its result.
// A hang tells of an overwritten word only if it is among the `guarded` ones, and is no counter that
// merely went up twice before it was read.
void Summary::keep_what_was_used(ViolationKind kind, bool step_failed, const std::set<uint32_t>& guarded) {
  if (kind == ViolationKind::kStuck) {
    std::erase_if(found_, [](const auto& entry) { return entry.second.result_of != kNone; });
    for (const uint32_t address : guarded) {
      if (const Word& word = words_[address]; !word.overran.empty() && (word.late || !word.acted_on)) {
        found_[Hazard::kOverwrote] = {word.written, word.overran};
      }
    }
  } else if (step_failed && last_step_.kind == StepKind::kThread) {
    const Reader& reader = readers_[last_step_.actor];
    const bool too_soon = found_.contains(Hazard::kReadTooSoon);
    std::erase_if(found_, [&](const auto& entry) {
      return entry.second.result_of != kNone && !reader.used.contains(entry.second.result_of) &&
             !(too_soon && entry.first == Hazard::kLandedEarly);
    });
    if (!too_soon) {
      found_[Hazard::kOverrun] = reader.overrun;
      found_[Hazard::kLastLoad] = reader.last_load;
    }
  }
}

// A long run is full of harmless reorderings, and its first fault may be laps away from the harm. So it opens
// with the harm, whose event this gives, and tells of a reordering only if it has none.
uint32_t Summary::lead_of_long_run() {
  using enum Hazard;
  constexpr uint32_t kEventsOfALongRun = 200;
  if (last_event_ < kEventsOfALongRun) return kNone;
  for (const Hazard harm : {kLandedOnNewer, kOverrun, kStale, kRepeated, kRanTwice, kLostWithAdapter}) {
    const auto found = found_.find(harm);
    if (found == found_.end() || found->second.text.empty()) continue;
    for (const Hazard reordering : {kPassedAtomic, kAtomicPassed, kPassedNotice, kOvertook, kFenceLifted})
      found_.erase(reordering);
    if (harm == kLandedOnNewer) found_.erase(kReadTooSoon);
    return found->second.event;
  }
  return kNone;
}

// In the order of the run, after that of the event `lead`. A dead adapter or a failed path is always named.
std::vector<std::string> Summary::hazards(uint32_t lead) const {
  std::multimap<uint32_t, std::string> kept;
  const auto is_told = [&](const std::string& words) {
    return std::ranges::any_of(kept,
                               [&](const auto& entry) { return entry.second.find(words) != words.npos; });
  };
  for (const auto& [hazard, sentence] : found_) {
    if (!sentence.text.empty() && kept.size() < kMaxHazards && !is_told(sentence.text)) {
      kept.emplace(sentence.event == lead ? 0 : sentence.event, sentence.text);
    }
  }
  for (const auto& [words, sentence] : lasting_faults_) {
    if (!is_told(words)) {
      kept.emplace(sentence.event, sentence.text);
    }
  }
  std::vector<std::string> texts;
  std::ranges::transform(kept, std::back_inserter(texts), [](const auto& entry) { return entry.second; });
  return texts;
}

// Empty unless both deliveries of a duplicate can be traced to a request.
std::string Summary::two_sends() const {
  const auto [first, last] = carriers_.delivered();
  if (first == kNone || last == kNone) {
    return "";
  }
  return first == last ? fmt::format("Both deliveries came from {}.", named(first))
                       : fmt::format("The first delivery came from {}, and the second from {}.", named(first),
                                     named(last));
}

std::string closing_sentence(const Program& program, const Violation& violation) {
  const std::string_view message = violation.message;
  const std::string stated = fmt::format("{}{}", message, message.ends_with('.') ? "" : ".");
  if (violation.kind == ViolationKind::kStuck || violation.kind == ViolationKind::kStarved)
    return "In the end " + stated;
  const bool in_users_words = violation.kind == ViolationKind::kAssertion && !message.starts_with('`');
  return fmt::format("At {}, {}{}", file_and_line(program.variant, violation.where),
                     in_users_words ? "an assertion fails: " : "", stated);
}

std::vector<std::string> Summary::sentences(const Violation& violation, const State& last, bool step_failed) {
  if (violation.kind == ViolationKind::kStarved) {
    found_.clear();  // A race that happens once is no cause of a cycle.
    std::vector<std::string> texts = hazards();
    texts.push_back(closing_sentence(fabric_.program(), violation));
    return texts;
  }
  keep_causes_of_hang();
  explain_failures();
  const FalseGuards guards =
      violation.kind == ViolationKind::kStuck ? false_guards(fabric_, last) : FalseGuards();
  keep_what_was_used(violation.kind, step_failed, guards.words);
  std::vector<std::string> texts = hazards(lead_of_long_run());
  if (std::string sends = two_sends(); violation.kind == ViolationKind::kDuplicate && !sends.empty()) {
    texts.push_back(std::move(sends));
  }
  if (violation.kind == ViolationKind::kStuck || violation.kind == ViolationKind::kOverflow) {
    add_full_queues(fabric_, last, violation.kind == ViolationKind::kStuck, texts);
  }
  if (violation.kind == ViolationKind::kStuck) {
    if (std::string cause = usual_cause_of_hang(fabric_, last); !cause.empty()) {
      texts.push_back(std::move(cause));
    }
    std::ranges::copy(guards.sentences, std::back_inserter(texts));
  } else {
    std::string note = violation.kind == ViolationKind::kFinal ? busy_service(fabric_, last)
                                                               : intrusion(violation.kind, last);
    if (!note.empty()) {
      texts.push_back(std::move(note));
    }
  }
  texts.push_back(closing_sentence(fabric_.program(), violation));
  return texts;
}

}  // namespace ringcheck
