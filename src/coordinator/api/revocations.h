// Which tokens are void. A coordinator that starts without a majority cannot read the job log, so it keeps a
// copy of the revocations in a file, and goes by that too until it has caught up. The copy also has those of
// workers, in case the log loses one. A second file keeps the accusations (store/bar_lists.h). Thread-safe.
#pragma once

#include <filesystem>
#include <thread>

#include "coordinator/gate/peers.h"
#include "coordinator/store/bar_lists.h"

namespace ringcheck::coordinator {

class Revocations {
 public:
  Revocations(std::filesystem::path file, JobLog& log, BarLists& bar_lists, const Peers& peers,
              PeerPort& port);

  // The user's tokens that were issued before this time are void.
  int64_t before_ms(const std::string& user) const;
  // The same, as another coordinator has it that is ready; 0 if none answers. It may take a second.
  int64_t ask_others(const std::string& user, int self) const;
  // Whether any coordinator in reach has accused the worker with this id. It may take seconds.
  bool is_accused(const std::string& id) const;

 private:
  bool log_has_remembered_bars() const;
  void keep_copy(const std::stop_token& stop) const;
  void keep_accusations(const std::stop_token& stop) const;

  const std::filesystem::path file_;
  const JobLog& log_;
  BarLists& bar_lists_;
  const Peers& peers_;
  PeerPort& port_;
  JobIndex remembered_;
  std::jthread keeper_;
  std::jthread accusations_keeper_;
};

}  // namespace ringcheck::coordinator
