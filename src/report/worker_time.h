// Where the workers' time went, for one job and for a night. Thread-safe.
#pragma once

#include <cstdint>
#include <map>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

namespace ringcheck {

using SecondsByName = std::map<std::string, double>;

struct WorkerTime {
  std::map<std::string, SecondsByName> seconds;  // By search, and then by activity.
  double idle_s = 0;  // Workers that had no job, in equal parts for the jobs that ran meanwhile.

  double total_s() const;  // Without `idle_s`.
};

// The result object with its `worker_seconds` and `idle_worker_seconds`. A job that never ran has neither.
std::string with_worker_time(std::string result, const WorkerTime& time);
// A reused result has cost nothing.
void drop_worker_time(nlohmann::json& result);
WorkerTime worker_time_in(const nlohmann::json& result);

// It holds sums and a few jobs, however many are added.
class NightTime {
 public:
  struct Job {
    std::string job;
    std::string user;
    std::string variant;
    uint64_t states = 0;
    double worker_seconds = 0;
    double idle_worker_seconds = 0;
    double finished_at = 0;
  };

  // A heading, and what it says.
  struct Part {
    std::string heading;
    std::vector<std::string> lines;
  };

  void add(const nlohmann::json& job);  // An object of the API.
  nlohmann::json json() const;          // Null if no job has cost anything,
  std::vector<Part> parts() const;      // and this is empty.

 private:
  double total_s_ = 0;
  double idle_s_ = 0;
  uint64_t states_ = 0;
  double started_at_ = 0;
  SecondsByName by_activity_;
  SecondsByName by_search_;
  SecondsByName by_user_;
  std::vector<Job> dearest_;
  std::vector<Job> last_;
};

}  // namespace ringcheck
