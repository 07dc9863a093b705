// A step is *inside* if a cycle that starves the goal can have it: it lacks the goal, and neither delivers
// nor spends a fault, which no run does for ever. A *region* is all new states that inside steps reach from a
// few roots. What any other step leads to is a later root. So each state is expanded once, and no inside step
// leads from an earlier region to a later one. A cycle of inside steps thus lies within one region, and the
// steps of a region are dropped once it has been judged. What stays of a state is its fingerprint, and only
// until all that wait have more deliveries.
//
// A large region is also judged as it grows, so that a short cycle hides behind no large variant.
#include "cycles/search.h"

#include "cycles/region.h"
#include "cycles/store.h"

namespace ringcheck::cycles {
namespace {

constexpr uint32_t kLeastRegion = 4096;  // A smaller one takes more roots, to fill the batches.
constexpr uint64_t kGrowthBetweenLooks = 4;
constexpr uint64_t kStatesToOptimise = 100'000;

uint64_t field_of(const uint64_t* state, BitField field) {
  return state[field.word] >> field.shift & ~uint64_t{0} >> (64 - field.bits);
}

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
      found_.end = go_through_regions();
    } catch (const std::bad_alloc&) {
      found_.end = Searched::kNoRoom;
    }
    // A cycle may look fair only for the steps that were abandoned.
    if (is_too_narrow()) found_.end = Searched::kTooNarrow;
    return found_;
  }

 private:
  bool is_too_narrow() const { return steps_.coverage()[Points::kTooNarrow] != 0; }

  Store::Name name_of(const uint64_t* state) const {
    return {hasher_.fingerprint(state), hasher_.progress(state)};
  }

  Searched::End go_through_regions() {
    const std::vector<uint64_t> initial = steps_.initial_state();
    store_.put_off(initial.data(), name_of(initial.data()));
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

  uint32_t number(Store::Name name) {
    if (++found_.states == kStatesToOptimise) steps_.model.optimise();
    return region_.states.add(name.fingerprint);
  }

  bool can_recur(const uint64_t* from, const uint64_t* to) const {
    const auto stays = [&](BitField field) { return field_of(from, field) == field_of(to, field); };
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
    store_.tidy(region_.bytes() + steps_.labels.bytes());
    if (limits_.progress) limits_.progress(found_.states);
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
};

}  // namespace

Searched search(Steps& steps, uint32_t goal, const Limits& limits) {
  return RegionSearch(steps, goal, limits).run();
}

std::vector<StepId> path_to(Steps& steps, shard::Fingerprint state) {
  const size_t words = steps.model.state_words();
  const shard::Fingerprinter hasher(words, {});
  shard::Arena arena(SIZE_MAX);
  shard::PageFile file(nullptr);
  StateQueue queue(arena, file, words);
  StateIndex index;
  std::deque<uint32_t> parents;
  std::deque<StepId> last_steps;
  const auto meet = [&](const uint64_t* successor, uint32_t parent, StepId step) {
    const shard::Fingerprint fingerprint = hasher.fingerprint(successor);
    if (index.find(fingerprint) != StateIndex::kAbsent) return;
    index.add(fingerprint);
    queue.push(successor, fingerprint, 0);
    parents.push_back(parent);
    last_steps.push_back(step);
  };
  meet(steps.initial_state().data(), 0, 0);
  for (uint32_t expanded = 0; index.find(state) == StateIndex::kAbsent;) {
    const std::span<const uint64_t> batch = queue.pop();
    check_own_work(!batch.empty(), "no path leads to a cycle that was found");
    steps.expand(batch, kNone,
                 [&](std::span<const uint64_t> successors, std::span<const Steps::Taken> taken) {
                   for (size_t each = 0; each < taken.size(); ++each)
                     meet(&successors[each * words], expanded + taken[each].record, taken[each].step);
                 });
    expanded += batch.size() / words;
  }
  std::vector<StepId> path;
  for (uint32_t at = index.find(state); at != 0; at = parents[at]) path.push_back(last_steps[at]);
  std::ranges::reverse(path);
  return path;
}

}  // namespace ringcheck::cycles
