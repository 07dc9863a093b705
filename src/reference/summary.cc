#include "reference/summary.h"

#include <fmt/format.h>

#include <algorithm>

#include "language/frontend.h"
#include "reference/names.h"
#include "reference/rules.h"

namespace ringcheck {
namespace {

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
    default:
      return "never ran";
  }
}

}  // namespace

Summary::Summary(const Fabric& fabric, const History& history)
    : fabric_(fabric),
      history_(history),
      words_(fabric.program().words),
      facts_(1),
      readers_(fabric.program().threads.size()) {}

std::string Summary::named(uint32_t number) const {
  const RequestStory& story = history_.story(number);
  return fmt::format("{}'s #{} {}", fabric_.program().threads[story.thread].name, number, story.text);
}

void Summary::watch(const State& before, const Event& event, uint32_t index, const Effects& effects) {
  const Step step = event.step;
  if (step.kind == StepKind::kThread && event.code == Code::kPost) {
    watch_post(before, event);
  } else if (step.kind == StepKind::kThread && event.code == Code::kLoad) {
    const uint32_t address =
        fabric_.address(before, step.actor, fabric_.instruction(before, step.actor).word);
    if (!fabric_.instruction(before, step.actor).in_guard) {
      watch_early_load(address, event, index, effects.result);
    }
    if (std::ranges::count(before.threads[step.actor].stores, address, &BufferedStore::address) == 0) {
      watch_load(address, event, index, effects.result);
    }
  } else if (step.kind == StepKind::kThread && event.code == Code::kRecv) {
    readers_[step.actor].newest_seen = event.request;
    readers_[step.actor].how = "received the notice";
  } else if (step.kind == StepKind::kFetch) {
    watch_fetch(before, event, index);
  } else if (step.kind == StepKind::kSample) {
    if (const Request& read = before.ends[step.actor].requests[step.request]; read.verb == Verb::kRead) {
      ++words_[read.remote + step.which].loads;
    }
  } else if (step.kind == StepKind::kAccept) {
    facts_[event.request].ran = std::min(facts_[event.request].ran, index);
    facts_[event.request].notifies = before.ends[step.actor].in_flight.front().notice.has_value();
  } else if (step.kind == StepKind::kKillAdapter && !event.lost.empty()) {
    const uint32_t number = event.lost.front();
    found_[Hazard::kLostWithAdapter] = {
        index, fmt::format("{} was {}, but {} died before it became visible.", named(number),
                           history_.story(number).fate == Fate::kAcknowledged ? "acknowledged" : "accepted",
                           adapter_name(fabric_, step.actor))};
  }
  for (const Event::Write& write : event.writes) {
    watch_write(event, index, write);
  }
}

void Summary::watch_post(const State& before, const Event& event) {
  const uint32_t thread = event.step.actor;
  const Post& post = fabric_.instruction(before, thread).post;
  const uint32_t local = fabric_.address(before, thread, post.local);
  Facts& facts = facts_.emplace_back();
  if (post.verb == Verb::kWriteFrom) {
    facts.source.assign(before.memory.begin() + local, before.memory.begin() + local + post.words);
  }
  if ((is_write(post.verb) || has_result(post.verb)) && event.failed.empty()) {
    const uint32_t first = is_write(post.verb) ? fabric_.address(before, thread, post.remote) : local;
    const size_t count = post.verb == Verb::kWrite ? post.values.size() : post.words;
    for (size_t word = 0; word < count; ++word) {
      words_[first + word].awaited.push_back(event.request);
    }
  }
}

void Summary::watch_load(uint32_t address, const Event& event, uint32_t index, int64_t value) {
  Word& word = words_[address];
  Reader& reader = readers_[event.step.actor];
  const std::string& thread = fabric_.program().threads[event.step.actor].name;
  const std::string loaded = fmt::format("{} = {}", word_name(fabric_, address), value);
  if (word.request != kNone && word.request > reader.newest_seen) {
    reader.newest_seen = word.request;
    reader.how = "saw " + loaded;
  }
  const std::string origin = word.written == kNone
                                 ? "which nothing had written yet"
                                 : fmt::format("which {} wrote{}", word.writer,
                                               word.loads > 0 ? " and which had been read before" : "");
  reader.last_load = {index, fmt::format("{} loaded {}, {}.", thread, loaded, origin)};
  reader.overrun = {word.written, word.overran};
  ++word.loads;
}

void Summary::watch_early_load(uint32_t address, const Event& event, uint32_t index, int64_t value) {
  const Reader& reader = readers_[event.step.actor];
  const std::string& thread = fabric_.program().threads[event.step.actor].name;
  const auto loaded = [&] { return fmt::format("loaded {} = {}", word_name(fabric_, address), value); };
  for (const uint32_t number : words_[address].awaited) {
    const RequestStory& story = history_.story(number);
    std::string text;
    if (story.failed != kNone || story.lost_with_adapter) {
      continue;
    }
    if (has_result(story.verb)) {
      text = fmt::format("{} {} before the result of {} had come back.", thread, loaded(), named(number));
    } else if (reader.newest_seen >= number && history_.story(reader.newest_seen).thread == story.thread) {
      text =
          fmt::format("{} {} from #{}, then {} while {} was not yet visible: {}.", thread, reader.how,
                      reader.newest_seen, loaded(), named(number), why_overtaken(number, reader.newest_seen));
    } else if (story.fate == Fate::kAcknowledged) {
      text = fmt::format("{} was acknowledged, but not yet visible when {} {}.", named(number), thread,
                         loaded());
    } else {
      continue;
    }
    found_[Hazard::kLoadedTooSoon] = {index, std::move(text)};
    return;
  }
}

std::string Summary::why_overtaken(uint32_t earlier, uint32_t later) const {
  const RequestStory& first = history_.story(earlier);
  const QueuePair& queue_pair = fabric_.program().queue_pair_of(first.end);
  if (first.end != history_.story(later).end) {
    return first.fate == Fate::kAcknowledged ? "a write is acknowledged whether or not it is visible"
                                             : "nothing orders two queue pairs";
  }
  if (queue_pair.early_notice && facts_[later].notifies) {
    return "with notice = early, a notice can come before the data";
  }
  return earlier == later ? "the words of one write become visible in any order"
                          : "with placement = any, writes become visible in any order";
}

void Summary::watch_fetch(const State& before, const Event& event, uint32_t index) {
  const EndState& end = before.ends[event.step.actor];
  const uint32_t address = end.requests[rules::next_to_transmit(end)].local + event.step.which;
  const int64_t posted = facts_[event.request].source[event.step.which];
  ++words_[address].loads;
  if (before.memory[address] != posted) {
    found_[Hazard::kSourceChanged] = {
        index,
        fmt::format("The source of {} was refilled before the adapter read it: {} changed {} from {} to {}.",
                    named(event.request), words_[address].writer, word_name(fabric_, address), posted,
                    before.memory[address])};
  }
}

void Summary::watch_write(const Event& event, uint32_t index, const Event::Write& write) {
  Word& word = words_[write.address];
  const std::string name = word_name(fabric_, write.address);
  const uint32_t number = event.request;
  std::string overran;
  if (event.step.kind == StepKind::kPlace) {
    const RequestStory& story = history_.story(number);
    const bool replaces = word.written != kNone && write.before != write.after;
    const std::string change = fmt::format("replaced {} = {}, which {} wrote, with {}", name, write.before,
                                           word.writer, write.after);
    facts_[number].effect = fmt::format(", taking {} from {} to {}", name, write.before, write.after);
    if (is_atomic(story.verb) && word.written != kNone && word.written > facts_[number].ran) {
      found_[Hazard::kAtomicRaced] = {
          index, fmt::format(
                     "{} wrote {} after {} had read it, and the atomic's update then overwrote that with {}.",
                     word.writer, name, named(number), write.after)};
    } else if (is_write(story.verb) && replaces && word.request != kNone && word.request > number) {
      found_[Hazard::kLandedOnNewer] = {
          index,
          fmt::format("{} {}, and {}.", named(number),
                      story.failed != kNone ? "had failed, but landed late" : "landed after a later write",
                      change)};
    } else if (is_write(story.verb) && replaces && word.loads == 0) {
      overran = fmt::format("{} {} before anything had read it.", named(number), change);
    }
  }
  if (is_of_end(event.step.kind)) {
    std::erase(word.awaited, number);
  }
  word.written = index;
  word.request = event.step.kind == StepKind::kPlace ? number : kNone;
  word.writer = is_of_thread(event.step.kind) ? fabric_.program().threads[event.step.actor].name
                                              : fmt::format("#{}", number);
  word.loads = 0;
  word.overran = std::move(overran);
}

std::string Summary::why_failed(const Narration& narration, uint32_t number) const {
  const RequestStory& story = history_.story(number);
  const Step step = narration.events[story.failed].step;
  const std::string& queue_pair = fabric_.program().queue_pair_of(story.end).name;
  if (step.kind == StepKind::kKillAdapter) {
    return adapter_name(fabric_, step.actor) + " died";
  }
  if (story.failed == story.posted) {
    return queue_pair + " was already in error";
  }
  return queue_pair + (step.kind == StepKind::kThread ? " was closed" : " timed out");
}

// Tells of the retry that did most harm: an atomic or a notice that ran twice, or else a write. Without one,
// tells of the first failure that has a sentence worth reading.
void Summary::explain_failures(const Narration& narration) {
  const auto account = [&](uint32_t number) {
    return fmt::format("{} {} ({}).", named(number), what_happened(history_.story(number).fate),
                       why_failed(narration, number));
  };
  bool counts_twice = false;
  uint32_t worst = kNone;
  for (uint32_t number = 1; number < facts_.size(); ++number) {
    const RequestStory& story = history_.story(number);
    if (story.failed != kNone && !narration.events[story.failed].continuation &&
        (worst == kNone || (took_effect(story.fate) && !took_effect(history_.story(worst).fate)))) {
      worst = number;
    }
    if (story.repeats == kNone || facts_[number].ran == kNone || is_sampled(story.verb) ||
        !took_effect(history_.story(story.repeats).fate)) {
      continue;
    }
    const bool counts = is_atomic(story.verb) || facts_[number].notifies;
    if (counts || !counts_twice) {
      counts_twice = counts;
      const bool second = facts_[number].ran > facts_[story.repeats].ran;
      found_[Hazard::kRanTwice] = {history_.story(story.repeats).failed,
                                   fmt::format("{} The retry on {}, #{}, {}{}.", account(story.repeats),
                                               fabric_.program().queue_pair_of(story.end).name, number,
                                               second ? "ran it again" : "had already run it",
                                               is_atomic(story.verb) ? facts_[number].effect : "")};
    }
  }
  if (worst != kNone && !found_.contains(Hazard::kRanTwice)) {
    found_[Hazard::kFailure] = {history_.story(worst).failed, account(worst)};
  }
}

std::vector<std::string> Summary::sentences(const Narration& narration) {
  explain_failures(narration);
  const Violation& violation = narration.violation;
  if (!is_of_state(violation.kind) && !narration.events.empty() &&
      narration.events.back().step.kind == StepKind::kThread && !found_.contains(Hazard::kLoadedTooSoon)) {
    const Reader& reader = readers_[narration.events.back().step.actor];
    found_[Hazard::kOverrun] = reader.overrun;
    found_[Hazard::kLastLoad] = reader.last_load;
  }
  std::vector<Sentence> kept;
  for (const auto& [hazard, sentence] : found_) {
    if (!sentence.text.empty() && kept.size() < kMaxHazards) {
      kept.push_back(sentence);
    }
  }
  std::ranges::stable_sort(kept, {}, &Sentence::event);
  std::vector<std::string> texts;
  texts.reserve(kept.size() + 1);
  for (Sentence& sentence : kept) {
    texts.push_back(std::move(sentence.text));
  }
  const Variant& variant = fabric_.program().variant;
  if (violation.kind == ViolationKind::kStuck) {
    texts.push_back(fmt::format("In the end {}.", violation.message));
  } else {
    const bool is_assertion = violation.kind == ViolationKind::kAssertion;
    const bool quote = is_of_state(violation.kind) || is_assertion;
    texts.push_back(fmt::format("At {}{}{}{}.", file_and_line(variant, violation.where),
                                quote ? ", `" + statement_at(variant, violation.where) + "`" : "",
                                quote ? ": " : ", ", violation.message));
  }
  return texts;
}

}  // namespace ringcheck
