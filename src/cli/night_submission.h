// Submits a manifest's night: first a record that names a key for each variant, and then the jobs that the
// cluster lacks. For one thread.
//
// It keeps no state of its own. A key is a hash of all that the job is and of the night, so a second run adds
// only what is missing, has changed or was searched by another build.
#pragma once

#include <string>

#include "cli/jobs.h"

namespace ringcheck::cli {

struct NightToSubmit {
  std::string manifest;  // Its name.
  std::string night;
  std::string origin;
  std::string user;                     // May be empty.
  std::vector<nlohmann::json> entries;  // From nightly_entry().
};

// One job for each entry, by ascending id. Throws CommandError, which tells how to resume.
Jobs submit_night(Client& client, NightToSubmit night);

}  // namespace ringcheck::cli
