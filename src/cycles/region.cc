// A cycle lies within a strongly connected set, and one cycle can take all the arcs of that set. So if they
// all neglect one duty, no cycle there is fair. Nor is one with an arc whose debt no arc of the set pays.
// Such arcs are dropped, and what is left of the set is divided again.
#include "cycles/region.h"

#include <unordered_map>

namespace ringcheck::cycles {

class Region::Trimming {
 public:
  Trimming(const Region& region, const Labels& labels)
      : region_(region),
        labels_(labels),
        dropped_(region.arcs_.size()),
        lowest_(region.states.size(), kSettled) {}

  std::optional<Cycle> run() {
    std::fill_n(lowest_.begin(), region_.closed(), kUnseen);
    for (uint32_t root = 0; root < region_.closed(); ++root) divide_from(root);
    while (fair_.empty() && !doubtful_.empty()) {
      const std::vector<uint32_t> states = std::exchange(doubtful_, {});
      for (const uint32_t state : states) lowest_[state] = kUnseen;
      for (const uint32_t root : states) divide_from(root);
    }
    return fair_.empty() ? std::nullopt : std::optional(go_round());
  }

 private:
  static constexpr uint32_t kUnseen = 0;
  static constexpr uint32_t kSettled = UINT32_MAX;

  struct Frame {
    uint32_t state = 0;
    uint32_t height = 0;  // Of `open_`, with this state on top.
    uint32_t arc = 0;
  };

  // Tarjan's algorithm.
  void divide_from(uint32_t root) {
    const auto enter = [&](uint32_t state) {
      open_.push_back(state);
      lowest_[state] = open_.size();
      frames_.push_back({state, lowest_[state], region_.ends_[state]});
    };
    if (lowest_[root] == kUnseen) enter(root);
    while (!frames_.empty()) {
      Frame& frame = frames_.back();
      if (frame.arc == region_.ends_[frame.state + 1]) {
        if (lowest_[frame.state] == frame.height) settle(frame.height - 1);
        frames_.pop_back();
      } else if (const uint32_t to = region_.arcs_[frame.arc].to; dropped_[frame.arc]) {
        ++frame.arc;
      } else if (lowest_[to] == kUnseen) {
        enter(to);
      } else {
        lowest_[frame.state] = std::min(lowest_[frame.state], lowest_[to]);
        ++frame.arc;
      }
    }
  }

  // Visits the arcs that stay among the states that are not settled.
  void each_arc_of(uint32_t state, const auto& visit) const {
    for (uint32_t arc = region_.ends_[state]; arc < region_.ends_[state + 1]; ++arc) {
      if (!dropped_[arc] && lowest_[region_.arcs_[arc].to] != kSettled) visit(arc);
    }
  }

  const Conduct& conduct_of(uint32_t arc) const { return labels_[region_.arcs_[arc].label].conduct; }
  void add(uint32_t arc, std::optional<Conduct>& sum) const {
    if (sum) return sum->add(conduct_of(arc));
    sum = conduct_of(arc);
  }

  // The set is what `open_` has from `first` on. An arc that leaves it leads to a state that is settled.
  void settle(size_t first) {
    const std::span<const uint32_t> set = std::span(open_).subspan(first);
    std::optional<Conduct> sum;
    for (const uint32_t state : set) each_arc_of(state, [&](uint32_t arc) { add(arc, sum); });
    if (sum && sum->is_fair()) {
      if (fair_.empty() || std::ranges::min(set) < fair_.front()) {
        fair_.assign(set.begin(), set.end());
        std::ranges::sort(fair_);
      }
    } else if (sum && sum->neglects_nothing()) {
      for (const uint32_t state : set)
        each_arc_of(state,
                    [&](uint32_t arc) { dropped_[arc] = (conduct_of(arc).owes & sum->unpaid()) != 0; });
      doubtful_.insert(doubtful_.end(), set.begin(), set.end());
    }
    for (const uint32_t state : set) lowest_[state] = kSettled;
    open_.resize(first);
  }

  // The arcs of a shortest way whose last `is_last`, which there must be.
  std::vector<uint32_t> way(uint32_t from, const auto& is_last) const {
    std::unordered_map<uint32_t, std::pair<uint32_t, uint32_t>> origins;  // The state before, and the arc.
    std::vector<uint32_t> arcs;
    uint32_t state = from;
    for (std::deque<uint32_t> queue = {from}; arcs.empty(); queue.pop_front()) {
      state = queue.at(0);
      each_arc_of(state, [&](uint32_t arc) {
        if (arcs.empty() && is_last(arc)) arcs = {arc};
        if (origins.try_emplace(region_.arcs_[arc].to, state, arc).second)
          queue.push_back(region_.arcs_[arc].to);
      });
    }
    for (; state != from; state = origins.at(state).first) arcs.push_back(origins.at(state).second);
    std::ranges::reverse(arcs);
    return arcs;
  }

  // Goes to the nearest arc that makes the cycle fairer, and once it is fair, home.
  Cycle go_round() {
    for (const uint32_t state : fair_) lowest_[state] = kUnseen;
    const uint32_t start = fair_.front();
    Cycle cycle{region_.states.fingerprint_of(start), {}};
    std::optional<Conduct> sum;
    const auto is_fair = [&] { return sum && sum->is_fair(); };
    const auto is_wanted = [&](uint32_t arc) {
      return is_fair() ? region_.arcs_[arc].to == start : !sum || sum->gains_by(conduct_of(arc));
    };
    for (uint32_t at = start; at != start || !is_fair();) {
      for (const uint32_t arc : way(at, is_wanted)) {
        add(arc, sum);
        if (const StepId step = labels_[region_.arcs_[arc].label].step; step != 0)
          cycle.steps.push_back(step);
        at = region_.arcs_[arc].to;
      }
    }
    return cycle;
  }

  const Region& region_;
  const Labels& labels_;
  std::vector<bool> dropped_;     // By arc.
  std::vector<uint32_t> lowest_;  // By state.
  std::vector<uint32_t> open_;
  std::deque<Frame> frames_;
  std::vector<uint32_t> doubtful_;  // The states of the sets that have lost arcs.
  std::vector<uint32_t> fair_;      // Those of a fair set, ascending.
};

void Region::close(uint32_t count, std::vector<Step>& steps) {
  std::ranges::sort(steps);
  steps.erase(std::ranges::unique(steps).begin(), steps.end());
  if (arcs_.size() + steps.size() > UINT32_MAX) throw std::bad_alloc();
  auto step = steps.begin();
  for (const uint32_t last = closed() + count; closed() < last; ends_.push_back(arcs_.size())) {
    for (; step != steps.end() && step->from == closed(); ++step) arcs_.push_back({step->to, step->label});
  }
}

std::optional<Region::Cycle> Region::find_fair_cycle(const Labels& labels) const {
  return Trimming(*this, labels).run();
}

size_t Region::bytes() const {
  constexpr size_t kBytesPerState = 16;  // Its end, and its share of a trimming.
  return states.bytes() + states.size() * kBytesPerState + arcs_.size() * sizeof(Arc);
}

}  // namespace ringcheck::cycles
