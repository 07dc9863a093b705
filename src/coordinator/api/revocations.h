// Which tokens are void. A coordinator that starts without a majority cannot read the job log, so it keeps a
// copy of the revocations in a file, and goes by that too until it has caught up. Thread-safe.
#pragma once

#include <filesystem>
#include <thread>

#include "coordinator/store/job_log.h"

namespace ringcheck::coordinator {

class Revocations {
 public:
  Revocations(std::filesystem::path file, const JobLog& log);

  // The user's tokens that were issued before this time are void.
  int64_t before_ms(const std::string& user) const;

 private:
  void keep_copy(const std::stop_token& stop) const;

  const std::filesystem::path file_;
  const JobLog& log_;
  JobIndex remembered_;
  std::jthread keeper_;
};

}  // namespace ringcheck::coordinator
