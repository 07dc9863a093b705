#include "cli/local_run.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>
#include <ranges>
#include <utility>

#include "base/printable.h"
#include "cli/interrupt.h"
#include "cli/named_files.h"
#include "cli/nights.h"
#include "cli/side_by_side.h"
#include "cli/terminal.h"
#include "language/frontend.h"
#include "report/induction.h"
#include "report/ladders.h"
#include "report/result.h"
#include "report/stored_result.h"
#include "report/verdict_text.h"

namespace ringcheck::cli {
namespace {

using nlohmann::json;

constexpr size_t kAttemptsPerLane = 8;  // More would keep the lanes fuller, and hold the lines back longer.
constexpr size_t kMostTraceNameBytes = 160;  // It is part of a file's name, which has 255 at most.

// As "ring.SLOTS=2". Two files of one name are told apart by their folders.
std::string trace_name(const ManifestEntry& listed) {
  std::string name =
      std::filesystem::path(listed.file).replace_extension().lexically_normal().relative_path();
  for (const auto& [key, value] : listed.defines) name += fmt::format(".{}={}", key, value);
  std::ranges::replace(name, '/', '-');
  name.resize(std::min(name.size(), kMostTraceNameBytes));
  return name;
}

// An entry's own limit stands. Its `workers` is the size of a group, and means nothing here.
CheckOptions options_of_entry(const ManifestEntry& listed, CheckOptions options) {
  if (listed.limits.max_states > 0) options.max_states = listed.limits.max_states;
  if (listed.limits.max_depth > 0) options.max_depth = listed.limits.max_depth;
  if (listed.limits.time.max_ms > 0) options.time.max_ms = listed.limits.time.max_ms;
  options.time.finish_by_ms = listed.limits.time.finish_by_ms;
  if (listed.states_trace) options.time.ask_for_trace(listed.limits.time.trace_asked());
  options.assumptions |= listed.limits.assumptions;
  options.exhaustive |= listed.limits.exhaustive;
  options.show = with_files_for(trace_name(listed), options.show);
  options.show.json = true;  // No early trace is printed.
  return options;
}

class LocalRun {
 public:
  LocalRun(const Manifest& manifest, const CheckOptions& options, const std::string& junit)
      : options_(options), junit_(junit), loaded_(load_entries(manifest)) {
    night_.local = true;
    night_.manifest = manifest.name;
    night_.skipped = manifest.entries.size() - loaded_.size();
  }

  ExitStatus run() {
    std::string last_error;
    for (const LoadedEntry& entry : loaded_) {
      if (!entry.rung && !entry.error.empty() && std::exchange(last_error, entry.error) != entry.error)
        print_note(entry.error);
    }
    const uint64_t lanes = std::min<uint64_t>(lanes_for(options_), loaded_.size());
    while (!reported_ && night_.rows.size() < loaded_.size() && !catch_interrupts()) check_batch(lanes);
    return reported_ ? *reported_ : report();
  }

 private:
  struct Climb {
    SpentTime spent;
    bool has_ended = false;
  };

  const ManifestEntry& next_listed() const { return *loaded_[night_.rows.size()].listed; }

  bool is_out_of_reach() { return next_listed().rung && climbs_[next_listed().sweep].has_ended; }

  void check_batch(uint64_t lanes) {
    std::vector<Attempt> attempts;
    for (const LoadedEntry& entry :
         loaded_ | std::views::drop(night_.rows.size()) | std::views::take(lanes * kAttemptsPerLane)) {
      attempts.push_back({entry.error.empty() && !entry.rung ? &entry.variant : nullptr,
                          options_of_entry(*entry.listed, options_)});
    }
    if (lanes > 1) {
      const InterruptDeadline deadline([&] { return report(); });
      attempt_side_by_side(attempts, lanes);
    }
    for (const Attempt& attempt : attempts) {
      if (reported_ || (catch_interrupts() && !attempt.result)) return;
      check_next(attempt);
    }
  }

  void check_next(const Attempt& attempt) {
    const LoadedEntry& entry = loaded_[night_.rows.size()];
    if (is_out_of_reach()) return add_unsearched(reason_at(Cause::kNotReached, {}), false);
    if (!entry.error.empty()) return add_unsearched(entry.error, true);
    CheckOptions own = attempt.options;
    SpentTime* const spent = entry.rung ? &climbs_[entry.listed->sweep].spent : nullptr;
    if (spent != nullptr) {
      const auto is_rung = [&](const LoadedEntry& other) {
        return other.listed->sweep == entry.listed->sweep;
      };
      own.time.spent_ms = spent->own_ms;
      spent->rungs = std::ranges::count_if(loaded_, is_rung);
      spent->rungs_left = std::ranges::count_if(loaded_ | std::views::drop(night_.rows.size()), is_rung);
    }
    const auto keep = [&](const json& job, const std::string& trace) {
      add(job);
      if (!trace.empty()) save_trace(trace, own.show);
    };
    if (attempt.result) return keep(job_of(*attempt.result, entry.listed->file), attempt.result->trace);
    const auto show = [&](const json& job, const std::string& trace, const std::vector<Trace>&) {
      keep(job, trace);
      return catch_interrupts() ? report() : ExitStatus::kOk;
    };
    const size_t done = night_.rows.size();
    try {
      check_variant(build_program(entry.variant), entry.listed->file, own, show, spent);
    } catch (const InputError& error) {
      if (night_.rows.size() > done) throw;  // It is an output that failed.
      print_note(error.what());
      add_unsearched(error.what(), true);
    }
  }

  void add_unsearched(const std::string& why, bool is_error) {
    json job = json::parse(make_result({{}, next_listed().defines}, Stopped{.reason = why}).json);
    job["file"] = next_listed().file;
    job.erase("error");  // That it has no files.
    if (is_error) job.update({{"error", why}, {"reason", "the variant does not compile"}});
    add(job);
  }

  void add(json job) {
    const ManifestEntry& listed = next_listed();
    if (listed.rung) job["rung"] = rung_json(loaded_[night_.rows.size()].rung);
    job["tags"] = {{kExpectTag, listed.expect}};
    NightRow row = judge_job(job, listed.require_covers || options_.show.require_covers);
    job.erase("tags");
    row.label = variant_label(listed.file, listed.defines);
    if (row.standing == NightRow::kNotSubmitted) row.verdict = night_.not_submitted();
    if (const StoredResult result(job); catch_interrupts() && !job.contains("error") &&
                                        result.verdict == Verdict::kIncomplete &&
                                        result.cause == Cause::kStopped) {
      row.standing = NightRow::kUndecided;  // Even if an `incomplete` was expected.
      row.problem = kInterruptedReason;
      row.findings.clear();
    }
    if (is_out_of_reach()) return night_.rows.push_back(std::move(row));
    if (listed.rung) {
      climbs_[listed.sweep].has_ended =
          row.standing != NightRow::kNotSubmitted && verdict_in(job) != Verdict::kSafe;
    }
    if (options_.show.json) {
      job.update({{"expected", row.expected}, {"standing", name_of(row.standing)}});
      print_output(json_line(job) + '\n');
    } else if (junit_ != "-") {
      const TextStyle style = output_style();
      const TextStyle::Ink ink = row.standing == NightRow::kAsExpected  ? TextStyle::kGreen
                                 : row.standing == NightRow::kUndecided ? TextStyle::kYellow
                                                                        : TextStyle::kRed;
      print_output(fmt::format("{} {} {:>20} {:>11}  {}\n",
                               style.paint(ink, row.standing == NightRow::kAsExpected ? "ok  " : "FAIL"),
                               padded(row.verdict, 22),
                               states_or_induction(row.method, counted(row.states, "state")),
                               duration_text(row.seconds), printable(row.label)));
    }
    night_.rows.push_back(std::move(row));
  }

  ExitStatus report() {
    while (night_.rows.size() < loaded_.size()) {
      const std::string& error = loaded_[night_.rows.size()].error;
      add_unsearched(error.empty() ? kInterruptedReason : error, !error.empty());
    }
    fold_ladders(night_.rows);
    if (options_.show.json) {
      print_note(ladders_text(night_.rows, {}) + night_.tally());
    } else if (junit_ != "-") {
      print_output(night_text(night_, output_style(), options_.show.full));
    }
    if (!junit_.empty()) write_output_file(junit_, night_junit(night_));
    return reported_.emplace(status_of(night_));
  }

  const CheckOptions& options_;
  const std::string& junit_;
  const std::vector<LoadedEntry> loaded_;
  Night night_;                     // A row for each of `loaded_` that is done.
  std::map<size_t, Climb> climbs_;  // Of each ladder, by its sweep.
  std::optional<ExitStatus> reported_;
};

}  // namespace

void add_junit_option(CLI::App& app, std::string& path) {
  add_output_option(app, "--junit", path, "Write a report on the variants as JUnit XML");
}

ExitStatus check_manifest(const Manifest& manifest, const CheckOptions& options, const std::string& junit) {
  if (options.show.trace_out == "-" || options.show.html == "-")
    throw InputError("error: each variant gets a file of its own, so name a file for the trace");
  check_report_outputs({.junit = junit, .json = options.show.json});
  return LocalRun(manifest, options, junit).run();
}

}  // namespace ringcheck::cli
