// Takes jobs in turn by user: next is the user who holds the least, and of those the one served longest ago.
#pragma once

#include <algorithm>
#include <deque>
#include <map>
#include <string>

#include "scheduler/state.h"

namespace ringcheck::fleet {

// For each user, when one of their jobs was last taken.
using LastServed = std::map<std::string, uint64_t>;

class Turns {
 public:
  explicit Turns(LastServed& served) : served_(served) {}

  void queue(JobEntry& job) { users_[job.spec->user].jobs.push_back(&job); }
  void charge(const JobEntry& job, uint32_t workers) { users_[job.spec->user].held += workers; }

  // The queue of the user whose turn it is, or null if all are empty.
  std::deque<JobEntry*>* next() {
    const auto rank = [&](const auto& user) {
      return std::tuple(user.second.jobs.empty(), user.second.held, served_[user.first]);
    };
    const auto user = std::ranges::min_element(users_, {}, rank);
    return user == users_.end() || user->second.jobs.empty() ? nullptr : &user->second.jobs;
  }

  void serve(State& state, const JobEntry& job, uint32_t workers) {
    charge(job, workers);
    served_[job.spec->user] = state.next_number();
    if (served_.size() > kUsersKept) served_.clear();
  }

 private:
  static constexpr size_t kUsersKept = 10'000;

  struct User {
    std::deque<JobEntry*> jobs;
    uint32_t held = 0;
  };
  LastServed& served_;
  std::map<std::string, User> users_;
};

}  // namespace ringcheck::fleet
