#include "job/room.h"

#include <algorithm>

#include "language/length/length.h"
#include "language/tables/settings.h"

namespace ringcheck {
namespace {

constexpr uint64_t kStatesWhenRaised = 1'000'000;
constexpr uint64_t kGrowthWhenRaised = 16;
constexpr uint64_t kLeastGrowthWhenRaised = 8;
// Its owner must run it again in any case, and should hear that soon.
constexpr uint64_t kStatesWhenUnsized = 1'000'000;
// A bound at which a step waits however large it is gets no further raise once it has this much room.
constexpr uint32_t kEnoughForEndless = 255;

auto& answers_for(auto& room, const Search& search) {
  return has_any_length(*search.written) ? room.endless_in_forms : room.endless;
}

}  // namespace

void Room::ask_if_endless(const Search& search, const Bounds& waiting, const Errands& errands) {
  auto& answers = answers_for(*this, search);
  for (const auto& [bound, value] : waiting) {
    if (raised.contains(bound) && !answers.contains(bound) && !is_endless(search, bound))
      answers[bound] = errands.is_endless(search.written->variant, bound);
  }
}

bool Room::is_endless(const Search& search, const std::string& bound) const {
  const auto says_so = [&](const auto& answers) { return answers.contains(bound) && answers.at(bound); };
  return says_so(endless) || says_so(answers_for(*this, search));
}

bool Room::may_suffice(const Search& search) const {
  const auto has_none = [](const auto& answers) {
    return std::ranges::none_of(answers, [](const auto& answer) { return answer.second; });
  };
  return endless_raises == 0 && unsized.empty() && has_none(endless) && has_none(answers_for(*this, search));
}

std::vector<uint32_t> Room::stop_points(const Search& search, bool shortens, bool at_unsized) const {
  std::vector<uint32_t> points;
  for (const DefaultBound& bound : default_bounds(*search.written, *search.program)) {
    if (bound.is_visible ? at_unsized : shortens || !is_endless(search, bound.name))
      points.push_back(bound.point);
  }
  return points;
}

// Each further raise halves it, since it makes a state cost at least twice as much.
uint64_t Room::budget(bool shortens) const {
  const uint64_t most = unsized.empty() || shortens ? UINT64_MAX : kStatesWhenUnsized;
  if (endless_raises == 0) return states_for_strays == 0 ? most : std::min(most, states_for_strays);
  const uint32_t halvings = std::min(endless_raises - 1, 8U);
  return std::min(most,
                  std::max(kStatesWhenRaised >> halvings,
                           std::max(kGrowthWhenRaised >> halvings, kLeastGrowthWhenRaised) * first_states));
}

void Room::raise_or_bear(const Search& search, const Bounds& waiting, const Errands& errands) {
  for (const auto& [name, value] : waiting) {
    if (is_endless(search, name)) continue;
    ask_if_endless(search, {{name, value}}, errands);
    if (const auto larger =
            is_endless(search, name) ? std::nullopt : with_larger(*search.written, raised, name, value)) {
      raised = *larger;
    } else {
      answers_for(*this, search)[name] = true;
      raised.erase(name);
    }
  }
}

void Room::heed_missed_recvs(const Search& search, const SearchOutcome& outcome) {
  Bounds missed = missed_recvs(*search.program, {outcome.coverage.begin(), outcome.coverage.end()});
  anticipates |= !missed.empty();
  raised.merge(missed);
}

void Room::anticipate(const Search& search, const Bounds& late_receives) {
  if (late_receives.empty() || !late_receives_lose_no_run(*search.program)) return;
  Bounds with_them = raised;
  with_them.insert(late_receives.begin(), late_receives.end());
  if (!can_be_searched(*search.written, with_them)) return;
  raised = with_them;
  anticipates = true;
}

bool Room::raise(const Search& search, Needs& needs, const Errands& errands) {
  if (!needs.late_receives.empty()) {
    raised.insert(needs.late_receives.begin(), needs.late_receives.end());
    return can_be_searched(*search.written, raised);
  }
  bool raises_endless = false;
  for (const auto& [name, value] : needs.waiting) {
    ask_if_endless(search, {{name, value}}, errands);
    raises_endless |= is_endless(search, name);
    std::optional<Bounds> larger;
    if (!is_endless(search, name) || value < kEnoughForEndless)
      larger = with_larger(*search.written, raised, name, value);
    if (!larger) {
      needs.waiting = Bounds{{name, value}};
      return false;
    }
    raised = *larger;
  }
  endless_raises += raises_endless ? 1 : 0;
  return true;
}

bool Room::follow_strays(const Search& search, const Program& program, const std::vector<bool>& reached) {
  if (has_any_length(program)) return false;
  const Bounds before = raised;
  for (uint32_t index = 0; index < program.queue_pairs.size(); ++index) {
    const QueuePair& pair = program.queue_pairs[index];
    // Where no `safe` can come of it, one round looks for a violation.
    const bool is_in_vain = pair.copies != 0 && reached[program.points.full(index, Points::kStray)];
    if (is_in_vain || !reached[program.points.full(index, Points::kCopies)]) continue;
    const std::string name = std::string(kCopiesOfPair.name) + "." + pair.name;
    raised = with_larger(*search.written, raised, name, pair.copies).value_or(raised);
  }
  return raised != before;
}

}  // namespace ringcheck
