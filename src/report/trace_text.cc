#include "report/trace_text.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>
#include <set>

#include "base/printable.h"
#include "language/frontend.h"
#include "report/result.h"
#include "report/verdict_text.h"

namespace ringcheck {
namespace {

// What a folded trace keeps, in events.
constexpr size_t kKeptAtStart = 10;
constexpr size_t kKeptAtEnd = 40;
constexpr size_t kKeptAroundFault = 4;
constexpr size_t kKeptOfASeries = 2;  // At each of its ends.
constexpr size_t kLeastFold = 4;

constexpr std::string_view kDeadValue = "-";  // Of a variable that will not be read again.

bool is_trouble(const Event& event) {
  return is_fault(event.step.kind) || !event.failed.empty() || !event.lost.empty() || event.late;
}

// One fault can fail hundreds of requests, and as many can then arrive late. So between two faults, only the
// first and the last few troubles of each kind of step count.
std::set<size_t> telling_troubles(const Narration& narration) {
  std::map<std::pair<size_t, StepKind>, std::vector<size_t>> series;
  size_t faults = 0;
  for (size_t i = 0; i < narration.events.size(); ++i) {
    const Event& event = narration.events[i];
    faults += is_fault(event.step.kind) ? 1 : 0;
    if (is_trouble(event)) series[{faults, event.step.kind}].push_back(i);
  }
  std::set<size_t> telling;
  for (const auto& [key, events] : series) {
    const auto kept = static_cast<ptrdiff_t>(std::min(events.size(), kKeptOfASeries));
    telling.insert(events.begin(), events.begin() + kept);
    telling.insert(events.end() - kept, events.end());
  }
  return telling;
}

std::vector<bool> events_to_keep(const Narration& narration) {
  const size_t count = narration.events.size();
  std::vector<bool> keep(count);
  const auto keep_range = [&](size_t centre, size_t before, size_t after) {
    std::fill(keep.begin() + (centre - std::min(centre, before)),
              keep.begin() + std::min(count, centre + after), true);
  };
  keep_range(0, 0, kKeptAtStart);
  const auto hang = std::ranges::find_if(narration.events, &Event::continuation);
  keep_range(hang - narration.events.begin(), kKeptAtEnd, 1);
  keep_range(count, kKeptAtEnd, 0);
  std::set<uint32_t> requests;  // They are told from their posts on, and so are their retries.
  for (const size_t i : telling_troubles(narration)) {
    const Event& event = narration.events[i];
    keep_range(i, kKeptAroundFault, kKeptAroundFault + 1);
    if (event.request != kNone) requests.insert(event.request);
    for (const std::vector<uint32_t>* harmed : {&event.failed, &event.lost}) {
      if (!harmed->empty()) requests.insert({harmed->front(), harmed->back()});
    }
  }
  for (size_t i = 0; i < count; ++i) {
    const uint32_t request = narration.events[i].request;
    if (request != kNone &&
        (requests.contains(request) || requests.contains(narration.requests[request - 1].repeats)))
      keep[i] = true;
  }
  return keep;
}

std::string trimmed_source(const Program& program, Location where) {
  std::string line = source_line(program.variant, where);
  line.erase(0, line.find_first_not_of(" \t"));
  if (const size_t comment = line.find("//"); comment < line.find('"') && comment > 0) line.erase(comment);
  return line;
}

std::string assignment(const Cell& cell, const std::string& value) {
  // The commas of one record all stand within its parentheses.
  const bool is_list = value.find(',') < value.find('(') || value.find("),") != std::string::npos;
  return is_list ? fmt::format("{} = [{}]", cell.name, value) : fmt::format("{} = {}", cell.name, value);
}

class EventPrinter {
 public:
  EventPrinter(const Program& program, const Narration& narration, const TextStyle& style)
      : program_(program), narration_(narration), style_(style), last_line_(narration.lanes.size()) {
    for (const Lane& lane : narration.lanes) lane_columns_ = std::max(lane_columns_, lane.name.size());
    lane_columns_ = std::min<size_t>(lane_columns_, 24);
    number_columns_ = std::to_string(narration.events.size()).size();
  }

  // The source line follows the first event that a process takes on it.
  std::string lines(size_t index) {
    const Event& event = narration_.events[index];
    const bool trouble = is_trouble(event);
    const std::string lead = fmt::format("{} {:>{}}  {}  ", trouble ? '!' : ' ', index + 1, number_columns_,
                                         padded(narration_.lanes[event.lane].name, lane_columns_));
    const bool of_thread = event.step.kind == StepKind::kThread;
    std::string out = style_.paragraph(lead, event.text + new_values(event),
                                       trouble     ? TextStyle::kRed
                                       : of_thread ? TextStyle::kBold
                                                   : TextStyle::kPlain);
    const std::pair line(event.where.file, event.where.line);
    if (of_thread && event.where.line != 0 && std::exchange(last_line_[event.lane], line) != line) {
      out += style_.paragraph(
          std::string(number_columns_ + lane_columns_ + 8, ' '),
          fmt::format("{}: {}", place(event.where), trimmed_source(program_, event.where)), TextStyle::kDim);
    }
    return out;
  }

  // Stands for the events from `first` up to `end`, and says what they did to memory, variables and streams.
  std::string fold(size_t first, size_t end) {
    std::map<uint32_t, std::string> changed;
    for (size_t i = first; i < end; ++i) {
      for (const auto& [cell, value, elements] : narration_.events[i].updates) {
        const Cell::Kind kind = narration_.cells[cell].kind;
        if (kind == Cell::kWord || kind == Cell::kStream || kind == Cell::kVariable) changed[cell] = value;
      }
    }
    std::vector<std::string> values;
    for (const auto& [index, value] : changed) {
      const Cell& cell = narration_.cells[index];
      if (value != kDeadValue) values.push_back(fmt::format("{}.{}", cell.owner, assignment(cell, value)));
    }
    std::ranges::fill(last_line_, std::pair<uint32_t, uint32_t>());
    return style_.paragraph("  ... ",
                            fmt::format("{} with no fault{}{}", counted(end - first, "event"),
                                        values.empty() ? "" : ", which leave ", listed(values, 12)),
                            TextStyle::kYellow);
  }

 private:
  // What the statements up to the thread's next step leave in its variables.
  std::string new_values(const Event& event) const {
    std::vector<std::string> values;
    for (const auto& [index, value, elements] : event.updates) {
      const Cell& cell = narration_.cells[index];
      if (cell.kind != Cell::kVariable || value == kDeadValue) continue;
      if (elements.empty()) values.push_back(assignment(cell, value));
      values.insert(values.end(), elements.begin(), elements.end());
    }
    return values.empty() ? "" : "; now " + listed(values, 12);
  }

  std::string place(Location where) const {
    return where.file == 0 ? fmt::format("line {}", where.line) : file_and_line(program_.variant, where);
  }

  const Program& program_;
  const Narration& narration_;
  const TextStyle& style_;
  std::vector<std::pair<uint32_t, uint32_t>> last_line_;  // By lane: the file and line last shown.
  size_t lane_columns_ = 0;
  size_t number_columns_ = 0;
};

std::string fates_text(const Narration& narration, const TextStyle& style, size_t most) {
  std::string out;
  size_t count = 0;
  for (size_t i = 0; i < narration.requests.size(); ++i) {
    const RequestStory& request = narration.requests[i];
    if ((request.failed == kNone && !request.was_lost()) || ++count > most) continue;
    std::string text = request.text + ": ";
    text += request.failed == kNone ? "it did not fail" : describe(request.fate);
    if (request.lost_with_adapter) text += ", but what it wrote was lost with the adapter";
    if (request.discarded) text += ", but a packet of it was taken for a duplicate";
    const auto again = std::ranges::find(narration.requests, i + 1, &RequestStory::repeats);
    if (again != narration.requests.end())
      text += fmt::format("; posted again as #{}", again - narration.requests.begin() + 1);
    out += style.paragraph(fmt::format("  #{} ", i + 1), text + ".");
  }
  if (count > most) out += fmt::format("  ... and {} more.\n", count - most);
  return out.empty() ? "" : "\nRequests that failed or were lost:\n" + out;
}

}  // namespace

std::string trace_opening(const Program& program, const Narration& narration, const TextStyle& style) {
  const std::string label = variant_label(
      nlohmann::json{{"file", program.variant.files[0].name}, {"params", params_json(program)}});
  std::string out = fmt::format(
      "{} at depth {}: {}\n",
      narration.is_witness
          ? style.paint(TextStyle::kGreen, "witness")
          : style.paint(TextStyle::kRed, fmt::format("violation ({})", name_of(narration.violation.kind))),
      narration.depth, printable(label));
  if (const std::string note = older_fabric_note(program.variant.fabric); !note.empty())
    out += style.paragraph("  ! ", note, TextStyle::kYellow);
  out += '\n';
  for (const std::string& sentence : narration.summary) out += style.paragraph("  ", sentence);
  return out;
}

std::string events_excerpt(const Program& program, const Narration& narration, size_t first, size_t end,
                           const TextStyle& style) {
  EventPrinter printer(program, narration, style);
  std::string out;
  for (size_t i = first; i < end; ++i) out += printer.lines(i);
  return out;
}

std::string trace_text(const Program& program, const Narration& narration, const TextStyle& style,
                       bool whole) {
  const size_t count = narration.events.size();
  const std::vector<bool> keep =
      whole || count <= kMostEventsUnfolded ? std::vector<bool>(count, true) : events_to_keep(narration);
  EventPrinter printer(program, narration, style);
  std::string events;
  bool folded = false;
  for (size_t i = 0; i < count; ++i) {
    const size_t next_kept = std::find(keep.begin() + i, keep.end(), true) - keep.begin();
    if (next_kept - i >= kLeastFold) {
      events += printer.fold(i, next_kept);
      folded = true;
      i = next_kept;  // The last event is always kept.
    }
    if (narration.events[i].continuation && (i == 0 || !narration.events[i - 1].continuation)) {
      events += style.paragraph(
          "  --- ",
          narration.violation.kind == ViolationKind::kStarved
              ? "The cycle begins here. Its last event leads back to this state, for ever."
              : "No run makes progress from here. This continuation runs on to the hang itself.",
          TextStyle::kYellow);
    }
    events += printer.lines(i);
  }
  std::string out = narration.is_too_long ? ""
                                          : fmt::format("Trace of {}{}:\n{}", counted(count, "event"),
                                                        folded ? " (--full shows them all)" : "", events);
  const Violation& violation = narration.violation;
  out += narration.is_witness
             ? style.paragraph("  => ", violation.message, TextStyle::kGreen)
             : style.paragraph("  => ", fmt::format("{}: {}", name_of(violation.kind), violation.message),
                               TextStyle::kRed);
  if (violation.where.line != 0) {
    out += style.paragraph("     ", fmt::format("{}: {}", file_and_line(program.variant, violation.where),
                                                trimmed_source(program, violation.where)));
  }
  return out + fates_text(narration, style, whole ? SIZE_MAX : 20);
}

}  // namespace ringcheck
