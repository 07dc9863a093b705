// A job's stored result as users are shown it. A violation that was shown is in it, however the job ended,
// and damage to it costs no other job's. Thread-safe; calls throw Refusal.
#pragma once

#include <functional>
#include <nlohmann/json_fwd.hpp>

#include "coordinator/store/blobs.h"
#include "coordinator/store/compiling.h"

namespace ringcheck::coordinator {

// A result as it is stored. Its job's record has the parameters, and without them all the jobs of a sweep
// that end unsearched share one blob.
std::string without_params(std::string result);

// Makes `result` a violation, with the build and the fabric that found it. False if that cannot be read.
bool add_early_violation(const Blobs& blobs, const Compiling& compiling, const EarlyTrace& early,
                         nlohmann::json& result);

// Gives each job in turn, with its place in `jobs`: its result if it has ended, else its early violation.
// Null if it has neither, or if that is unreadable for now. A result that is lost is made again from its
// trace, or else stands as `incomplete`; either has the key `damaged`. Its `levels` are an empty list, or if
// they are asked for and it has any, the text between their brackets.
void read_results(const Blobs& blobs, const Compiling& compiling, const std::vector<Job>& jobs,
                  const std::function<void(size_t place, nlohmann::json stored)>& visit,
                  bool with_levels = true);

// The `incomplete` of a job about which nothing more can be said.
nlohmann::json bare_result(const Submission& job, const std::string& reason);

}  // namespace ringcheck::coordinator
