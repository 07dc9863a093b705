// cluster.json, which tells every client and node where the coordinators and the credentials are. The format
// is in docs/cluster.md. All functions here are thread-safe, and throw InputError with the file's name.
#pragma once

#include <cstdint>
#include <filesystem>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

namespace ringcheck {

inline constexpr int kCoordinatorCount = 3;

struct CoordinatorAddress {
  std::string host;
  uint16_t api_port = 0;     // For clients and the dashboard.
  uint16_t worker_port = 0;  // For workers. Only the leading coordinator serves them.
  uint16_t peer_port = 0;    // For the other coordinators.
};

struct ClusterFile {
  std::vector<CoordinatorAddress> coordinators;  // kCoordinatorCount of them, in the same order everywhere.
  std::filesystem::path credentials;             // A folder. Each machine holds only the files that it needs.
  std::string authority;  // PEM: the certificate by which workers and clients know the coordinators.
  std::string api_ca;     // PEM: the operator's own authorities for the API, if any.

  // The secret with which a worker proves itself.
  std::string worker_key() const;

  // The secret that only coordinators hold. It signs tokens and certificates, and opens the peer port.
  std::string coordinator_key() const;

  // What a client sends as its bearer token: $RINGCHECK_TOKEN, or else the file `token` of the credentials.
  std::string token() const;
};

// A relative `credentials` is taken from the file's own folder.
ClusterFile read_cluster_file(const std::filesystem::path& path);

void to_json(nlohmann::json& json, const ClusterFile& cluster);

}  // namespace ringcheck
