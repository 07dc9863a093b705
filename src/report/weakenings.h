// `--assumptions`: the weaker fabrics on which a safe variant is searched again, and what came of them.
//
// A weakening is one more -D option, such as `fabric.cpu=arm`, or two that swap one kind of fault for
// another. So the weakened variant is an ordinary variant, with an ordinary job, result and trace.
// Thread-safe.
#pragma once

#include <map>
#include <nlohmann/json_fwd.hpp>
#include <set>
#include <string>
#include <vector>

#include "language/program.h"
#include "report/words.h"

namespace ringcheck {

// The name and value of each, to be tried alone. It leaves out a setting that is already at its weakest
// wherever the program could feel it. A swap has two names and two values, parted by `/`, the new fault
// first.
std::map<std::string, std::string> weakenings_felt_by(const Program& program);

// Those, and under `any` also those of each short length, whose code can differ.
std::map<std::string, std::string> weakenings_of(const Program& job);

// The other way, for a profile: the name and value of each -D option that gives a felt setting another value,
// but not its weakest.
std::set<std::pair<std::string, std::string>> strengthenings_of(const Program& program);

// The -D options of a weakening.
std::map<std::string, std::string> defines_of_weakening(const std::string& name, const std::string& value);

// What an item of `weakenings` adds to the names of its files: "notice", or "loss-for-link_failures".
std::string weakening_label(const nlohmann::json& weakening);

// An item of a result's `weakenings`, as yet without its outcome. `job` is null outside a cluster.
nlohmann::json weakening_json(const std::string& name, const std::string& value, const nlohmann::json& job);

// Copies into the item what its search has found so far.
void add_outcome(nlohmann::json& weakening, const nlohmann::json& result);

// A sentence for each of the job's weakenings that breaks it or is unknown, and one for the rest.
std::vector<std::string> weakening_findings(const nlohmann::json& job);

// The same at length, with how each one breaks it. Empty if the job has no `weakenings`.
std::string weakenings_text(const nlohmann::json& job, const TextStyle& style);

}  // namespace ringcheck
