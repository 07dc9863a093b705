#include "cli/local_hunt.h"

#include <fmt/core.h>

#include <filesystem>
#include <nlohmann/json.hpp>

#include "job/variant_job.h"

namespace ringcheck::cli {
namespace {

// Standard output, a pipe or a device gets only the final trace.
std::string if_rewritable(const std::string& path) {
  std::error_code error;
  const std::filesystem::file_status status = std::filesystem::symlink_status(path, error);
  return path != "-" && (is_regular_file(status) || !exists(status)) ? path : "";
}

}  // namespace

void LocalHunt::stop_replay() {
  stop_.request_stop();
  replayed_ = {};
}

void LocalHunt::work(uint64_t searched_states) {
  if (!hunt_) return;
  hunt_->work(searched_states);
  if (replayed_.valid()) {
    if (replayed_.wait_for(std::chrono::seconds(0)) == std::future_status::ready) show(replayed_.get());
  } else if (std::optional<FoundViolation> found = hunt_->take_news()) {
    replayed_ = std::async(std::launch::async, [this, found] {
      try {
        return finish_job(program_, {.verdict = Verdict::kViolation, .violation = found}, 0,
                          {stop_.get_token()});
      } catch (const std::exception&) {
        return Result();  // The search will come to a violation by itself.
      }
    });
  }
}

void LocalHunt::finish(SearchOutcome& outcome, const std::atomic<bool>& interrupted) {
  stop_replay();
  while (hunt_ && !interrupted && !hunt_->finish(outcome)) {
  }
}

void LocalHunt::show(const Result& result) {
  if (result.trace.empty()) return;
  const bool first = !shown_;
  {
    const std::lock_guard lock(mutex_);
    shown_ = result;
  }
  const nlohmann::json violation = parse_result(result.json).at("violation");
  std::string text = fmt::format("Random runs found a violation ({}) at depth {} after {}.",
                                 violation.at("kind").get<std::string>(), violation.at("depth").dump(),
                                 duration_text(watch_.seconds()));
  if (first && !options_.json) {
    const TextStyle plain;
    text += "\n\n";
    for (const nlohmann::json& sentence : violation.at("summary"))
      text += plain.paragraph("  ", sentence.get<std::string>());
    text += '\n' + events_text(result.trace, options_, plain);
  }
  save_trace(result.trace,
             {.trace_out = if_rewritable(options_.trace_out), .html = if_rewritable(options_.html)});
  print_note(first ? text + "\nThe search goes on for the shortest trace. Ctrl-C ends it with this one."
                   : text);
}

Result LocalHunt::with_shown(Result result) const {
  const std::lock_guard lock(mutex_);
  if (!shown_) return result;
  nlohmann::json json = parse_result(result.json);
  const nlohmann::json early = parse_result(shown_->json).at("violation");
  if (!is_behind_early_trace(json, early.at("depth"))) return result;
  fall_back_on(json, early);
  return {json_line(json), shown_->trace};
}

}  // namespace ringcheck::cli
