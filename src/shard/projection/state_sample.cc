// Of a state that one call cannot expand, the first successors stand for all.
#include "shard/projection/state_sample.h"

#include <algorithm>
#include <bit>
#include <map>
#include <memory>
#include <string>
#include <unordered_set>
#include <utility>

#include "shard/encoding/fingerprint.h"
#include "shard/encoding/keys.h"
#include "shard/encoding/record_stream.h"
#include "shard/shard.h"

namespace ringcheck::shard {
namespace {

// The search stops at a finding, or at the first of these.
constexpr size_t kMostWidth = 30'000;
constexpr size_t kMostStates = 400'000;
constexpr size_t kMostLevels = 5'000;
constexpr size_t kMostLevelWords = 4 << 20;  // Of one level's successors, for variants that branch widely.
constexpr uint64_t kMostWork = 300 << 20;    // Of each stage, for variants whose steps are slow.
constexpr size_t kStatesPerLook = 16;

constexpr size_t kDiveLevels = 300;
constexpr size_t kDiveWidth = 100;
constexpr size_t kSeedsPerLevel = 3;

constexpr size_t kSampledStates = 2'048;
constexpr size_t kTrialStates = 768;
constexpr size_t kNarrowingFactor = 8;
constexpr size_t kMaxParts = 64;

struct SearchedLevel {
  size_t width = 0;
  std::vector<std::string> pieces;

  std::vector<uint64_t> states(size_t words) const {
    std::vector<uint64_t> all;
    for (const std::string& piece : pieces) {
      RecordReader(piece, words, words).read([&](std::span<const uint64_t> more) {
        all.insert(all.end(), more.begin(), more.end());
        return true;
      });
    }
    return all;
  }
};

// About `count` of the level's states, chosen by their fingerprints.
std::vector<uint64_t> pick_states(const SearchedLevel& level, size_t words, size_t count) {
  const Fingerprinter fingerprinter(words, {});
  const std::vector<uint64_t> states = level.states(words);
  const uint64_t limit = UINT64_MAX / std::max(level.width, count) * count;
  std::vector<uint64_t> picked;
  for (const uint64_t* state = states.data(); state != states.data() + states.size(); state += words) {
    if (fingerprinter.fingerprint(state).high <= limit) picked.insert(picked.end(), state, state + words);
  }
  return picked;
}

std::vector<uint64_t> some_of_each(const std::vector<std::vector<uint64_t>>& beams, size_t stride) {
  std::vector<uint64_t> records;
  for (const std::vector<uint64_t>& beam :
       std::span(beams).subspan(beams.size() / 4, (beams.size() + 1) / 2)) {
    records.insert(records.end(), beam.begin(),
                   beam.begin() + std::min(beam.size(), kSeedsPerLevel * stride));
  }
  return records;
}

// The first levels have no deliveries, credits or failovers yet, so a projection that includes those looks
// free there, and any one level has a bias of its own. This gives records from the middle half of a narrow
// beam's way.
std::vector<uint64_t> dive(const Model& model, const OnWork& on_work) {
  const size_t stride = model.state_words() + 1;
  const Fingerprinter fingerprinter(model.state_words(), {});
  const std::unique_ptr<Expander> expander = model.expander();
  expander->begin_levels(true);  // A sample needs no long search for `stuck`.
  std::vector<std::vector<uint64_t>> beams = {{model.initial_state().begin(), model.initial_state().end()}};
  beams[0].push_back(0);
  std::unordered_set<uint64_t> seen;
  for (uint64_t words_made = 0, work = 0; beams.size() <= kDiveLevels && !beams.back().empty();) {
    std::map<uint64_t, std::vector<uint64_t>> next;
    for (size_t at = 0; at < beams.back().size(); at += stride) {
      const Expansion expansion = expander->expand({&beams.back()[at], stride});
      words_made += expansion.records.size();
      work += expansion.work;
      on_work(expansion.work);
      if (!expansion.findings.empty() || words_made > kMostLevelWords || work > kMostWork)
        return some_of_each(beams, stride);
      for (const uint64_t* child = expansion.records.data();
           child != expansion.records.data() + expansion.records.size(); child += stride) {
        const uint64_t key = fingerprinter.fingerprint(child).high;
        if (!seen.contains(key)) next.try_emplace(key, child, child + stride - 1);
        if (next.size() > kDiveWidth) next.erase(std::prev(next.end()));
      }
    }
    std::vector<uint64_t>& beam = beams.emplace_back();
    for (const auto& [key, state] : next) {
      seen.insert(key);
      beam.insert(beam.end(), state.begin(), state.end());
      beam.push_back(0);
    }
  }
  return some_of_each(beams, stride);
}

std::vector<SearchedLevel> search_some_levels(const Model& model, std::span<const uint64_t> seeds,
                                              const OnWork& on_work) {
  Shard shard(std::shared_ptr<const Model>(std::shared_ptr<void>(), &model), {});
  shard.expander().begin_levels(true);
  shard.set_routes(std::vector{kRouteHere});
  seeds.empty() ? shard.seed() : shard.seed(seeds);
  if (shard.out_of_memory()) throw std::bad_alloc();
  shard.advance();
  std::vector<SearchedLevel> levels;
  for (uint64_t states = 0, work = 0; shard.unexpanded() > 0;) {
    levels.push_back({shard.unexpanded()});
    for (Shard::Cursor at; shard.encode_frontier(0, at, levels.back().pieces.emplace_back());) {
    }
    states += shard.unexpanded();
    if (shard.unexpanded() >= kMostWidth || states >= kMostStates || levels.size() >= kMostLevels) break;
    for (uint64_t counted = 0; shard.unexpanded() > 0;) {
      shard.expand(kStatesPerLook);
      if (shard.out_of_memory()) throw std::bad_alloc();
      const LevelSummary level = shard.summary();
      work += level.work - counted;
      on_work(level.work - std::exchange(counted, level.work));
      if (level.least_finding || level.given_up ||
          level.transitions * model.state_words() > kMostLevelWords || work > kMostWork)
        return levels;
    }
    shard.advance();
  }
  return levels;
}

std::vector<std::vector<uint64_t>> part_masks(const Model& model) {
  const size_t components = model.components().size();
  std::vector masks(std::min(components, kMaxParts), std::vector<uint64_t>(model.state_words()));
  for (size_t index = 0; index < components; ++index) {
    std::vector<uint64_t>& mask = masks[index * masks.size() / components];
    for (size_t word = 0; word < mask.size(); ++word) mask[word] |= model.components()[index].mask[word];
  }
  return masks;
}

LevelSample sample_level(const SearchedLevel& level, const std::vector<std::vector<uint64_t>>& masks) {
  const size_t words = masks.front().size();
  const std::vector<uint64_t> states = pick_states(level, words, kSampledStates);
  LevelSample sample = {level.width, std::vector<std::vector<uint64_t>>(masks.size())};
  for (size_t at = 0; at < states.size(); at += words) {
    for (size_t part = 0; part < masks.size(); ++part) {
      uint64_t hash = part;
      for (size_t word = 0; word < words; ++word) {
        if (masks[part][word] != 0) hash = KeyStream(hash ^ (states[at + word] & masks[part][word])).next();
      }
      sample.hashes[part].push_back(hash);
    }
  }
  return sample;
}

Widening sample_widening(const std::vector<SearchedLevel>& levels,
                         const std::vector<std::vector<uint64_t>>& masks) {
  const auto wide = std::ranges::max_element(levels, {}, &SearchedLevel::width);
  auto narrow = wide;
  while (narrow != levels.begin() && narrow->width * kNarrowingFactor > wide->width) --narrow;
  return {sample_level(*wide, masks), sample_level(*narrow, masks)};
}

std::vector<uint64_t> parents_of(const std::vector<uint64_t>& states, const SearchedLevel& before,
                                 const Model& model, const OnWork& on_work) {
  const size_t words = model.state_words();
  const Fingerprinter fingerprinter(words, {});
  std::unordered_set<uint64_t> wanted;
  for (size_t at = 0; at < states.size(); at += words)
    wanted.insert(fingerprinter.fingerprint(&states[at]).high);
  const std::unique_ptr<Expander> expander = model.expander();
  expander->begin_levels(true);
  const std::vector<uint64_t> candidates = before.states(words);
  std::vector<uint64_t> record(words + 1);
  std::vector<uint64_t> parents;
  for (size_t at = 0, work = 0; at < candidates.size() && work < kMostWork; at += words) {
    std::copy_n(&candidates[at], words, record.begin());
    const Expansion expansion = expander->expand(record);
    work += expansion.work;
    on_work(expansion.work);
    const std::span<const uint64_t> children = expansion.records;
    for (size_t child = 0; child < children.size(); child += words + 1) {
      if (!wanted.contains(fingerprinter.fingerprint(&children[child]).high)) continue;
      parents.insert(parents.end(), record.begin(), record.end());
      break;
    }
  }
  return parents;
}

}  // namespace

std::vector<uint64_t> StateSample::mask_of(PartSet parts) const {
  std::vector<uint64_t> mask(masks.front().size());
  for (; parts != 0; parts &= parts - 1) {
    for (size_t word = 0; word < mask.size(); ++word) mask[word] |= masks[std::countr_zero(parts)][word];
  }
  return mask;
}

PartSet StateSample::changed_parts(const uint64_t* from, const uint64_t* to) const {
  PartSet parts = 0;
  for (size_t part = 0; part < masks.size(); ++part) {
    for (size_t word = 0; word < masks[part].size(); ++word) {
      if (((from[word] ^ to[word]) & masks[part][word]) != 0) parts |= PartSet{1} << part;
    }
  }
  return parts;
}

StateSample take_state_sample(const Model& model, const OnWork& on_work) {
  StateSample sample = {part_masks(model)};
  sample.early = sample_widening(search_some_levels(model, {}, on_work), sample.masks);
  const std::vector<SearchedLevel> levels = search_some_levels(model, dive(model, on_work), on_work);
  const auto wide = std::ranges::max_element(levels, {}, &SearchedLevel::width);
  sample.deep = sample_widening(levels, sample.masks);
  sample.trial_states = pick_states(*wide, model.state_words(), kTrialStates);
  if (wide != levels.begin())
    sample.trial_parents = parents_of(sample.trial_states, *(wide - 1), model, on_work);
  return sample;
}

}  // namespace ringcheck::shard
