// Failures that last, for the log and for `GET /cluster`. One that passes within moments, as in an election,
// is shown in neither. Thread-safe.
#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "coordinator/common/clock.h"

namespace ringcheck::coordinator {

class Troubles {
 public:
  // `what` reads on with the cause, as in "the job log cannot be read: CAUSE". It is shown once it has gone
  // on for as long as `patience`, and logged then and once a minute.
  void note(const std::string& what, const std::string& cause, Duration patience = 5s);
  void clear(const std::string& what);

  // Its sentence, if it is shown.
  std::optional<std::string> shown(const std::string& what) const;

  // The first few that are shown.
  std::vector<std::string> lasting() const;

 private:
  struct Trouble {
    Clock::time_point since;
    Clock::time_point logged_at;
    std::string sentence;  // Empty until it is shown.
  };

  mutable std::mutex mutex_;
  std::map<std::string, Trouble, std::greater<>> troubles_;  // Those of single blobs come last.
};

}  // namespace ringcheck::coordinator
