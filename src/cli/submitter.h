// Sends the jobs of one command to the cluster, and keeps track of those whose fate is unknown. For one
// thread.
#pragma once

#include <functional>
#include <nlohmann/json.hpp>
#include <optional>
#include <set>
#include <span>
#include <string>

#include "cli/client.h"

namespace ringcheck::cli {

struct RefusedEntry {
  nlohmann::json entry;
  std::string code;  // The API's.
  std::string why;
};

class Submitter {
 public:
  // `user` may be empty.
  Submitter(Client& client, std::string user) : client_(client), user_(std::move(user)) {}

  // `entries` are elements of the API's `jobs`, each with a key. Calls `saved` for each in order, once it is
  // acknowledged. It stops if the cluster blames one, which need not be the next, and returns that. Any other
  // failure throws ApiError.
  std::optional<RefusedEntry> submit(std::span<const nlohmann::json> entries,
                                     const std::function<void(const nlohmann::json& job)>& saved);

  // Whether some entry may be saved, though it was not acknowledged. A later refusal says nothing of that.
  bool in_doubt() const { return !doubtful_keys_.empty(); }

 private:
  RefusedEntry blame(const nlohmann::json& entry, const ApiError& error);

  Client& client_;
  std::string user_;
  size_t most_entries_ = 100;  // In a request. A coordinator compiles them all, and saves them in one write.
  std::set<std::string> doubtful_keys_;
};

}  // namespace ringcheck::cli
