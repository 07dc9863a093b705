#include "induction/guess/candidate.h"

#include <numeric>
#include <ranges>

#include "induction/guess/families.h"

namespace ringcheck::induction {

namespace {

// For one unit of effort.
constexpr size_t kPairsAdded = 400;
constexpr size_t kPairsRead = 10;

// So that an attempt fits in the usual worker, with as much again in ceilings.
constexpr size_t kMostHullBytes = 300 << 20;
constexpr size_t kBytesOfAFeature = 80;

size_t pairs_of(const Shape& shape) { return shape.features.size() * shape.features.size(); }

}  // namespace

bool Candidate::add_to(Hull& hull, Hull::Point point) {
  hull_bytes_ += hull.is_empty() ? point.size() * (sizeof(int32_t) * point.size() + kBytesOfAFeature) : 0;
  if (hull_bytes_ > kMostHullBytes) throw Unproved(Obstacle::kEffort, "induction needs too many facts");
  return hull.add(point);
}

bool Candidate::add_sample(const Control& control, Runner& runner, walking::Dice& dice) {
  effort_.spend(pairs_of(templates_.state) / kPairsAdded);
  Hulls& hulls = hulls_of(control);
  state_.clear();
  for (const Term feature : state_terms()) state_.push_back(runner.value(feature));
  bool is_news = add_to(hulls.state, state_);
  for (uint32_t view = 0; view < system_.views.size(); ++view) {
    const Records& records = runner.records(view);
    const auto numbers = std::views::iota(size_t{0}, records.size());
    if (numbers.empty()) continue;
    // The oldest and the newest lie at the bounds.
    size_t oldest = 0;
    size_t newest = records.size() - 1;
    if (system_.views[view].is_ring()) {
      const auto extremes =
          std::ranges::minmax(numbers, {}, [&](size_t slot) { return records[slot][View::kIndex]; });
      oldest = extremes.min;
      newest = extremes.max;
    } else {
      while (oldest < newest && !runner.look_at(view, oldest)) ++oldest;
    }
    for (const size_t record : {oldest, newest, size_t{dice.below(records.size())}}) {
      is_news = add_sampled_record(is_shared(view) ? shared_ : hulls, view, record, runner) || is_news;
    }
  }
  return is_news;
}

bool Candidate::add_sampled_record(Hulls& hulls, uint32_t view, size_t record, Runner& runner) {
  if (!runner.look_at(view, record)) return false;
  bool is_news = false;
  for (size_t index = 0; index < templates_.views[view].size(); ++index) {
    const Shape& shape = templates_.views[view][index];
    if (!runner.holds(shape.premise)) continue;
    effort_.spend(1 + shape.features.size() / kPairsRead);
    point_.assign(state_.begin(), state_.begin() + shape.first_own);
    for (const Term feature : shape.features | std::views::drop(shape.first_own))
      point_.push_back(runner.value(feature));
    is_news = add_to(hulls.views[view][index], point_) || is_news;
  }
  return is_news;
}

void Candidate::find_families(int64_t scale) {
  std::map<std::pair<Control, uint32_t>, Families::Evidence> phases;
  for_each_hull([&](const Control& control, const Shape& shape, const Hull& hull) {
    if (hull.is_empty()) return;
    const Control phase = phase_of(control);
    std::vector<int32_t>& ceilings = ceilings_[{phase, shape.number}];
    hull.raise_ceilings(ceilings);
    Families::Evidence& of_phase = phases[{phase, shape.number}];
    of_phase = {&shape, &ceilings, of_phase.points + hull.points(), std::reduce(phase.begin(), phase.end())};
  });
  const auto evidence = std::views::values(phases);
  Families families(templates_.state, scale, {evidence.begin(), evidence.end()}, system_.hints);
  families.assign(templates_.state);
  for (std::vector<Shape>& shapes : templates_.views) {
    for (Shape& shape : shapes) families.assign(shape);
  }
}

void Candidate::generalise() {
  for_each_hull([&](const Control& control, const Shape& shape, const Hull& hull) {
    hull.raise_ceilings(ceilings_[{phase_of(control), shape.number}]);
  });
  for_each_hull([&](const Control& control, const Shape& shape, Hull& hull) {
    hull.rise_to(ceilings_[{phase_of(control), shape.number}]);
  });
}

Control Candidate::phase_of(Control control) const {
  for (size_t index = 0; index < control.size(); ++index) {
    if (templates_.is_passing[index]) control[index] = 0;
  }
  return control;
}

void Candidate::for_each_hull(const std::function<void(const Control&, const Shape&, Hull&)>& visit) {
  const auto visit_all = [&](const Control& control, Hulls& hulls) {
    visit(control, templates_.state, hulls.state);
    for (size_t view = 0; view < hulls.views.size(); ++view) {
      for (size_t index = 0; index < hulls.views[view].size(); ++index) {
        effort_.spend(
            hulls.views[view][index].is_empty() ? 0 : pairs_of(templates_.views[view][index]) / kPairsRead);
        visit(control, templates_.views[view][index], hulls.views[view][index]);
      }
    }
  };
  visit_all(first_, shared_);
  for (auto& [control, hulls] : hulls_) visit_all(control, hulls);
}

void Candidate::widen(const Control& control, const Shape& shape, Hull& hull,
                      std::span<const int64_t> point) {
  std::vector<int32_t>& ceilings = ceilings_[{phase_of(control), shape.number}];
  add_to(hull, point);
  if (hull.lift_ceilings(ceilings)) ++drops_[phase_of(control)];
  hull.rise_to(ceilings);
}

bool Candidate::catch_up(const Control& control) {
  Hulls& hulls = hulls_of(control);
  const Control phase = phase_of(control);
  if (std::exchange(hulls.drops, drops_[phase]) == hulls.drops) return false;
  const Facts before = facts(control);
  const auto rises = [&](Hull& hull, const Shape& shape) {
    return hull.rise_to(ceilings_[{phase, shape.number}]);
  };
  bool has_risen = rises(hulls.state, templates_.state);
  for (size_t view = 0; view < hulls.views.size(); ++view) {
    for (size_t index = 0; index < hulls.views[view].size(); ++index)
      has_risen |= rises(hulls.views[view][index], templates_.views[view][index]);
  }
  if (!has_risen) return false;
  hulls.state_facts.reset();
  std::ranges::fill(hulls.record_facts, std::nullopt);
  const Facts after = facts(control);
  return before.state != after.state || before.views != after.views;
}

std::vector<Term> Candidate::record_terms(uint32_t view) const {
  std::vector<Term> terms;
  for (const Shape& shape : templates_.views[view]) {
    terms.push_back(as_number(shape.premise));
    terms.insert(terms.end(), shape.features.begin(), shape.features.end());
  }
  return terms;
}

void Candidate::add_state(const Control& control, std::span<const int64_t> values) {
  Hulls& hulls = hulls_of(control);
  widen(control, templates_.state, hulls.state, values);
  hulls.state_facts.reset();
  std::ranges::fill(hulls.record_facts, std::nullopt);
}

void Candidate::add_record(const Control& control, uint32_t view, std::span<const int64_t> values) {
  Hulls& hulls = hulls_of(control, view);
  for (size_t index = 0; index < templates_.views[view].size(); ++index) {
    const size_t size = templates_.views[view][index].features.size();
    if (values[0] != 0)
      widen(is_shared(view) ? first_ : control, templates_.views[view][index], hulls.views[view][index],
            values.subspan(1, size));
    values = values.subspan(1 + size);
  }
  hulls.record_facts[view].reset();
}

std::vector<Control> Candidate::controls() const {
  const auto keys = std::views::keys(hulls_);
  return {keys.begin(), keys.end()};
}

Formula Candidate::state_facts(const Control& control) {
  Hulls& hulls = hulls_of(control);
  if (!hulls.state_facts) {
    effort_.spend(pairs_of(templates_.state) / kPairsRead);
    hulls.state_facts = hulls.state.facts(nullptr);
  }
  return *hulls.state_facts;
}

Formula Candidate::record_facts(const Control& control, uint32_t view) {
  Hulls& hulls = hulls_of(control, view);
  if (!hulls.record_facts[view]) {
    Formula facts = true;
    Formula has_premise = templates_.views[view].size() == 1;
    for (size_t index = 0; index < hulls.views[view].size(); ++index) {
      effort_.spend(
          hulls.views[view][index].is_empty() ? 0 : pairs_of(templates_.views[view][index]) / kPairsRead);
      facts =
          facts && hulls.views[view][index].facts(is_shared(view) ? &hulls.views[view][index] : &hulls.state);
      if (index > 0) has_premise = has_premise || templates_.views[view][index].premise;
    }
    hulls.record_facts[view] = facts && has_premise;
  }
  return *hulls.record_facts[view];
}

Facts Candidate::facts(const Control& control) {
  Facts facts{state_facts(control)};
  for (uint32_t view = 0; view < system_.views.size(); ++view)
    facts.views.push_back(record_facts(control, view));
  return facts;
}

Candidate::Hulls& Candidate::hulls_of(const Control& control) {
  if (const auto found = hulls_.find(control); found != hulls_.end()) return found->second;
  return hulls_.emplace(control, empty_hulls()).first->second;
}

Candidate::Hulls Candidate::empty_hulls() const {
  Hulls hulls{.state = Hull(templates_.state, templates_.thresholds)};
  for (const std::vector<Shape>& shapes : templates_.views) {
    hulls.views.emplace_back();
    for (const Shape& shape : shapes) hulls.views.back().emplace_back(shape, templates_.thresholds);
  }
  hulls.record_facts.resize(hulls.views.size());
  return hulls;
}

}  // namespace ringcheck::induction
