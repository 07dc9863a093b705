#include "induction/mapping/run_mapping.h"

#include <fmt/format.h>

#include <ranges>
#include <set>

#include "induction/guess/runner.h"

namespace ringcheck::induction {
namespace {

constexpr size_t kMostMappedStates = 30'000;
constexpr uint64_t kMostTurns = 300'000;  // Of the odometer, in the mapping of one run.

class TooManyChoices : public std::exception {};

// Gives each sequence of choices in turn.
class Odometer {
 public:
  uint64_t choose(uint64_t last) {
    if (used_ == digits_.size()) digits_.emplace_back(0, last);
    return digits_[used_++].first;
  }

  // Whether `attempt` is true for some sequence. Throws TooManyChoices.
  bool any(const auto& attempt) {
    digits_.clear();
    for (;;) {
      used_ = 0;
      if (attempt()) return true;
      while (!digits_.empty() && digits_.back().first == digits_.back().second) digits_.pop_back();
      if (digits_.empty()) return false;
      if (++turns_ > kMostTurns) throw TooManyChoices();
      ++digits_.back().first;
    }
  }

 private:
  std::vector<std::pair<uint64_t, uint64_t>> digits_;  // Each with its last value.
  size_t used_ = 0;
  uint64_t turns_ = 0;
};

class Mapping {
 public:
  Mapping(const Translation& translation, const LiteralRun& run)
      : fabric_(run.fabric),
        system_(translation.system),
        map_(translation.correspondence),
        run_(run),
        runner_(system_, [this](uint64_t last) { return odometer_.choose(last); }) {}

  MappedRun search() {
    runner_.start(0);
    add({runner_.save(), std::vector<size_t>(run_.seen.size())});
    bool has_steps = false;
    while (!open_.empty() && known_.size() < kMostMappedStates) {
      const Node node = std::move(open_.back());
      open_.pop_back();
      runner_.restore(node.snapshot);
      if (const std::string wrong = false_knowledge(); !wrong.empty())
        return {MappedRun::kLost, wrong + " is false"};
      if (std::ranges::any_of(system_.hazards,
                              [&](const Hazard& hazard) { return can_enable(hazard.guard); })) {
        return {run_.is_violation ? MappedRun::kViolation : MappedRun::kExcused};
      }
      if (!run_.is_violation && has_all_steps(node)) {
        if (is_past(node)) return {MappedRun::kSteps};
        has_steps = true;
        if (matches_last_state()) return {MappedRun::kWhole};
      }
      expand(node);
    }
    if (!open_.empty()) return {MappedRun::kUndecided};
    return {MappedRun::kLost, fmt::format("no run of the counters has {} of:\n{}",
                                          has_steps           ? "the last state"
                                          : run_.is_violation ? "the violation"
                                                              : "the steps",
                                          run_.account())};
  }

 private:
  struct Node {
    Snapshot snapshot;
    std::vector<size_t> taken;  // How many steps, by thread.
  };

  bool can_enable(const Guard& guard) {
    return odometer_.any([&] { return runner_.enables(guard); });
  }

  bool has_all_steps(const Node& node) const {
    return std::ranges::equal(node.taken, run_.seen,
                              [](size_t taken, const auto& seen) { return taken >= seen.size(); });
  }
  bool is_past(const Node& node) const {
    return !std::ranges::equal(node.taken, run_.seen,
                               [](size_t taken, const auto& seen) { return taken == seen.size(); });
  }

  void add(Node node) {
    std::vector<int64_t> key(node.taken.begin(), node.taken.end());
    key.insert(key.end(), node.snapshot.variables.begin(), node.snapshot.variables.end());
    for (const Records& records : node.snapshot.views) {
      key.push_back(std::ssize(records.fields));
      key.insert(key.end(), records.fields.begin(), records.fields.end());
    }
    if (known_.insert(std::move(key)).second) open_.push_back(std::move(node));
  }

  // A thread's last transaction may go on past the run's end.
  bool fits(const Move& move, size_t taken) const {
    const std::vector<SeenStep>& seen = run_.seen[move.actor];
    if (!move.steps.empty() && taken >= seen.size()) return false;
    for (size_t step = 0; step < move.steps.size() && taken + step < seen.size(); ++step) {
      const auto& [at, result] = seen[taken + step];
      if (move.steps[step].at != at || (result && *result != runner_.value(move.steps[step].result)))
        return false;
    }
    return true;
  }

  // Threads are tried first, as they were added last.
  void expand(const Node& node) {
    for (const std::vector<Move>* moves : {&system_.moves, &system_.idle_moves}) {
      for (const Move& move : *moves | std::views::reverse) {
        const bool is_of_thread = move.actor < node.taken.size();
        odometer_.any([&] {
          if (!runner_.enables(move.guard) || (is_of_thread && !fits(move, node.taken[move.actor])))
            return false;
          runner_.apply(move);
          Node next{runner_.save(), node.taken};
          if (is_of_thread) next.taken[move.actor] += move.steps.size();
          add(std::move(next));
          runner_.restore(node.snapshot);
          return false;
        });
      }
    }
  }

  std::string false_knowledge() {
    if (!runner_.holds(system_.known)) return "what is known of the state";
    for (uint32_t view = 0; view < system_.views.size(); ++view) {
      for (size_t record = 0; record < runner_.records(view).size(); ++record) {
        if (runner_.look_at(view, record) && !runner_.holds(system_.views[view].known))
          return "what is known of " + system_.views[view].name;
      }
    }
    return "";
  }

  bool matches_last_state() {
    const State& state = run_.state;
    if (!fabric_.quiet(state)) return true;
    for (const Correspondence::Word& word : map_.words) {
      if (runner_.value(value_of(word.variable)) != state.memory[word.address]) return false;
    }
    for (const Correspondence::Ring& ring : map_.rings) {
      const Term value = value_of(system_.views[ring.view].fields[View::kValue]);
      const Array& array = fabric_.program().arrays[fabric_.array_of(ring.address)];
      for (size_t slot = 0, address = ring.address; slot < runner_.records(ring.view).size();
           ++slot, address += ring.stride) {
        runner_.look_at(ring.view, slot);
        if (address < array.first + array.size && runner_.value(value) != state.memory[address]) return false;
      }
    }
    for (size_t stream = 0; stream < state.streams.size(); ++stream) {
      if (runner_.value(map_.delivered[stream]) != state.streams[stream].delivered) return false;
    }
    for (const auto& [end, hidden] : map_.hidden) runner_.set(hidden, state.ends[end].error ? 1 : 0);
    return runner_.holds(system_.quiet) && runner_.holds(system_.done) == fabric_.done(state) &&
           has_all_waits();
  }

  bool has_all_waits() {
    for (uint32_t id = 0; id < system_.threads.size(); ++id) {
      const SystemThread& thread = system_.threads[id];
      const auto is_idle = [&](const std::vector<Guard>& arm) {
        return std::ranges::any_of(arm, [&](const Guard& guard) { return can_enable(guard); });
      };
      if (!std::ranges::all_of(thread.waits[runner_.value(thread.place)].arms, is_idle) && run_.waits(id))
        return false;
    }
    return true;
  }

  const Fabric& fabric_;
  const System& system_;
  const Correspondence& map_;
  const LiteralRun& run_;
  Odometer odometer_;
  Runner runner_;
  std::vector<Node> open_;
  std::set<std::vector<int64_t>> known_;
};

}  // namespace

MappedRun map_run(const Translation& translation, const LiteralRun& run) try {
  return Mapping(translation, run).search();
} catch (const TooManyChoices&) {
  return {MappedRun::kUndecided};
}

}  // namespace ringcheck::induction
