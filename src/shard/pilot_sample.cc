#include "shard/pilot_sample.h"

#include <algorithm>
#include <map>
#include <memory>
#include <string>
#include <unordered_map>

#include "shard/fingerprint.h"
#include "shard/keys.h"
#include "shard/shard.h"

namespace ringcheck::shard {
namespace {

// The search stops at the first of these.
constexpr size_t kPilotWidth = 12'000;
constexpr size_t kPilotStates = 400'000;
constexpr size_t kPilotLevels = 5'000;

constexpr size_t kSampledStates = 2'048;
constexpr size_t kNarrowingFactor = 8;
constexpr size_t kMaxParts = 64;

struct PilotLevel {
  size_t width = 0;
  std::string states;
};

std::vector<PilotLevel> search_first_levels(const Model& model) {
  Shard shard(std::shared_ptr<const Model>(std::shared_ptr<void>(), &model), {});
  shard.set_routes(std::vector{kRouteHere});
  shard.seed();
  shard.advance();
  std::vector<PilotLevel> levels;
  for (size_t states = 0; shard.unexpanded() > 0;) {
    levels.push_back({shard.unexpanded()});
    shard.encode_frontier(0, levels.back().states);
    states += shard.unexpanded();
    if (shard.unexpanded() >= kPilotWidth || states >= kPilotStates || levels.size() >= kPilotLevels) break;
    shard.expand(shard.unexpanded());
    shard.advance();
  }
  return levels;
}

class Sampler {
 public:
  explicit Sampler(const Model& model)
      : expander_(model.expander()), words_(model.state_words()), fingerprinter_(words_, {}) {
    const size_t components = model.components().size();
    masks_.assign(std::min(components, kMaxParts), std::vector<uint64_t>(words_));
    for (size_t index = 0; index < components; ++index) {
      std::vector<uint64_t>& mask = masks_[index * masks_.size() / components];
      for (size_t word = 0; word < words_; ++word) mask[word] |= model.components()[index].mask[word];
    }
  }

  const std::vector<std::vector<uint64_t>>& masks() const { return masks_; }

  // The states with the least fingerprints, whatever order they were found in.
  std::map<uint64_t, std::vector<uint64_t>> pick(const PilotLevel& level) const {
    const std::vector<uint64_t> states = decode_states(level.states, words_).value();
    const uint64_t limit = UINT64_MAX / std::max(level.width, kSampledStates) * kSampledStates;
    std::map<uint64_t, std::vector<uint64_t>> picked;
    for (size_t at = 0; at < states.size(); at += words_) {
      const uint64_t key = fingerprinter_.fingerprint(&states[at]).high;
      if (key <= limit) picked.try_emplace(key, &states[at], &states[at] + words_);
    }
    return picked;
  }

  LevelSample sample(const PilotLevel& level) const {
    LevelSample sample = {level.width, std::vector<std::vector<uint64_t>>(masks_.size())};
    for (const auto& [key, state] : pick(level)) {
      for (size_t part = 0; part < masks_.size(); ++part) {
        uint64_t hash = part;
        for (size_t word = 0; word < words_; ++word) {
          if (masks_[part][word] != 0) hash = KeyStream(hash ^ (state[word] & masks_[part][word])).next();
        }
        sample.hashes[part].push_back(hash);
      }
    }
    return sample;
  }

  // A step that no mask can skip has no rival. Other steps into one state are taken to be all rivals.
  std::vector<Rivals> rivals(const PilotLevel& before, const PilotLevel& level) {
    std::unordered_map<uint64_t, std::vector<PartSet>> steps_into;
    for (const auto& [key, state] : pick(level)) steps_into[key];
    std::map<PartSet, size_t> unskippable;
    const std::vector<uint64_t> parents = decode_states(before.states, words_).value();
    for (size_t at = 0; at < parents.size(); at += words_) {
      const uint64_t* parent = &parents[at];
      std::vector<uint64_t> forced;
      for_each_child(parent, ~uint64_t{0}, [&](uint64_t key, const uint64_t* child) {
        forced.push_back(key);
        ++unskippable[changed_parts(parent, child)];
      });
      for_each_child(parent, 0, [&](uint64_t key, const uint64_t* child) {
        const auto found = steps_into.find(key);
        if (found != steps_into.end() && std::ranges::count(forced, key) == 0) {
          found->second.push_back(changed_parts(parent, child));
        }
      });
    }
    std::map<std::vector<PartSet>, size_t> counts;
    for (auto& [key, steps] : steps_into) {
      std::ranges::sort(steps);
      if (!steps.empty()) ++counts[steps];
    }
    std::vector<Rivals> rivals;
    rivals.reserve(counts.size() + unskippable.size());
    for (const auto& [steps, count] : counts) rivals.push_back({steps, ratio(count, steps_into.size())});
    for (const auto& [step, count] : unskippable) rivals.push_back({{step}, ratio(count, before.width)});
    return rivals;
  }

 private:
  static double ratio(size_t part, size_t whole) {
    return static_cast<double>(part) / static_cast<double>(whole);
  }

  template <typename Visit>
  void for_each_child(const uint64_t* state, uint64_t skip_mask, Visit visit) {
    record_.assign(state, state + words_);
    record_.push_back(skip_mask);
    const std::span<const uint64_t> children = expander_->expand(record_).records;
    for (size_t at = 0; at < children.size(); at += words_ + 1) {
      visit(fingerprinter_.fingerprint(&children[at]).high, &children[at]);
    }
  }

  PartSet changed_parts(const uint64_t* from, const uint64_t* to) const {
    PartSet parts = 0;
    for (size_t word = 0; word < words_; ++word) {
      if (from[word] == to[word]) continue;
      for (size_t part = 0; part < masks_.size(); ++part) {
        if (((from[word] ^ to[word]) & masks_[part][word]) != 0) parts |= PartSet{1} << part;
      }
    }
    return parts;
  }

  std::unique_ptr<Expander> expander_;
  std::vector<uint64_t> record_;
  size_t words_;
  Fingerprinter fingerprinter_;
  std::vector<std::vector<uint64_t>> masks_;
};

}  // namespace

PilotSample take_pilot_sample(const Model& model) {
  const std::vector<PilotLevel> levels = search_first_levels(model);
  const auto wide = std::ranges::max_element(levels, {}, &PilotLevel::width);
  auto narrow = wide;
  while (narrow != levels.begin() && narrow->width * kNarrowingFactor > wide->width) --narrow;
  Sampler sampler(model);
  PilotSample sample = {sampler.masks(), sampler.sample(*wide), sampler.sample(*narrow)};
  if (wide != levels.begin()) sample.rivals = sampler.rivals(*(wide - 1), *wide);
  return sample;
}

}  // namespace ringcheck::shard
