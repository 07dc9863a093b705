// What the job log holds. docs/coordinators.md gives the stored form.
#pragma once

#include <cstdint>
#include <map>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "scheduler/job.h"

namespace ringcheck::coordinator {

inline constexpr int kStoreFormat = 1;

// A job as it was submitted.
struct Submission {
  JobId job = 0;
  std::string user;
  std::string key;
  std::string file;
  std::string text;  // The blob that holds its files.
  uint64_t text_bytes = 0;
  std::map<std::string, std::string> defines;
  std::string params;  // JSON: the value of every parameter.
  std::map<std::string, std::string> tags;
  uint64_t max_states = 0;
  uint32_t max_depth = 0;
  uint32_t workers = 0;
  bool reuse = true;
  std::string identity;  // A hash of its files, defines and limits.
  int64_t submitted_ms = 0;
  std::string night;
};

struct Ending {
  JobId job = 0;
  std::string verdict;
  uint64_t states = 0;
  std::string result;  // Blobs. `trace` is empty if there is none.
  std::string trace;
  std::string build;
  JobId reused_from = 0;
  int64_t finished_ms = 0;
};

struct Cancellation {
  JobId job = 0;
  std::string user;
};

// Who may schedule. `process` is drawn anew each time that a coordinator starts.
struct Tenure {
  uint32_t token = 0;
  int coordinator = 0;
  uint64_t process = 0;
};

// Voids the user's tokens that were issued before that time.
struct Revocation {
  std::string user;
  int64_t before_ms = 0;
};

// One entry of the log. It takes effect as a whole.
struct Change {
  std::vector<Submission> submissions;
  std::vector<Ending> endings;
  std::vector<Cancellation> cancellations;
  std::vector<Tenure> tenures;
  std::vector<Revocation> revocations;

  bool empty() const {
    return submissions.empty() && endings.empty() && cancellations.empty() && tenures.empty() &&
           revocations.empty();
  }
};

struct LogEntry {
  uint64_t id = 0;        // Random.
  uint64_t previous = 0;  // The id of the entry before it.
  Change change;
};

std::string encode_entry(const LogEntry& entry);

// Throws std::exception if the bytes are damaged, or in another format.
LogEntry decode_entry(const std::string& bytes);

// The night that a moment belongs to, as the local date on which it began at noon.
std::string night_of(int64_t time_ms);

}  // namespace ringcheck::coordinator
