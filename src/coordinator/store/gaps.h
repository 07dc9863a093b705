// Closes a gap in the job log: an entry that is sound in no member's database, and at which a coordinator
// that starts must stop.
//
// The entry after it, or a high-water mark, gives its id. Each member looks for a copy with that id in its
// other files (kept_databases.h). Only if all three have looked in vain does a marker take its place, with
// the same id and no change. The job log then records the loss like a restore (job_log.h), since the entry
// may have revoked a token. Every coordinator makes the same marker, and a sound entry is never overwritten.
//
// Calls throw EtcdError and std::system_error. Thread-safe.
#pragma once

#include <functional>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>

#include "coordinator/store/job_log.h"
#include "coordinator/store/kept_databases.h"
#include "coordinator/store/replicas.h"

namespace ringcheck::coordinator {

class Gaps {
 public:
  // Passes a request to that member's answer().
  using Call = std::function<std::optional<nlohmann::json>(int member, const nlohmann::json& request,
                                                           Duration timeout)>;

  Gaps(const Replicas& replicas, const KeptDatabases& kept, Call call)
      : replicas_(replicas), kept_(kept), call_(std::move(call)) {}

  nlohmann::json answer(const nlohmann::json& request) const;

  // Saves that entry again if this member holds it in another file or under another key, and gives it.
  std::optional<std::string> salvage(uint64_t number, uint64_t id) const;

  // Mends some of the gap at which `log` stops, or gives up its first stretch. False if there is none, or
  // it must wait for a member.
  bool narrow(const JobLog& log) const;

 private:
  struct Survey;

  Survey survey(uint64_t first) const;
  nlohmann::json salvage_between(LogPosition after, uint64_t before, std::set<LogPosition> named) const;
  void give_up(LogPosition after, LogPosition last) const;

  const Replicas& replicas_;
  const KeptDatabases& kept_;
  const Call call_;
};

}  // namespace ringcheck::coordinator
