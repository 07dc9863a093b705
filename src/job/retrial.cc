#include "job/retrial.h"

#include <algorithm>
#include <charconv>

#include "job/fair_cycles.h"
#include "job/own_room.h"
#include "language/tables/settings.h"
#include "reference/checker/search_on.h"
#include "reference/trace/numbering.h"

namespace ringcheck {
namespace {

// Traces of earlier fabrics do not tell, so whatever a job could have raised counts as raised.
constexpr uint32_t kFirstFabricToTellRaised = 6;

bool was_raised(const Variant& of_trace, const std::string& define) {
  if (!define.starts_with(kSettingPrefix)) return false;
  if (of_trace.fabric >= kFirstFabricToTellRaised) return std::ranges::count(of_trace.raised, define) > 0;
  const std::string bound = define.substr(kSettingPrefix.size());
  return bound == kStoresName || kind_of(bound) != bound;
}

bool stands(const Program& changed, const Bounds& room, const Program& roomy, const Trace& trace) {
  const Needs needs = trace.cycle.empty() ? needs_of_trace(changed, roomy, trace)
                                          : needs_of_cycle(changed, room, roomy, trace);
  return needs.empty() && why_misnumbered(roomy, trace).empty();
}

}  // namespace

Bounds take_raised_bounds(Variant& of_trace) {
  Bounds raised;
  std::erase_if(of_trace.defines, [&](const auto& define) {
    const auto& [name, text] = define;
    if (!was_raised(of_trace, name)) return false;
    std::from_chars(text.data(), text.data() + text.size(), raised[name.substr(kSettingPrefix.size())]);
    return true;
  });
  of_trace.raised.clear();
  return raised;
}

Transplant retry_trace(const Program& program, const Trace& trace, const Program& changed, Bounds room) {
  room = own_room(changed, std::move(room));
  if (!can_be_searched(changed, room)) room.clear();
  const Program roomy = with_bounds(changed, room);
  Transplant tried = transplant(program, trace, roomy);
  search_on(roomy, tried);
  if (!tried.trace || stands(changed, room, roomy, *tried.trace)) return tried;
  return {.event = tried.event, .explanation = "No violation is sure to follow."};
}

}  // namespace ringcheck
