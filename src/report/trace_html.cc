// The page carries the narration as JSON. Its scripts draw everything, and put users' text only in text
// nodes.
#include "report/trace_html.h"

#include <array>
#include <nlohmann/json.hpp>

#include "language/frontend.h"
#include "reference/trace/narration.h"
#include "report/page.h"
#include "report/result.h"
#include "report/verdict_text.h"

namespace ringcheck {

namespace {

using nlohmann::json;

json index_or_null(uint32_t index) { return index == kNone ? json() : json(index); }

json page_place(Location where) { return where.line == 0 ? json() : json::array({where.file, where.line}); }

// Whether data flows against the event's arrow, from `to_lane` to `lane`.
bool takes_from_target(const Event& event) {
  if (event.step.kind == StepKind::kThread)
    return reads_word(event.code) ||
           (is_on_end(event.code) && kInstructions[event.code].gives != InstructionRow::kNothing);
  if (is_of_datagram(event.step.kind)) return true;
  return kSteps[event.step.kind].subject == StepRow::kPiece ? event.writes.empty()
                                                            : reads_memory(event.step.kind);
}

bool is_arrival(StepKind kind) {
  using enum StepKind;
  return kind == kAccept || kind == kAcceptStale || kind == kOvertake || kind == kDeny;
}

// Without what is false, null or empty, which would be 40% of a long trace's page.
json page_event(const Event& event) {
  json updates = json::array();
  for (const Event::Update& update : event.updates) updates.push_back({update.cell, update.value});
  json all = {{"kind", name_of(event.step.kind)},
              {"fault", is_fault(event.step.kind)},
              {"delivers", event.step.kind == StepKind::kThread && event.code == Code::kDeliver},
              {"reads", takes_from_target(event)},
              {"continuation", event.continuation},
              {"minor", event.minor},
              {"late", event.late},
              {"lane", event.lane},
              {"to", index_or_null(event.to_lane)},
              {"where", page_place(event.where)},
              {"request", index_or_null(event.request)},
              {"arrives", is_arrival(event.step.kind)},
              {"passed", event.passed},
              {"failed", event.failed},
              {"lost", event.lost},
              {"text", event.text},
              {"updates", std::move(updates)}};
  std::erase_if(all.get_ref<json::object_t&>(),
                [](const auto& item) { return item.second.empty() || item.second == false; });
  return all;
}

json page_request(const RequestStory& request) {
  constexpr std::array<const char*, 7> kFates = {"outstanding", "acknowledged", "acknowledgement_lost",
                                                 "ran_in_part", "never_ran",    "arrived_late",
                                                 "in_flight"};
  return {{"text", request.text},
          {"fate", kFates.at(static_cast<size_t>(request.fate))},
          {"story", describe(request.fate)},
          {"posted", request.posted},
          {"failed", index_or_null(request.failed)},
          {"repeats", index_or_null(request.repeats)},
          {"lostWithAdapter", request.lost_with_adapter}};
}

json page_data(const Program& program, const Narration& narration) {
  constexpr std::array<const char*, 3> kLanes = {"process", "adapter", "memory"};
  constexpr std::array<const char*, 7> kCells = {"word",  "variable", "position", "stores",
                                                 "queue", "stream",   "budget"};
  json data = {{"title", variant_label(nlohmann::json{{"file", program.variant.files[0].name},
                                                      {"params", params_json(program)}})},
               {"kind", narration.is_witness ? "witness" : name_of(narration.violation.kind)},
               {"message", narration.violation.message},
               {"where", page_place(narration.violation.where)},
               {"depth", narration.depth},
               {"summary", narration.summary},
               {"tooLong", narration.is_too_long},
               {"note", older_fabric_note(program.variant.fabric)},
               {"hosts", program.hosts}};
  for (const char* key : {"files", "arrays", "lanes", "cells", "requests", "events"})
    data[key] = json::array();
  for (const auto& [name, text] : program.variant.files)
    data["files"].push_back({{"name", name}, {"text", text}});
  for (const Array& array : program.arrays) {
    data["arrays"].push_back({{"name", array.name},
                              {"host", array.host},
                              {"first", array.first},
                              {"size", array.size},
                              {"shape", array.shape}});
  }
  for (const Lane& lane : narration.lanes) {
    data["lanes"].push_back({{"kind", kLanes.at(lane.kind)}, {"host", lane.host}, {"name", lane.name}});
  }
  for (const Cell& cell : narration.cells) {
    data["cells"].push_back({{"kind", kCells.at(cell.kind)},
                             {"owner", cell.owner},
                             {"name", cell.name},
                             {"initial", cell.initial}});
  }
  for (const RequestStory& request : narration.requests) data["requests"].push_back(page_request(request));
  for (const Event& event : narration.events) data["events"].push_back(page_event(event));
  return data;
}

// With no `<`, nothing in it can end the element that holds it.
std::string script_safe(const json& data) {
  std::string out;
  for (const char c : json_line(data))
    out += c == '<' ? std::string_view("\\u003c") : std::string_view(&c, 1);
  return out;
}

}  // namespace

std::string trace_html(const Program& program, const Narration& narration) {
  return filled_page("page.html", {{"data", script_safe(page_data(program, narration))}});
}

std::string trace_html(std::string_view trace_file) {
  const Trace trace = read_confirmed_trace(trace_file);
  const Program program = build_program(trace.variant);
  return trace_html(program, narrate(program, trace));
}

}  // namespace ringcheck
