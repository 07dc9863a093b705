#include "cli/local_hunt.h"

#include <fmt/core.h>

#include <filesystem>

#include "job/rules/table.h"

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
    try {
      if (replayed_.wait_for(std::chrono::seconds(0)) == std::future_status::ready) show(replayed_.get());
    } catch (const ChildFailed&) {
      hunt_->offer_again();
    }
  } else if (std::optional<FoundViolation> found = hunt_->take_news()) {
    unreplayed_ = found;
    replayed_ = std::async(std::launch::async, [this, found] {
      try {
        return plan_.early(*found, Errands(ChildControl{stop_.get_token()}));
      } catch (const std::exception& error) {
        throw ChildFailed(error.what());
      }
    });
  }
}

void LocalHunt::finish(SearchOutcome& outcome, const std::atomic<bool>& interrupted) {
  stop_replay();
  while (hunt_ && !interrupted && !hunt_->finish(outcome)) {
  }
  if (hunt_ && interrupted && !unreplayed_) unreplayed_ = hunt_->found();
  hunt_.reset();
}

bool LocalHunt::keep(JobVerdict early) {
  const std::lock_guard lock(mutex_);
  if (shown_ && shown_->violations.at(0).depth < early.violations.at(0).depth) return false;
  shown_ = std::move(early);
  return true;
}

void LocalHunt::show(const std::optional<JobVerdict>& early) {
  unreplayed_.reset();
  const bool first = !shown_;
  if (!early || !keep(*early)) return;
  const Violated& violation = early->violations.at(0);
  std::string text =
      fmt::format("{} a violation ({}) at depth {} after {}.",
                  plan_.name() == rules::kSurveyName ? "A run of smaller sizes, repeated at yours, met"
                                                     : "Random runs found",
                  name_of(violation.kind), violation.depth, duration_text(watch_.seconds()));
  if (first && !options_.json) {
    const TextStyle plain;
    text += "\n\n";
    for (const std::string& sentence : violation.summary) text += plain.paragraph("  ", sentence);
    text += '\n' + events_text(early->trace, options_, plain);
  }
  save_trace(early->trace,
             {.trace_out = if_rewritable(options_.trace_out), .html = if_rewritable(options_.html)});
  print_note(first && !ends_at_first_
                 ? text + "\nThe search goes on for the shortest trace. Ctrl-C ends it with this one."
                 : text);
}

void LocalHunt::tell(std::vector<std::string> paragraphs) const {
  if (paragraphs.empty()) return;
  if (options_.json) paragraphs.resize(1);
  std::string text;
  for (const std::string& paragraph : paragraphs)
    text += TextStyle().paragraph(text.empty() ? "" : "  ", paragraph);
  print_note(text + "Your own sizes come next.");
}

bool LocalHunt::has_shown() const {
  const std::lock_guard lock(mutex_);
  return shown_.has_value();
}

JobVerdict LocalHunt::with_shown(JobVerdict verdict) const {
  const std::lock_guard lock(mutex_);
  if (shown_ &&
      (verdict.violations.empty() || (verdict.violations[0].doubt != Violated::kNoDoubt &&
                                      verdict.violations[0].depth > shown_->violations.at(0).depth)))
    verdict.fall_back_on(*shown_);
  return verdict;
}

}  // namespace ringcheck::cli
