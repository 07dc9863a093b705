#include "compiler/profile/profile.h"

#include <xxhash.h>

#include <bit>
#include <functional>
#include <unordered_map>

#include "compiler/native_model.h"
#include "compiler/profile/holders.h"
#include "compiler/pull/bit_set.h"

namespace ringcheck {
namespace {

using compiler::Holder;
using Holders = std::vector<size_t>;  // Indices.

constexpr size_t kMostStates = 400'000;
constexpr size_t kMostWords = size_t{4} << 20U;  // Of all sampled states.
constexpr size_t kMostValues = 24'000'000;       // States times holders.
constexpr uint64_t kMostWork = 1'000'000'000;    // As Expansion::work.
constexpr size_t kMostGrowth = 10;
constexpr size_t kBatchStates = 256;
constexpr size_t kMostCandidates = 64;
constexpr size_t kMostSources = 8;
constexpr double kLeastFactor = 1.05;

// Takes up to `most` hashes.
class HashSet {
 public:
  explicit HashSet(size_t most) : slots_(std::bit_ceil(2 * most)) {}

  // True if it is new.
  bool insert(uint64_t hash) {
    const uint64_t stored = hash | 1U;
    for (size_t slot = hash >> 32U;; ++slot) {
      uint64_t& held = slots_[slot & (slots_.size() - 1)];
      if (held == stored) return false;
      if (held == 0) {
        held = stored;
        return true;
      }
    }
  }

 private:
  std::vector<uint64_t> slots_;
};

uint64_t most_delivered(const Model& model, std::span<const uint64_t> records) {
  uint64_t most = 0;
  for (size_t at = 0; at < records.size(); at += model.state_words()) {
    uint64_t sum = 0;
    for (const BitField field : model.progress_fields()) sum += value_of(field, &records[at]);
    most = std::max(most, sum);
  }
  return most;
}

// Gives the records of as many whole levels as the limits allow, or as are enough, and describes them in
// `profile`. Part of a level counts only if the whole ones are next to nothing beside it.
std::vector<uint64_t> first_levels(const Model& model, size_t most_states, Profile& profile,
                                   const std::function<bool()>& is_enough) {
  const size_t words = model.state_words();
  std::vector<uint64_t> records;
  records.reserve(most_states * words);  // So that a batch stays in place while its successors are added.
  HashSet seen(most_states + 1);
  const auto add = [&](std::span<const uint64_t> state) {
    if (!seen.insert(XXH3_64bits(state.data(), state.size_bytes()))) return true;
    if (records.size() == most_states * words) return false;
    records.insert(records.end(), state.begin(), state.end());
    return true;
  };
  const std::unique_ptr<Expander> expander = model.expander();
  uint64_t work = 0;
  const auto add_successors = [&](std::span<const uint64_t> batch) {
    for (Expansion part = expander->take_steps(batch);; part = expander->resume()) {
      for (size_t at = 0; at < part.records.size(); at += words) {
        if (!add(part.records.subspan(at, words))) return false;
      }
      work += part.work;
      if (work > kMostWork) return false;
      if (!part.unfinished) return true;
    }
  };
  add(model.initial_state());
  for (size_t next = 0;; ++profile.depth) {
    const size_t level_end = records.size();
    profile.states = level_end / words;
    profile.delivered = std::max(profile.delivered, most_delivered(model, std::span(records).subspan(next)));
    if (is_enough()) return records;
    while (next < level_end) {
      const size_t size = std::min(kBatchStates * words, level_end - next);
      if (!add_successors(std::span(records).subspan(next, size))) {
        if (records.size() > kMostGrowth * level_end) {
          profile.states = records.size() / words;
          profile.delivered = most_delivered(model, records);
          ++profile.depth;
        }
        records.resize(profile.states * words);
        return records;
      }
      next += size;
    }
    profile.whole = records.size() == level_end;
    if (profile.whole) return records;
  }
}

// Distinct states, less what has been forgotten. A state's hash is a sum with a term for each holder, so
// forgetting one is a subtraction.
class Remembered {
 public:
  Remembered(const std::vector<Holder>& holders, std::span<const uint64_t> records, size_t words)
      : holders_(holders) {
    for (size_t at = 0; at < records.size(); at += words) {
      State& state = states_.emplace_back(State{&records[at]});
      for (size_t holder = 0; holder < holders.size(); ++holder) state.hash += term(state, holder);
    }
  }

  uint64_t values_of(size_t holder) const {
    return distinct([&](const State& state) { return term(state, holder); });
  }

  // Those of `others` whose values can be told from the holder's, which is one of them.
  Holders implied_by(size_t holder, Holders others) const {
    std::unordered_map<uint64_t, const State*> first_with_value;
    for (const State& state : states_) {
      if (others.size() == 1) break;
      const State& first = *first_with_value.try_emplace(term(state, holder), &state).first->second;
      std::erase_if(others, [&](size_t other) { return term(state, other) != term(first, other); });
    }
    return others;
  }

  uint64_t states_without(const Holders& holders) const {
    return distinct([&](const State& state) { return hash_without(state, holders); });
  }

  void forget(const Holders& holders) {
    for (State& state : states_) state.hash = hash_without(state, holders);
    HashSet seen(states_.size());
    std::erase_if(states_, [&](const State& state) { return !seen.insert(state.hash); });
  }

  uint64_t states() const { return states_.size(); }

 private:
  struct State {
    const uint64_t* words = nullptr;
    uint64_t hash = 0;
  };

  uint64_t term(const State& state, size_t holder) const {
    const uint64_t value = holders_[holder].value(state.words);
    return XXH3_64bits_withSeed(&value, sizeof value, holder);
  }

  uint64_t hash_without(const State& state, const Holders& holders) const {
    uint64_t hash = state.hash;
    for (const size_t holder : holders) hash -= term(state, holder);
    return hash;
  }

  template <typename Hash>
  uint64_t distinct(const Hash& hash_of) const {
    std::vector<uint64_t> hashes(states_.size());  // All first, so that the set's cache misses overlap.
    std::ranges::transform(states_, hashes.begin(), hash_of);
    HashSet seen(hashes.size());
    return std::ranges::count_if(hashes, [&](uint64_t hash) { return seen.insert(hash); });
  }

  const std::vector<Holder>& holders_;
  std::vector<State> states_;
};

struct Candidate {
  size_t holder = 0;
  Holders implied;  // Itself too. Forgetting it would gain nothing while a copy was remembered.
  StateSource source;
};

// The holders that vary, those with the most values first.
std::vector<Candidate> candidates_among(const std::vector<Holder>& holders, const Remembered& remembered) {
  std::vector<Candidate> candidates;
  Holders varying;
  for (size_t holder = 0; holder < holders.size(); ++holder) {
    const uint64_t values = remembered.values_of(holder);
    if (values == 1) continue;
    varying.push_back(holder);
    candidates.push_back({holder, {}, {holders[holder].kind, holders[holder].name, values}});
  }
  std::ranges::sort(candidates, [](const Candidate& a, const Candidate& b) {
    return std::tie(b.source.values, a.holder) < std::tie(a.source.values, b.holder);
  });
  candidates.resize(std::min(candidates.size(), kMostCandidates));
  for (Candidate& candidate : candidates) {
    candidate.implied = remembered.implied_by(candidate.holder, varying);
    candidate.source.alone = candidate.source.left = remembered.states_without(candidate.implied);
  }
  return candidates;
}

std::vector<StateSource> greatest_sources(const std::vector<Holder>& holders, Remembered& remembered) {
  std::vector<Candidate> candidates = candidates_among(holders, remembered);
  std::vector<StateSource> sources;
  while (!candidates.empty() && sources.size() < kMostSources) {
    Candidate best =
        *std::ranges::min_element(candidates, {}, [](const Candidate& each) { return each.source.left; });
    if (static_cast<double>(remembered.states()) < kLeastFactor * static_cast<double>(best.source.left))
      break;
    for (const size_t other : best.implied) {
      if (other != best.holder) best.source.implies.emplace_back(holders[other].kind, holders[other].name);
    }
    best.source.lines = holders[best.holder].lines;
    sources.push_back(best.source);
    remembered.forget(best.implied);
    const auto is_forgotten = [&](size_t holder) { return std::ranges::count(best.implied, holder) != 0; };
    std::erase_if(candidates, [&](const Candidate& each) { return is_forgotten(each.holder); });
    for (Candidate& other : candidates) {
      std::erase_if(other.implied, is_forgotten);
      other.source.left = remembered.states_without(other.implied);
    }
  }
  return sources;
}

}  // namespace

Profile profile_states(const Program& program) {
  const compiler::NativeModel model(program, {kHasty}, {});
  if (model.initial_violation()) return {.whole = true};
  const std::vector<Holder> holders = holders_of(model.plan, model.layout);
  const size_t words = model.state_words();
  Profile profile;
  const std::vector<uint64_t> records =
      first_levels(model, std::min({kMostStates, kMostWords / words, kMostValues / (holders.size() + 1)}),
                   profile, [] { return false; });
  Remembered remembered(holders, records, words);
  profile.sources = greatest_sources(holders, remembered);
  return profile;
}

std::optional<uint64_t> states_to_pass(const Program& program, const Profile& sample, uint64_t most) {
  const compiler::NativeModel model(program, {kHasty}, {});
  if (model.initial_violation() || most == 0) return {};
  Profile own;
  bool passed = false;
  first_levels(model, std::min(most, kMostWords / model.state_words()), own, [&] {
    return passed = !sample.whole && (own.depth >= sample.depth || own.delivered > sample.delivered);
  });
  return passed || own.whole ? std::optional(own.states) : std::nullopt;
}

}  // namespace ringcheck
