// A state of this search is one of the model and a position in each thread's log. A step whose events are not
// the next of their threads' logs is dropped. The state that has explained most goes first, so a log that
// conforms costs little more than its length. But that lets a sender run far ahead, and takes a drop or a
// reordering that the receiver's log refutes much later. So while it gets no further, it takes turns with a
// second order, which keeps the logs abreast and prefers short, orderly paths.
//
// "No run" rests on the reductions that preserve Preserved::kMoves, less dead values, which would blank what
// is logged. Each run has a path on which each thread makes the same moves with the same outcomes, and
// perhaps some more. Those are eager or following steps, which the thread would take next in any run. So if
// one is not the log's next event, no run has that event there. None is an `abort`, or an event of a thread
// that a crash starts anew: see merge/plan.cc. If one is a violation, the path ends early, and "no run" does
// not stand. Nothing is asked of the order of different threads' events, which reductions change.
#include "conform/search.h"

#include <boost/unordered/unordered_flat_set.hpp>
#include <deque>
#include <numeric>
#include <queue>
#include <unordered_map>

#include "language/traverse.h"
#include "merge/lanes.h"
#include "shard/encoding/fingerprint.h"

namespace ringcheck::conform {
namespace {

constexpr size_t kMostAlternatives = 64;
constexpr uint64_t kStatesToOptimise = 2'000'000;  // That can take as long as half a million.
constexpr uint64_t kStatesOfAStall = 100'000;
constexpr uint64_t kStatesBeforeAbreast = 200;
constexpr uint32_t kMostPassed = 4;
constexpr uint64_t kStatesToBlame = 5'000;

struct Point {
  std::vector<uint64_t> state;
  Positions positions;
  int64_t disorder = 0;  // The steps of its path, and for each the older requests that it passed.
};

class LogSearch {
 public:
  // Each thread's log counts only up to its end.
  LogSearch(const compiler::NativeModel& model, const Logs& logs, Positions ends)
      : model_(model),
        logs_(logs),
        ends_(std::move(ends)),
        words_(model.state_words()),
        hasher_(words_ + ends_.size(), {}),
        mask_(words_) {
    model.layout.log.mark(mask_, 0, model.plan.logged_values - 1);
    model.layout.logged.mark(mask_, 0, 0);
  }

  Searched run(const Point& start, const Watcher& goes_on, const GivesUp& gives_up = {}) {
    found_.furthest = start.positions;
    best = start;
    meet(start.state, start, kNone, 0);
    for (uint64_t turn = 0; !open_.empty() && found_.end == Searched::kNoRun; ++turn) {
      const bool goes_abreast = turn % 2 == 1 && links_.size() > stalled_from_ + kStatesBeforeAbreast;
      const auto next = take_first(goes_abreast ? abreast_ : greedy_);
      expand(next.key(), next.mapped());
      if (found_.end == Searched::kNoRun && !goes_on(links_.size(), total_of(found_.furthest)))
        found_.end = Searched::kStopped;
      if (found_.end == Searched::kNoRun && gives_up && links_.size() > stalled_from_ + kStatesOfAStall) {
        stalled_from_ = links_.size();
        if (gives_up(reached())) found_.end = Searched::kStalled;
      }
    }
    for (Link link = last_link_; link.parent != kNone; link = links_[link.parent])
      found_.path.push_back(link.step);
    std::ranges::reverse(found_.path);
    found_.states = links_.size();
    found_.reached = reached();
    return std::move(found_);
  }

  Point best;  // From which a step gets furthest.

 private:
  using Rank = std::tuple<int64_t, int64_t, uint32_t>;  // It ends with an index in `links_`.
  using Order = std::priority_queue<Rank>;
  using OpenPoints = std::unordered_map<uint32_t, Point>;
  struct Link {
    uint32_t parent = kNone;
    StepId step = 0;
  };

  std::vector<bool> reached() const { return {expander_->coverage().begin(), expander_->coverage().end()}; }

  OpenPoints::node_type take_first(Order& order) {
    for (;;) {
      OpenPoints::node_type first = open_.extract(std::get<uint32_t>(order.top()));
      order.pop();
      if (first) return first;
    }
  }

  // When the next event of the slowest log is due, if each is spread evenly over the whole run.
  int64_t slowest_of(const Positions& positions) const {
    uint64_t slowest = total_of(ends_);
    for (size_t thread = 0; thread < ends_.size(); ++thread) {
      if (positions[thread] < ends_[thread])
        slowest = std::min(slowest, (positions[thread] + 1) * total_of(ends_) / ends_[thread]);
    }
    return static_cast<int64_t>(slowest);
  }

  void expand(uint32_t link, const Point& from) {
    finish_batch(*expander_, expander_->take_steps(from.state), [&](const Expansion& part) {
      for (size_t index = 0; index < part.origins.size() && found_.end == Searched::kNoRun; ++index)
        meet(part.records.subspan(index * words_, words_), from, link, part.origins[index].step);
      found_.was_cut_short |= !part.findings.empty();
      if (!part.findings.empty() && from.positions == found_.furthest)
        found_.violation = part.findings.front().kind;
    });
    if (found_.end == Searched::kNoRun && expander_->coverage()[Points::kTooNarrow] != 0)
      found_.end = Searched::kTooNarrow;
  }

  void meet(std::span<const uint64_t> state, const Point& from, uint32_t parent, StepId step) {
    if (model_.layout.logged.read(state.data()) > model_.plan.logged_values) {
      found_.end = Searched::kLogIsFull;
      return;
    }
    Positions positions = from.positions;
    std::optional<Alternative> other = follow_events(state.data(), positions);
    if (total_of(positions) > total_of(found_.furthest)) {
      found_.furthest = positions;
      found_.alternatives.clear();
      found_.violation.reset();
      best = from;
      last_link_ = {parent, step};
      stalled_from_ = links_.size();
    }
    if (positions == ends_) {
      found_.end = Searched::kExplained;
      return;
    }
    if (other) return positions == found_.furthest ? keep_alternative(found_, *std::move(other)) : void();
    key_.resize(words_);
    std::ranges::transform(state, mask_, key_.begin(),
                           [](uint64_t word, uint64_t mask) { return word & ~mask; });
    key_.insert(key_.end(), positions.begin(), positions.end());
    const shard::Fingerprint fingerprint = hasher_.fingerprint(key_.data());
    if (!seen_.emplace(fingerprint.high, fingerprint.low).second) return;
    int64_t spare = 0;
    for (const BitField budget : model_.fault_fields())
      spare += kEventsPerFault * static_cast<int64_t>(value_of(budget, state.data()));
    const int64_t passed =
        kind_of(step) == StepKind::kThread ? 0 : std::min(static_cast<uint32_t>(step), kMostPassed);
    const int64_t disorder = from.disorder + 1 + passed;
    greedy_.emplace(static_cast<int64_t>(total_of(positions)) + spare, 0, links_.size());
    abreast_.emplace(slowest_of(positions) + spare, -disorder, links_.size());
    open_.emplace(links_.size(),
                  Point{{key_.begin(), key_.begin() + words_}, std::move(positions), disorder});
    links_.push_back({parent, step});
    if (links_.size() == kStatesToOptimise) model_.optimise();
  }

  // Moves the positions past the events of the step that gave the state, up to one that the logs lack.
  std::optional<Alternative> follow_events(const uint64_t* state, Positions& positions) {
    const auto count = static_cast<uint32_t>(model_.layout.logged.read(state));
    for (uint32_t index = 0; index < count;) {
      const auto next = [&] { return model_.layout.log.read(state, index++); };
      const auto thread = static_cast<uint32_t>(next());
      const Instruction& at = model_.program.threads[thread].code[next()];
      const auto picked = static_cast<uint32_t>(next());
      operands_.clear();
      for_each_operand(at, [&](ExprId operand) { operands_.emplace_back(operand, next()); });
      std::array<int64_t, 2> results{};
      std::generate_n(results.begin(), at.code == Code::kPoll ? 2 : at.code == Code::kRecv ? 1 : 0, next);
      if (positions[thread] == ends_[thread]) continue;
      const auto operand = [&](ExprId id) {
        return std::ranges::find(operands_, id, &std::pair<ExprId, int64_t>::first)->second;
      };
      LoggedEvent event = event_of(model_.program, thread, at, picked, operand, results);
      if (!logs_.cover(thread, event)) continue;
      if (!matches(logs_.of(thread)[positions[thread]].event, event))
        return Alternative{thread, std::move(event), at.where};
      ++positions[thread];
    }
    return {};
  }

  const compiler::NativeModel& model_;
  const Logs& logs_;
  const Positions ends_;
  const size_t words_;
  const shard::Fingerprinter hasher_;
  const std::unique_ptr<Expander> expander_ = model_.expander();
  std::vector<uint64_t> mask_;  // Of the model's log.

  Searched found_;
  Link last_link_;             // Of the furthest run.
  uint64_t stalled_from_ = 0;  // The states when a run last got further, or the search did not give up.
  boost::unordered_flat_set<std::pair<uint64_t, uint32_t>> seen_;
  std::deque<Link> links_;
  OpenPoints open_;  // Each is in both orders.
  Order greedy_;
  Order abreast_;
  std::vector<uint64_t> key_;
  std::vector<std::pair<ExprId, int64_t>> operands_;
};

// One thread's departure soon stops its peers too. If its log ended there, they could go on.
std::vector<uint32_t> suspects_at(const Point& best, const Positions& furthest, const Positions& ends,
                                  const compiler::NativeModel& model, const Logs& logs) {
  std::vector<std::tuple<bool, bool, uint32_t>> ranked;
  for (uint32_t thread = 0; thread < ends.size(); ++thread) {
    if (furthest[thread] == ends[thread]) continue;
    Positions shorter = ends;
    shorter[thread] = furthest[thread];
    const Searched freed = LogSearch(model, logs, shorter).run(best, [](uint64_t states, uint64_t) {
      return states < kStatesToBlame;
    });
    const LoggedEvent::Kind kind = logs.of(thread)[furthest[thread]].event.kind;
    const bool is_own_choice = kind == LoggedEvent::kPost || kind == LoggedEvent::kDelivery;
    ranked.emplace_back(total_of(freed.furthest) <= total_of(furthest), !is_own_choice, thread);
  }
  std::ranges::sort(ranked);
  std::vector<uint32_t> threads;
  std::ranges::transform(ranked, std::back_inserter(threads),
                         [](const auto& each) { return std::get<uint32_t>(each); });
  return threads;
}

}  // namespace

void keep_alternative(Searched& found, Alternative other) {
  const std::string line = json_line(other.event);
  const auto is_same = [&](const Alternative& kept) { return json_line(kept.event) == line; };
  if (found.alternatives.size() < kMostAlternatives && std::ranges::none_of(found.alternatives, is_same))
    found.alternatives.push_back(std::move(other));
}

Searched search(const compiler::NativeModel& model, const Logs& logs, const Watcher& goes_on,
                const GivesUp& gives_up) {
  Positions ends;
  for (uint32_t thread = 0; thread < model.program.threads.size(); ++thread)
    ends.push_back(logs.of(thread).size());
  Searched found;
  Point best;
  {
    LogSearch whole(model, logs, ends);
    found = whole.run({{model.initial_state().begin(), model.initial_state().end()}, Positions(ends.size())},
                      goes_on, gives_up);
    best = std::move(whole.best);
  }
  if (found.end == Searched::kNoRun || found.end == Searched::kStopped)
    found.suspects = suspects_at(best, found.furthest, ends, model, logs);
  return found;
}

}  // namespace ringcheck::conform
