// A step is *inside* if a cycle that starves the goal can have it: it lacks the goal, and neither delivers
// nor spends a fault, which no run does for ever. A *region* is all new states that inside steps reach from a
// few roots. What any other step leads to is a later root. So each state is expanded once, and no inside step
// leads from an earlier region to a later one. A cycle of inside steps thus lies within one region, and the
// steps of a region are dropped once it has been judged. What stays of a state is its fingerprint, and only
// until all that wait have more deliveries.
//
// A large region is also judged as it grows, so that a short cycle hides behind no large variant.
//
// Where one outgrows the memory, there is a search *by depth*, which is slower. It follows inside steps
// depth first from each root, and finds their strongly connected sets by Gabow's algorithm. A cycle lies
// within one set, so only the sets that are still open need their steps. Those that are complete make up the
// regions.
#include "cycles/search.h"

#include <unordered_map>

#include "cycles/lineage.h"
#include "cycles/region.h"
#include "cycles/store.h"

namespace ringcheck::cycles {
namespace {

constexpr uint32_t kLeastRegion = 4096;  // A smaller one takes more roots, to fill the batches.
constexpr uint64_t kGrowthBetweenLooks = 4;
constexpr uint64_t kStatesToOptimise = 100'000;

class RegionSearch {
 public:
  RegionSearch(Steps& steps, uint32_t goal, const Limits& limits)
      : steps_(steps),
        goal_(goal),
        limits_(limits),
        words_(steps.model.state_words()),
        hasher_(words_, steps.model.progress_fields()),
        store_(words_, limits.memory_bytes, limits.scratch) {}

  Searched run() {
    try {
      const std::vector<uint64_t> initial = steps_.initial_state();
      store_.put_off(initial.data(), name_of(initial.data()));
      found_.end = limits_.by_depth ? go_by_depth() : go_through_regions();
    } catch (const std::bad_alloc&) {
      found_.end = Searched::kNoRoom;
      found_.has_large_region = !limits_.by_depth && region_.bytes() > limits_.memory_bytes / 4;
    }
    // A cycle may look fair only for the steps that were abandoned.
    if (is_too_narrow()) found_.end = Searched::kTooNarrow;
    return found_;
  }

 private:
  // A state of an open set has a *place*, in the order in which they were met.
  struct Frame {
    uint32_t place = 0;
    size_t first_untried = 0;
    size_t first_step = 0;  // Of `inside_`, which has the steps among places.
  };
  struct Untried {
    Store::Name name;
    uint32_t label = 0;
  };
  struct Hash {
    size_t operator()(shard::Fingerprint fingerprint) const { return fingerprint.high; }
  };

  bool is_too_narrow() const { return steps_.coverage()[Points::kTooNarrow] != 0; }

  Store::Name name_of(const uint64_t* state) const {
    return {hasher_.fingerprint(state), hasher_.progress(state)};
  }

  Searched::End go_through_regions() {
    for (uint64_t look_at = kLeastRegion; found_.states <= limits_.max_states;) {
      const std::span<const uint64_t> batch = store_.entered.pop();
      if (!batch.empty()) {
        expand(batch);
        if (region_.closed() < look_at * kGrowthBetweenLooks) continue;
        if (has_cycle()) return Searched::kCycle;
        look_at = region_.closed();
      } else if (region_.closed() >= kLeastRegion || !enter_roots()) {
        if (region_.closed() == 0) return Searched::kNoCycle;
        if (has_cycle()) return Searched::kCycle;
        region_ = {};
        look_at = kLeastRegion;
      }
    }
    return Searched::kStateLimit;
  }

  Searched::End go_by_depth() {
    for (std::span<const uint64_t> roots; !(roots = store_.roots.pop()).empty();) {
      for (size_t at = 0; at < roots.size(); at += words_) {
        if (const Store::Name name = name_of(&roots[at]); store_.mark_root(name)) descend(&roots[at], name);
        while (!frames_.empty()) {
          untried_.size() > frames_.back().first_untried ? try_next() : ascend();
          if (found_.states > limits_.max_states) return Searched::kStateLimit;
          if (region_.closed() < kLeastRegion) continue;
          if (has_cycle()) return Searched::kCycle;
          region_ = {};
        }
      }
    }
    return has_cycle() ? Searched::kCycle : Searched::kNoCycle;
  }

  void descend(const uint64_t* state, Store::Name name) {
    constexpr size_t kBytesOfAPlace = 128;
    constexpr uint64_t kStatesBetweenTidies = 256;
    if (open_.size() == UINT32_MAX) throw std::bad_alloc();
    const auto place = static_cast<uint32_t>(open_.size());
    count_state();
    open_.push_back(name.fingerprint);
    places_.emplace(name.fingerprint, place);
    firsts_of_sets_.push_back(place);
    frames_.push_back({place, untried_.size(), inside_.size()});
    steps_.expand({state, words_}, goal_,
                  [&](std::span<const uint64_t> successors, std::span<const Steps::Taken> taken) {
                    for (size_t index = 0; index < taken.size(); ++index) {
                      const std::span<const uint64_t> next = successors.subspan(index * words_, words_);
                      if (taken[index].label == Steps::kOutside || !can_recur(state, next.data())) {
                        store_.put_off(next.data(), name_of(next.data()));
                      } else {
                        untried_.push_back({name_of(next.data()), taken[index].label});
                        untried_states_.insert(untried_states_.end(), next.begin(), next.end());
                      }
                    }
                  });
    if (found_.states % kStatesBetweenTidies == 0) {
      tidy(open_.size() * kBytesOfAPlace + inside_.capacity() * sizeof(Region::Step) +
           untried_.capacity() * (sizeof(Untried) + words_ * sizeof(uint64_t)));
    }
  }

  void try_next() {
    const auto [name, label] = untried_.back();
    const std::vector<uint64_t> state(untried_states_.end() - static_cast<ptrdiff_t>(words_),
                                      untried_states_.end());
    untried_.pop_back();
    untried_states_.resize(untried_.size() * words_);
    if (const auto open = places_.find(name.fingerprint); open != places_.end()) {
      inside_.push_back({frames_.back().place, open->second, label});
      while (firsts_of_sets_.back() > open->second) firsts_of_sets_.pop_back();
    } else if (store_.mark(name)) {
      inside_.push_back({frames_.back().place, static_cast<uint32_t>(open_.size()), label});
      descend(state.data(), name);
    }
  }

  // If the state is the first of its set, that is complete.
  void ascend() {
    const Frame frame = frames_.back();
    frames_.pop_back();
    if (firsts_of_sets_.back() != frame.place) return;
    firsts_of_sets_.pop_back();
    std::vector<Region::Step> steps(inside_.begin() + static_cast<ptrdiff_t>(frame.first_step),
                                    inside_.end());
    const uint32_t shift = region_.closed() - frame.place;
    for (Region::Step& step : steps) step = {step.from + shift, step.to + shift, step.label};
    for (const shard::Fingerprint state : std::span(open_).subspan(frame.place)) {
      places_.erase(state);
      region_.states.add(state);
    }
    region_.close(open_.size() - frame.place, steps);
    open_.resize(frame.place);
    inside_.resize(frame.first_step - (frames_.empty() ? 0 : 1));  // With the step that led to it.
  }

  void tidy(size_t other_bytes) {
    store_.tidy(other_bytes + region_.bytes() + steps_.labels.bytes());
    if (limits_.progress) limits_.progress(found_.states);
  }

  // It also ends a search that is void.
  bool has_cycle() {
    std::optional<Region::Cycle> cycle = region_.find_fair_cycle(steps_.labels);
    if (!cycle) return is_too_narrow();
    found_.start = cycle->start;
    found_.cycle = std::move(cycle->steps);
    return true;
  }

  // False if there are none.
  bool enter_roots() {
    const std::span<const uint64_t> roots = store_.roots.pop();
    for (size_t at = 0; at < roots.size(); at += words_) {
      if (const Store::Name name = name_of(&roots[at]); store_.enter_root(&roots[at], name)) number(name);
    }
    return !roots.empty();
  }

  void count_state() {
    if (++found_.states == kStatesToOptimise) steps_.model.optimise();
  }

  uint32_t number(Store::Name name) {
    count_state();
    return region_.states.add(name.fingerprint);
  }

  bool can_recur(const uint64_t* from, const uint64_t* to) const {
    const auto stays = [&](BitField field) { return value_of(field, from) == value_of(field, to); };
    return std::ranges::all_of(steps_.model.progress_fields(), stays) &&
           std::ranges::all_of(steps_.model.fault_fields(), stays);
  }

  void expand(std::span<const uint64_t> batch) {
    inside_.clear();
    steps_.expand(batch, goal_,
                  [&](std::span<const uint64_t> successors, std::span<const Steps::Taken> taken) {
                    names_.clear();
                    for (size_t at = 0; at < successors.size(); at += words_)
                      region_.states.prefetch(names_.emplace_back(name_of(&successors[at])).fingerprint);
                    for (size_t index = 0; index < taken.size(); ++index)
                      file(&batch[taken[index].record * words_], &successors[index * words_], names_[index],
                           taken[index]);
                  });
    region_.close(batch.size() / words_, inside_);
    tidy(0);
  }

  void file(const uint64_t* from, const uint64_t* state, Store::Name name, const Steps::Taken& taken) {
    uint32_t to = region_.states.find(name.fingerprint);
    if (taken.label == Steps::kOutside || !can_recur(from, state)) {
      if (to == StateIndex::kAbsent) store_.put_off(state, name);
      return;
    }
    if (to == StateIndex::kAbsent && store_.enter(state, name)) to = number(name);
    if (to != StateIndex::kAbsent) inside_.push_back({region_.closed() + taken.record, to, taken.label});
  }

  Steps& steps_;
  const uint32_t goal_;
  const Limits& limits_;
  const size_t words_;
  const shard::Fingerprinter hasher_;
  Store store_;
  Region region_;
  Searched found_;
  std::vector<Store::Name> names_;
  std::vector<Region::Step> inside_;

  // By depth.
  std::vector<shard::Fingerprint> open_;  // By place.
  std::unordered_map<shard::Fingerprint, uint32_t, Hash> places_;
  std::vector<uint32_t> firsts_of_sets_;
  std::vector<Frame> frames_;
  std::vector<Untried> untried_;
  std::vector<uint64_t> untried_states_;
};

}  // namespace

Searched search(Steps& steps, uint32_t goal, const Limits& limits) {
  return RegionSearch(steps, goal, limits).run();
}

std::vector<StepId> path_to(Steps& steps, shard::Fingerprint state, const Limits& limits) {
  const size_t words = steps.model.state_words();
  const shard::Fingerprinter hasher(words, steps.model.progress_fields());
  Store store(words, limits.memory_bytes, limits.scratch);
  Lineage lineage(limits.scratch);
  bool is_there = false;
  const auto meet = [&](const uint64_t* successor, uint64_t parent, StepId step) {
    const Store::Name name{hasher.fingerprint(successor), hasher.progress(successor)};
    if (is_there || !store.enter(successor, name)) return;
    lineage.add(parent, step);
    is_there = name.fingerprint == state;
  };
  meet(steps.initial_state().data(), 0, 0);
  uint64_t expanded = 0;
  while (!is_there) {
    const std::span<const uint64_t> batch = store.entered.pop();
    check_own_work(!batch.empty(), "no path leads to a cycle that was found");
    steps.expand(batch, kNone,
                 [&](std::span<const uint64_t> successors, std::span<const Steps::Taken> taken) {
                   for (size_t each = 0; each < taken.size(); ++each)
                     meet(&successors[each * words], expanded + taken[each].record, taken[each].step);
                 });
    expanded += batch.size() / words;
    store.tidy(lineage.bytes());
    if (limits.progress) limits.progress(lineage.size());
  }
  return lineage.path_to_last();
}

}  // namespace ringcheck::cycles
