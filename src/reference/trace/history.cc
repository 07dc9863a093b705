#include "reference/trace/history.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "language/families.h"
#include "reference/fabric/rules.h"
#include "reference/trace/step_words.h"

namespace ringcheck {

using rules::take_oldest;

namespace {

// One small value says little. So a `send` repeats only one that the same statement has posted, that went
// over a queue pair of the same declaration, or that the same statement could have received.
bool could_repeat_send(const Program& program, const RequestStory& failed, const RequestStory& later) {
  const auto is_same = [](Location one, Location other) {
    return std::tie(one.file, one.line, one.column) == std::tie(other.file, other.line, other.column);
  };
  const auto receivers_of = [&](EndId end) {
    std::vector<Location> places;
    for (const Thread& thread : program.threads) {
      for (const Instruction& at : thread.code) {
        if (at.code == Code::kRecv && std::ranges::count(at.pick.ids, peer_of(end)) != 0)
          places.push_back(at.where);
      }
    }
    return places;
  };
  const std::vector<Location> receivers = receivers_of(failed.end);
  return program.host_of(peer_of(failed.end)) == program.host_of(peer_of(later.end)) &&
         (is_same(failed.where, later.where) ||
          family_of(program.queue_pair_of(failed.end).name) ==
              family_of(program.queue_pair_of(later.end).name) ||
          std::ranges::find_first_of(receivers, receivers_of(later.end), is_same) != receivers.end());
}

}  // namespace

History::History(const Fabric& fabric) : fabric_(fabric) {
  tracked_.ends.resize(fabric.program().ends());
  tracked_.buffered.resize(fabric.program().threads.size());
  tracked_.device_queues.resize(fabric.adapters().size());
}

void History::follow(const State& before, const State& after, bool ok, uint32_t index, Event& event) {
  const Step step = event.step;
  const rules::Rule& rule = rules::rule_of(step.kind);
  Tracking taken{
      fabric_, before, after, tracked_, step, index, rule.request({fabric_, before, step}, tracked_)};
  if (step.kind == StepKind::kThread) {
    follow_thread(taken);
  } else if (is_of_end(step.kind)) {
    taken.late = taken.request != kNone && taken.story().failed != kNone &&
                 as_named_in_rows(step.kind) != StepKind::kVanish && step.kind != StepKind::kCompleteInError;
    follow_device_queues(taken);
    if (step.kind == StepKind::kDiscard) taken.story().discarded = true;
    (ok ? rule.track : rule.track_violation)(taken);
    taken.end().copies.resize(after.ends[step.actor].copies.size(), taken.request);
  } else {
    rule.track(taken);
  }
  drop_what_is_gone(before, after);
  event.request = taken.request;
  event.late = taken.late;
  event.passed = taken.passed;
  event.failed = std::move(taken.failed);
  event.lost = std::move(taken.lost);
}

// Any step that puts an end in error, or completes a failed request, can shorten these queues.
void History::drop_what_is_gone(const State& before, const State& after) {
  for (EndId end = 0; end < tracked_.ends.size(); ++end) {
    tracked_.ends[end].unexecuted.resize(
        std::min(tracked_.ends[end].unexecuted.size(), after.ends[end].unexecuted.size()));
    if (std::vector<uint32_t>& pieces = tracked_.ends[end].pieces;
        before.ends[end].late_pieces != 0 && pieces.size() > after.ends[end].pieces.size()) {
      pieces.erase(pieces.begin(),
                   pieces.end() - std::ssize(after.ends[end].pieces));  // Its peer has gone into error.
    }
    if (EndNumbers& numbers = tracked_.ends[end]; after.ends[end].error) {
      while (numbers.completions.size() < after.ends[end].completions.size() && !numbers.requests.empty()) {
        numbers.completions.push_back(rules::take_oldest(numbers.requests));
      }
      numbers.requests.resize(std::min(numbers.requests.size(), after.ends[end].requests.size()));
    }
  }
}

void History::post(const State& before, uint32_t thread, uint32_t index) {
  const Instruction& at = fabric_.instruction(before, thread);
  const EndId end = fabric_.picked(before, thread);
  const Verb verb = at.post.verb;
  PostWords words = words_for_post(fabric_, before, thread);
  const std::string payload = fmt::format("{} {}", fabric_.program().host_of(end), words.payload);
  RequestStory story{thread, end, verb, at.where, std::move(words.call), Fate::kOutstanding, index};
  const auto [first, last] = tracked_.not_repeated.equal_range(payload);
  const auto earlier = std::find_if(first, last, [&](const auto& failed) {
    return !is_send(verb) || could_repeat_send(fabric_.program(), tracked_.stories[failed.second - 1], story);
  });
  if (!before.ends[end].error && earlier != last) {
    story.repeats = earlier->second;
    tracked_.not_repeated.erase(earlier);
  }
  story.notation = at.post.notation;
  const uint32_t size = at.post.words;
  tracked_.stories.push_back(std::move(story));
  const bool deferred = is_atomic(verb) && !fabric_.program().queue_pair_of(end).ordered_atomics;
  tracked_.progress.push_back({.packets = is_write(verb) ? size : 1,
                               .to_sample = is_sampled(verb) || deferred ? size : 0,
                               .payload = payload,
                               .pieces = size + (is_write(verb) && at.post.notice != kNone ? 1 : 0)});
  tracked_.buffered[thread].push_back(tracked_.stories.size());
}

void History::follow_thread(Tracking& taken) {
  const uint32_t thread = taken.step.actor;
  const Code code = fabric_.instruction(taken.before, thread).code;
  if (!is_on_end(code)) {
    return;
  }
  const EndId end = fabric_.picked(taken.before, taken.step);
  if (code == Code::kPost) {
    post(taken.before, thread, taken.index);
    taken.request = tracked_.stories.size();
    taken.send_posts(taken.before.threads[thread].stores.empty() ? 0 : SIZE_MAX);
  } else if (code == Code::kPoll) {
    taken.request = take_oldest(tracked_.ends[end].completions);
  } else if (code == Code::kRecv) {
    taken.request = take_oldest(tracked_.ends[end].notices);
  } else if (code == Code::kReset) {
    follow_reset(taken, end);
  } else if (fails_end(code)) {
    taken.fail_all(end);
  }
}

void History::follow_reset(Tracking& taken, EndId id) {
  const State& before = taken.before;
  const State& after = taken.after;
  EndNumbers& end = tracked_.ends[id];
  EndNumbers& peer = tracked_.ends[peer_of(id)];
  taken.fail_all(id);
  for (size_t at = 0; at < end.in_flight.size(); ++at) {
    const Packet& packet = before.ends[id].in_flight[at];
    end.stale.insert(end.stale.end(),
                     packet.is_mark()                         ? 0
                     : is_write(packet.verb) && packet.notice ? 2
                                                              : 1,
                     end.in_flight[at]);
  }
  for (size_t item = end.placement.size(); item-- > 0;) {
    if (before.ends[id].placement[item].kind == Pending::kNotice) {
      end.placement.erase(end.placement.begin() + item);
    }
  }
  end.requests = end.in_flight = end.completions = end.notices = {};
  end.stale.resize(after.ends[id].stale.size());
  peer.stale.resize(after.ends[peer_of(id)].stale.size());
}

// A word that joins a full device queue pushes out its oldest.
void History::follow_device_queues(const Tracking& taken) {
  for (uint32_t adapter = 0; adapter < taken.after.device_queues.size(); ++adapter) {
    if (taken.before.device_queues[adapter] != taken.after.device_queues[adapter]) {
      std::vector<uint32_t>& numbers = tracked_.device_queues[adapter];
      numbers.push_back(taken.request);
      numbers.erase(numbers.begin(), numbers.end() - std::ssize(taken.after.device_queues[adapter]));
    }
  }
}

Fate History::fate_of(uint32_t number, const State& last) const {
  const RequestProgress& progress = tracked_.progress[number - 1];
  const EndId end = story(number).end;
  if (story(number).lost_with_adapter) {
    return progress.placed > 0 ? Fate::kRanInPart : Fate::kNeverRan;
  }
  if (is_atomic(story(number).verb)
          ? progress.ran_late || progress.accepted_late + progress.sampled > progress.to_sample
          : progress.accepted_late > 0) {
    return Fate::kArrivedLate;
  }
  if (progress.accepted == progress.packets && progress.sampled == progress.to_sample) {
    return Fate::kAcknowledgementLost;
  }
  if (progress.to_sample > 0 ? progress.sampled > 0 : progress.accepted + progress.placed > 0) {
    return Fate::kRanInPart;
  }
  const bool may_arrive =
      std::ranges::count(tracked_.ends[end].unexecuted, number) != 0 ||
      (!last.ends[peer_of(end)].is_deaf() && std::ranges::count(tracked_.ends[end].in_flight, number) +
                                                     std::ranges::count(tracked_.ends[end].stale, number) +
                                                     std::ranges::count(tracked_.ends[end].pieces, number) >
                                                 0);
  return may_arrive ? Fate::kStillInFlight : Fate::kNeverRan;
}

void History::conclude(const State& last) {
  for (uint32_t number = 1; number <= tracked_.stories.size(); ++number) {
    if (story(number).failed != kNone) {
      tracked_.stories[number - 1].fate = fate_of(number, last);
    }
  }
}

}  // namespace ringcheck
