#include "base/cluster_file.h"

#include <fmt/format.h>

#include <cerrno>
#include <cstdlib>
#include <cstring>
#include <fstream>
#include <nlohmann/json.hpp>
#include <sstream>

#include "base/error.h"

namespace ringcheck {
namespace {

constexpr int kClusterFileFormat = 1;
constexpr size_t kMinSecretLength = 32;

std::string read_secret(const std::filesystem::path& path, std::string_view advice) {
  std::ifstream file(path);
  if (!file) {
    throw InputError(fmt::format("cannot read {}: {}; {}", path.string(), std::strerror(errno), advice));
  }
  std::string secret;
  file >> secret;
  if (secret.size() < kMinSecretLength) {
    throw InputError(fmt::format("{} is empty or cut short; {}", path.string(), advice));
  }
  return secret;
}

uint16_t coordinator_port(const nlohmann::json& coordinator, const char* name) {
  const nlohmann::json& port = coordinator.at(name);
  if (!port.is_number_unsigned() || port < 1 || port > UINT16_MAX) {
    throw InputError(fmt::format("{} must be a number from 1 to 65535", name));
  }
  return port;
}

ClusterFile parse_cluster_file(const nlohmann::json& json) {
  if (json.at("format") != kClusterFileFormat) {
    throw InputError(fmt::format("this program reads only format {}", kClusterFileFormat));
  }
  ClusterFile cluster{.credentials = json.at("credentials").get<std::string>(),
                      .authority = json.value("authority", ""),
                      .api_ca = json.value("api_ca", "")};
  for (const nlohmann::json& one : json.at("coordinators")) {
    if (one.at("host").get<std::string>().empty()) throw InputError("a host must not be empty");
    cluster.coordinators.push_back({one.at("host"), coordinator_port(one, "api_port"),
                                    coordinator_port(one, "worker_port"),
                                    coordinator_port(one, "peer_port")});
  }
  if (cluster.coordinators.size() != kCoordinatorCount) {
    throw InputError(fmt::format("it must list {} coordinators", kCoordinatorCount));
  }
  return cluster;
}

}  // namespace

std::string ClusterFile::worker_key() const {
  return read_secret(credentials / "worker.key", "copy it from where `ringcheck credentials` made it");
}

std::string ClusterFile::coordinator_key() const {
  return read_secret(credentials / "coordinator.key", "copy it from where `ringcheck credentials` made it");
}

std::string ClusterFile::token() const {
  const char* given = std::getenv("RINGCHECK_TOKEN");
  if (std::string token; given != nullptr && std::istringstream(given) >> token) return token;
  return read_secret(credentials / "token", "set RINGCHECK_TOKEN to a token from `ringcheck token USER`");
}

ClusterFile read_cluster_file(const std::filesystem::path& path) {
  if (std::error_code ignored; std::filesystem::is_directory(path, ignored))
    throw InputError(fmt::format("{} is a folder; name the cluster.json in it", path.string()));
  std::ifstream file(path);
  if (!file) throw InputError(fmt::format("cannot read {}: {}", path.string(), std::strerror(errno)));
  try {
    ClusterFile cluster = parse_cluster_file(nlohmann::json::parse(file));
    cluster.credentials = std::filesystem::absolute(path).parent_path() / cluster.credentials;
    return cluster;
  } catch (const std::exception& error) {
    throw InputError(fmt::format("{} is not a cluster file: {}", path.string(), error.what()));
  }
}

void to_json(nlohmann::json& json, const ClusterFile& cluster) {
  json = {{"format", kClusterFileFormat},
          {"credentials", cluster.credentials.string()},
          {"authority", cluster.authority}};
  if (!cluster.api_ca.empty()) json["api_ca"] = cluster.api_ca;
  for (const CoordinatorAddress& one : cluster.coordinators) {
    json["coordinators"].push_back({{"host", one.host},
                                    {"api_port", one.api_port},
                                    {"worker_port", one.worker_port},
                                    {"peer_port", one.peer_port}});
  }
}

}  // namespace ringcheck
