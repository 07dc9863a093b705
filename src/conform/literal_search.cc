#include "conform/literal_search.h"

#include <deque>
#include <functional>

#include "base/error.h"
#include "language/faults.h"
#include "reference/stuck/state_set.h"
#include "reference/trace/numbering.h"

namespace ringcheck::conform {
namespace {

// It keeps the search finite, and only adds runs. The caller asks the exact numbers of the one that is found.
constexpr int32_t kPrecisionOfNumbers = 16;
constexpr size_t kStepsToStartFrom = 2'000;

class LiteralSearch {
 public:
  LiteralSearch(const Program& program, const Logs& logs)
      : fabric_(program),
        logs_(logs),
        reached_(program),
        found_{.furthest = Positions(program.threads.size())} {}

  Searched run(std::vector<Step>& steps, const Watcher& goes_on) {
    start_along(steps);
    State state;
    while (!open_.empty() && found_.end == Searched::kNoRun) {
      std::ranges::pop_heap(open_, {}, &Open::rank);
      const Open from = std::move(open_.back());
      open_.pop_back();
      decode(from.state, state);
      expand(from.place, state);
      if (found_.end == Searched::kNoRun && !goes_on(links_.size(), total_of(found_.furthest)))
        found_.end = Searched::kStopped;
    }
    steps.clear();
    for (Link link = last_link_; link.parent != kNone; link = links_[link.parent]) steps.push_back(link.step);
    std::ranges::reverse(steps);
    found_.states = links_.size();
    found_.reached = reached_.flags;
    list_suspects();
    return std::move(found_);
  }

 private:
  struct Place {
    Positions positions;
    Numbering numbering;
    uint32_t link = 0;
  };
  struct Open {
    std::pair<int64_t, uint32_t> rank;
    Place place;
    std::string state;
  };
  struct Link {
    uint32_t parent = kNone;
    Step step;
  };

  // The first state is always open, so the search is whole whatever these steps are.
  void start_along(std::span<const Step> steps) {
    State state;
    if (fabric_.start(state, &reached_).kind == Outcome::kViolation)
      throw InputError(
          "error: every run of the variant begins with a violation, which `ringcheck check` shows");
    Place place{found_.furthest, Numbering(fabric_, kPrecisionOfNumbers)};
    links_.emplace_back();
    if (is_new(place, state)) open(place, state);
    for (size_t left = steps.size(); const Step step : steps) {
      if (found_.end != Searched::kNoRun || !fabric_.enabled(state, step) || !take(place, state, step))
        return;
      link(place, step);
      if (--left < kStepsToStartFrom && is_new(place, state)) open(place, state);
    }
  }

  // Of states that explain as much, the last is tried first: that of a thread's step, and a fault's last.
  void expand(const Place& from, const State& before) {
    fabric_.observe(before, reached_);
    std::vector<Step> steps;
    fabric_.list_all(before, steps);
    for (auto step = steps.rbegin(); step != steps.rend() && found_.end == Searched::kNoRun; ++step) {
      Place place = from;
      State state = before;
      if (!take(place, state, *step) || !is_new(place, state)) continue;
      link(place, *step);
      open(std::move(place), state);
    }
  }

  // False if the run cannot go on from there. Its last event counts all the same.
  bool take(Place& place, State& state, Step step) {
    if (std::optional<Alternative> other = pass_event(fabric_, logs_, state, step, place.positions)) {
      if (place.positions == found_.furthest) keep_alternative(found_, *std::move(other));
      return false;
    }
    if (is_numbered_) {
      if (State copy = state; !place.numbering.apply(copy, step)) return false;
    }
    const Outcome outcome = fabric_.apply(state, step, &reached_);
    if (total_of(place.positions) > total_of(found_.furthest)) {
      found_.furthest = place.positions;
      found_.alternatives.clear();
      found_.violation.reset();
      last_link_ = {place.link, step};
      if (total_of(place.positions) == logs_.size()) found_.end = Searched::kExplained;
    }
    if (outcome.kind == Outcome::kViolation && place.positions == found_.furthest)
      found_.violation = outcome.violation.kind;
    return outcome.ok();
  }

  bool is_new(const Place& place, const State& state) {
    encode(state, key_);
    for (const uint32_t position : place.positions) put_number(position, key_);
    place.numbering.put_key(key_);
    return seen_.insert(key_).is_new;
  }

  void link(Place& place, Step step) {
    links_.push_back({place.link, step});
    place.link = links_.size() - 1;
  }

  void open(Place place, const State& state) {
    const FaultCounts left = budgets_of(state);
    const int64_t score = static_cast<int64_t>(total_of(place.positions)) +
                          kEventsPerFault * std::reduce(left.begin(), left.end(), int64_t{0});
    const std::pair rank(score, place.link);
    encode(state, open_.emplace_back(Open{rank, std::move(place), {}}).state);
    std::ranges::push_heap(open_, {}, &Open::rank);
  }

  // Those that would have done something else come first.
  void list_suspects() {
    for (uint32_t thread = 0; thread < found_.furthest.size(); ++thread) {
      if (found_.furthest[thread] < logs_.of(thread).size()) found_.suspects.push_back(thread);
    }
    std::ranges::sort(found_.suspects, {}, [&](uint32_t thread) {
      return std::pair(std::ranges::count(found_.alternatives, thread, &Alternative::thread) == 0, thread);
    });
  }

  const Fabric fabric_;
  const Logs& logs_;
  const bool is_numbered_ = has_sequence_numbers(fabric_.program());
  Coverage reached_;
  Searched found_;
  Link last_link_;  // Of the furthest run.
  StateSet seen_;
  std::deque<Link> links_;
  std::vector<Open> open_;  // A heap.
  std::string key_;
};

}  // namespace

std::optional<Alternative> pass_event(const Fabric& fabric, const Logs& logs, const State& before, Step step,
                                      Positions& positions) {
  std::optional<LoggedEvent> event = logged_event(fabric, before, step);
  const uint32_t thread = step.actor;
  if (!event || positions[thread] == logs.of(thread).size() || !logs.cover(thread, *event)) return {};
  if (!matches(logs.of(thread)[positions[thread]].event, *event))
    return Alternative{thread, *std::move(event), fabric.instruction(before, thread).where};
  ++positions[thread];
  return {};
}

Searched search_literally(const Program& program, const Logs& logs, std::vector<Step>& steps,
                          const Watcher& goes_on) {
  return LiteralSearch(program, logs).run(steps, goes_on);
}

}  // namespace ringcheck::conform
