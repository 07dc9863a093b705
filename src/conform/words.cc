#include "conform/words.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <numeric>

#include "base/printable.h"
#include "language/faults.h"
#include "language/frontend.h"
#include "reference/fabric/names.h"

namespace ringcheck::conform {
namespace {

constexpr std::array kAnswers = {"conforms", "differs", "incomplete"};
constexpr size_t kMostShown = 4;

const Entry& stop_of(const Logs& logs, const Searched& searched, uint32_t thread) {
  return logs.of(thread)[searched.furthest[thread]];
}

// Those that are most like the logged event come first.
std::vector<Alternative> alternatives_to(const Entry& entry, const Searched& searched, uint32_t thread) {
  std::vector<Alternative> own;
  std::ranges::copy_if(searched.alternatives, std::back_inserter(own),
                       [&](const Alternative& each) { return each.thread == thread; });
  std::ranges::sort(own, {}, [&](const Alternative& each) {
    return std::tuple(each.event.kind != entry.event.kind, each.event.qp != entry.event.qp,
                      json_line(each.event));
  });
  return own;
}

std::string departure_text(const Program& program, const Logs& logs, const Searched& searched) {
  const uint32_t thread = searched.suspects.front();
  const Entry& entry = stop_of(logs, searched, thread);
  const std::string& name = program.threads[thread].name;
  std::string text = fmt::format("Event {} of {} is\n  {}\n", searched.furthest[thread] + 1, name,
                                 printable(json_line(entry.event)));
  const std::vector<Alternative> own = alternatives_to(entry, searched, thread);
  text += own.empty() ? fmt::format("In the model, {} can do nothing there that its log would have.\n", name)
                      : "The model would do this there:\n";
  for (const Alternative& each : std::span(own).first(std::min(own.size(), kMostShown))) {
    text +=
        fmt::format("  {}\n    at {}: {}\n", json_line(each.event),
                    file_and_line(program.variant, each.where), statement_at(program.variant, each.where));
  }
  if (own.size() > kMostShown) text += fmt::format("  or one of {} more.\n", own.size() - kMostShown);
  if (searched.violation)
    text += fmt::format("A step of the model meets a violation there ({}), which `ringcheck check` shows.\n",
                        name_of(*searched.violation));
  for (const uint32_t other : std::span(searched.suspects).subspan(1)) {
    text += fmt::format("The log of {} is then explained up to {}.\n", program.threads[other].name,
                        stop_of(logs, searched, other).place);
  }
  return text;
}

}  // namespace

std::string answer_text(const Program& program, const Logs& logs, const Answer& answer) {
  const Searched& searched = answer.searched;
  const std::string file = program.variant.files[0].name;
  std::string text;
  if (answer.kind == Answer::kConforms) {
    text = fmt::format(
        "conforms: a run of {} with {} has all {} events. That says nothing of the program's other runs.\n",
        file, answer.faults == FaultCounts{} ? "no fault" : in_words(answer.faults), logs.size());
  } else if (searched.suspects.empty()) {
    text = fmt::format("incomplete: {}.\n", answer.reason);
  } else {
    const std::string& place = stop_of(logs, searched, searched.suspects.front()).place;
    text =
        answer.kind == Answer::kDiffers
            ? fmt::format("differs at {}: no run of {} has all {} events. The best that was found has {}.\n",
                          place, file, logs.size(), total_of(searched.furthest))
            : fmt::format("incomplete: {}. The best run so far has {} of the {} events, and stops at {}.\n",
                          answer.reason, total_of(searched.furthest), logs.size(), place);
    text += departure_text(program, logs, searched);
  }
  if (const std::vector<std::string> phrases = logs.uncovered(); !phrases.empty())
    text += fmt::format("Not checked: {}.\n", fmt::join(phrases, "; "));
  return text;
}

std::string answer_json(const Program& program, const Logs& logs, const Answer& answer) {
  using nlohmann::ordered_json;
  const Searched& searched = answer.searched;
  ordered_json stops = ordered_json::array();
  for (const uint32_t thread : searched.suspects) {
    const Entry& entry = stop_of(logs, searched, thread);
    ordered_json would = ordered_json::array();
    for (const Alternative& each : alternatives_to(entry, searched, thread))
      would.push_back({{"event", ordered_json::parse(json_line(each.event))},
                       {"at", file_and_line(program.variant, each.where)}});
    stops.push_back({{"at", entry.place},
                     {"thread", program.threads[thread].name},
                     {"event", ordered_json::parse(json_line(entry.event))},
                     {"model", would}});
  }
  const ordered_json all = {{"answer", kAnswers.at(answer.kind)},
                            {"reason", answer.reason.empty() ? ordered_json() : ordered_json(answer.reason)},
                            {"events", logs.size()},
                            {"explained", total_of(searched.furthest)},
                            {"states", searched.states},
                            {"stops", stops},
                            {"not_checked", logs.uncovered()}};
  return all.dump(-1, ' ', false, ordered_json::error_handler_t::replace) + '\n';
}

}  // namespace ringcheck::conform
