#include "search/trace/leap.h"

#include <algorithm>
#include <memory>
#include <string>

#include "search/common/encoding.h"
#include "search/links/frame.h"
#include "search/trace/beam.h"

namespace ringcheck::search {
namespace {

constexpr uint32_t kFirstWidth = 16;
constexpr uint32_t kMostStates = 1 << 22;  // In all steps of one beam. It keeps the way to each.

constexpr uint64_t kMostGuideWords = 1 << 14;  // Steps times a state's words. A guide learns 2 KiB for each.
constexpr uint64_t kMostTimesTheSearch = 16;

std::optional<Hop> hop_by_beam(const Trail& trail, const Model& model, const std::stop_token& stop) {
  const std::unique_ptr<Expander> expander = model.expander();
  const uint32_t widest = std::min(widest_beam(model.state_words()), kMostStates / trail.level + 1);
  Guide guide(trail.state, trail.level);
  for (uint32_t width = kFirstWidth;; width = std::min(kWidening * width, widest)) {
    Nearest start(guide, width);
    start.offer(model.initial_state());
    Beam beam(*expander, std::move(start));
    while (beam.work()) {
      if (stop.stop_requested()) return std::nullopt;
    }
    if (std::optional<Hop> hop = beam.hop(); hop || width >= widest) return hop;
    if (trail.level * model.state_words() <= kMostGuideWords) guide.begin_runs(model.initial_state());
    while (guide.learn(*expander)) {
      if (stop.stop_requested()) return std::nullopt;
    }
  }
}

uint64_t hash_of_state(std::span<const uint64_t> state) {
  return checksum({reinterpret_cast<const char*>(state.data()), state.size_bytes()}, 0);
}

// The least depth at which each state was met, until another takes its slot.
class MetStates {
 public:
  explicit MetStates(uint64_t slots) : slots_(std::max<uint64_t>(slots, 1)) {}

  // False if it was met before with as many steps left.
  bool add(std::span<const uint64_t> state, uint32_t depth) {
    const uint64_t hash = hash_of_state(state);
    const Slot met{static_cast<uint32_t>(hash >> 32), depth};
    Slot& slot = slots_[hash % slots_.size()];
    if (slot.tag == met.tag && slot.depth <= depth) return false;
    slot = met;
    return true;
  }

 private:
  struct Slot {
    uint32_t tag = 0;
    uint32_t depth = UINT32_MAX;
  };
  std::vector<Slot> slots_;
};

std::optional<Hop> hop_depth_first(uint64_t target, uint32_t length, const Model& model, uint64_t states,
                                   uint64_t table_bytes, const std::stop_token& stop) {
  const std::unique_ptr<Expander> expander = model.expander();
  const size_t words = model.state_words();
  MetStates met(std::min(table_bytes / 8, 4 * states));
  const std::span<const uint64_t> initial = model.initial_state();
  std::vector<uint64_t> stack(initial.begin(), initial.end());
  std::vector<std::pair<uint32_t, StepId>> ways = {{}};  // To each of those: its depth, and its last step.
  std::vector<StepId> path(length + 1);                  // By depth.
  std::vector<uint64_t> state;
  bool has_arrived = false;
  for (uint64_t left = kMostTimesTheSearch * states; left > 0 && !ways.empty() && !stop.stop_requested();
       --left) {
    const uint32_t depth = ways.back().first + 1;
    path[depth - 1] = ways.back().second;
    ways.pop_back();
    state.assign(stack.end() - std::ssize(initial), stack.end());
    stack.resize(stack.size() - words);
    finish_batch(*expander, expander->take_steps(state), [&](const Expansion& part) {
      for (size_t index = 0; index < part.origins.size() && !has_arrived; ++index) {
        const auto next = part.records.subspan(index * words, words);
        if (depth == length) {
          path[depth] = part.origins[index].step;
          has_arrived = hash_of_state(next) == target;
        } else if (met.add(next, depth)) {
          stack.insert(stack.end(), next.begin(), next.end());
          ways.emplace_back(depth, part.origins[index].step);
        }
      }
    });
    if (has_arrived) return Hop{.steps = {path.rbegin(), path.rend() - 1}};
  }
  return std::nullopt;
}

}  // namespace

std::vector<uint8_t> note_of_walk(const Knowledge& knowledge, std::string_view identity) {
  constexpr size_t kMostWords = 4096;
  constexpr size_t kMostSteps = 1 << 16;
  const Trail& trail = knowledge.ending.value().trail.value();
  if (trail.steps.size() > kMostSteps) return {};
  const bool is_deep = knowledge.ledger.size() > NotedWalk::kMostLevels;
  NotedWalk walk{job_of(identity), knowledge.news_from(is_deep ? knowledge.ledger.size() : 0),
                 knowledge.outcome_of(*knowledge.ending), hash_of_state(trail.state)};
  if (trail.state.size() > kMostWords) walk.news.ending.value().trail.value().state.clear();
  walk.news.history = {};
  walk.outcome.violation.value().path.clear();
  if (is_deep) walk.outcome.level_widths.clear();
  const std::string bytes = encode(walk);
  return {bytes.begin(), bytes.end()};
}

std::optional<SearchOutcome> leap(const Model& model, std::string_view identity,
                                  std::span<const uint8_t> walk, uint64_t table_bytes,
                                  const std::stop_token& stop) {
  std::optional<NotedWalk> noted = decode<NotedWalk>(std::string(walk.begin(), walk.end()));
  if (!noted || noted->job != job_of(identity) || noted->outcome.verdict != Verdict::kViolation ||
      !noted->outcome.violation || !noted->news.ending || !noted->news.ending->trail)
    return std::nullopt;
  Trail& trail = *noted->news.ending->trail;
  if (trail.level > 0) {
    std::optional<Hop> hop;
    if (trail.state.size() == model.state_words()) hop = hop_by_beam(trail, model, stop);
    if (!hop)
      hop = hop_depth_first(noted->target, trail.level, model, noted->outcome.states, table_bytes, stop);
    if (!hop || hop->steps.size() != trail.level) return std::nullopt;
    trail.steps.insert(trail.steps.end(), hop->steps.begin(), hop->steps.end());
  }
  noted->outcome.violation->path.assign(trail.steps.rbegin(), trail.steps.rend());
  return std::move(noted->outcome);
}

}  // namespace ringcheck::search
