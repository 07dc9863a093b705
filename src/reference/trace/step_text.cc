#include "reference/trace/step_text.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>

#include "base/compression.h"
#include "reference/trace/trace.h"

namespace ringcheck {
namespace {

std::string unpacked(std::string_view block) {
  try {
    return expand(from_base64(block));
  } catch (const std::runtime_error&) {
    reject_trace("a block of `packed` is damaged");
  }
}

}  // namespace

void reject_trace(std::string_view why) { throw ReplayError(fmt::format("not a valid trace: {}", why)); }

std::string step_text(Step step) {
  std::string text = fmt::format("{} {}", name_of(step.kind), step.actor);
  if (step.which != 0 || step.request != 0) text += fmt::format(" {}", step.which);
  if (step.request != 0) text += fmt::format(" {}", step.request);
  return text;
}

Step parse_step(std::string_view text) {
  const std::string_view name = text.substr(0, text.find(' '));
  const std::optional<StepKind> kind = kSteps.find(name);
  if (!kind || !is_literal(*kind)) reject_trace("it has an unknown kind of step");
  Step step{*kind};
  text.remove_prefix(name.size());
  for (uint32_t* number : {&step.actor, &step.which, &step.request}) {
    if (text.starts_with(' ')) {
      const auto [rest, error] = std::from_chars(text.data() + 1, text.data() + text.size(), *number);
      text.remove_prefix(error == std::errc() ? rest - text.data() : 0);
    }
  }
  if (!text.empty()) reject_trace("a step is not a name and up to three numbers");
  return step;
}

std::string pack_groups(const std::vector<std::vector<Step>>& groups) {
  std::string lines;
  for (const std::vector<Step>& group : groups) {
    for (const Step step : group) lines.append(step_text(step)).push_back(',');
    lines += '\n';
  }
  return to_base64(compress(lines));
}

bool each_packed_step(std::string_view block, const std::function<bool(Step)>& take) {
  const std::string lines = unpacked(block);
  for (size_t at = 0; (at = lines.find_first_not_of(",\n", at)) != std::string::npos;) {
    const size_t end = lines.find(',', at);
    if (!take(parse_step(std::string_view(lines).substr(at, end - at)))) return false;
    at = end;
  }
  return true;
}

size_t count_packed_groups(std::string_view block) { return std::ranges::count(unpacked(block), '\n'); }

}  // namespace ringcheck
