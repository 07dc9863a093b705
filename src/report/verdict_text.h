// Jobs and their results, for a terminal. Each function takes the object of docs/results.md, or a job that
// has not finished, and throws nlohmann::json::exception if it is neither. Thread-safe.
#pragma once

#include <map>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "report/words.h"

namespace ringcheck {

// "ring.ring MESSAGES=3 SLOTS=2".
std::string variant_label(const nlohmann::json& job);
std::string variant_label(const std::string& file, const std::map<std::string, std::string>& defines);

// "safe", "violation (corrupt)", "incomplete", "queued" or "running".
std::string verdict_label(const nlohmann::json& job);

// "1,000 states", and for a running job the range that it expects, if any.
std::string states_text(const nlohmann::json& job);

// The caveats of a `safe`, the message of a violation, or the reason for an `incomplete`.
std::vector<std::string> findings_of(const nlohmann::json& job);

// The verdict, then what happened or what it did not cover, then what the run cost.
std::string verdict_text(const nlohmann::json& job, const TextStyle& style);

// Of a job with `bounds`: a line for the fabric, and one for each group of queue pairs that are alike.
std::vector<std::string> settings_lines(const nlohmann::json& job);

// "fabric 8, build 0.8.0+1f2e."
std::string version_text(const nlohmann::json& job);

// The settings, the bounds that made a step wait, and the assumptions.
std::string grounds_text(const nlohmann::json& job, const TextStyle& style);

// A heading, and one line a job. With `findings`, its caveats, violation or reason follow each line.
std::string job_table(const std::vector<nlohmann::json>& jobs, const TextStyle& style, bool findings);

// The version of the fabric that a job was searched on, or will be. A result of 0.1.0 does not name it.
uint32_t fabric_version_of(const nlohmann::json& job);

// What to say of a result that is reused from a text with other lines. Empty for any other.
std::string other_text_note(const nlohmann::json& job);

// What to say of a result or trace that was found on this version of the fabric. Empty unless it is outdated.
std::string older_fabric_note(uint32_t version);

}  // namespace ringcheck
