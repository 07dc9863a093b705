#include "search/trace/leap.h"

#include <algorithm>
#include <memory>
#include <string>

#include "search/common/encoding.h"
#include "search/common/ledger.h"
#include "search/links/frame.h"
#include "search/trace/beam.h"

namespace ringcheck::search {
namespace {

constexpr uint32_t kFirstWidth = 16;
constexpr uint32_t kMostStates = 1 << 22;  // In all steps of one beam. It keeps the way to each.

std::optional<Hop> hop_to(const Trail& trail, const Model& model, const std::stop_token& stop) {
  const std::unique_ptr<Expander> expander = model.expander();
  const uint32_t widest = std::min(widest_beam(model.state_words()), kMostStates / trail.level);
  Guide guide(trail.state, trail.level);
  for (uint32_t width = kFirstWidth;; width = std::min(kWidening * width, widest)) {
    Nearest start(guide, width);
    start.offer(model.initial_state());
    Beam beam(*expander, std::move(start));
    while (beam.work()) {
      if (stop.stop_requested()) return std::nullopt;
    }
    if (std::optional<Hop> hop = beam.hop(); hop || width >= widest) return hop;
    guide.begin_runs(model.initial_state());
    while (guide.learn(*expander)) {
      if (stop.stop_requested()) return std::nullopt;
    }
  }
}

}  // namespace

std::optional<SearchOutcome> leap(const Model& model, std::string_view identity,
                                  std::span<const uint8_t> walk, const std::stop_token& stop) {
  Knowledge knowledge{.ledger = Ledger(job_of(identity))};
  const std::optional<News> news = decode<News>(std::string(walk.begin(), walk.end()));
  if (!news || !knowledge.learn(*news, model.state_words())) return std::nullopt;
  std::optional<Ending>& ending = knowledge.ending;
  if (!ending || !ending->trail) return std::nullopt;
  if (Trail& trail = *ending->trail; trail.level > 0) {
    const std::optional<Hop> hop = hop_to(trail, model, stop);
    if (!hop || hop->steps.size() != trail.level) return std::nullopt;
    trail.steps.insert(trail.steps.end(), hop->steps.begin(), hop->steps.end());
  }
  return knowledge.outcome_of(*ending);
}

}  // namespace ringcheck::search
