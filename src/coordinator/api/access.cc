#include "coordinator/api/access.h"

#include <fmt/format.h>
#include <openssl/crypto.h>

#include <boost/algorithm/string/split.hpp>
#include <vector>

#include "base/cluster_file.h"
#include "base/durable_file.h"
#include "base/error.h"
#include "base/printable.h"
#include "coordinator/common/clock.h"
#include "coordinator/common/encoding.h"
#include "coordinator/store/records.h"
#include "net/secrets.h"

namespace ringcheck::coordinator {
namespace {

constexpr size_t kMaxUserBytes = 64;
constexpr std::array<std::string_view, 3> kRoleNames = {"reader", "user", "admin"};

std::string token_signature(std::string_view key, std::string_view claims) {
  return to_hex(net::keyed_hash(key, fmt::format("token {}", claims)).substr(0, 20));
}

}  // namespace

void check_user_name(const std::string& user) {
  if (user.empty() || user.size() > kMaxUserBytes || printable(user) != user ||
      user.find_first_of("\t\n") != std::string::npos) {
    throw InputError(fmt::format("a user's name has 1 to {} bytes, and no control character", kMaxUserBytes));
  }
}

std::string make_token(std::string_view coordinator_key, const Caller& caller) {
  check_user_name(caller.user);
  std::string claims = fmt::format("rc1.{}.{}.{}", kRoleNames.at(static_cast<size_t>(caller.role)),
                                   to_hex(caller.user), caller.issued_ms);
  if (caller.expires_ms != 0) claims += fmt::format(".{}", caller.expires_ms);
  return claims + "." + token_signature(coordinator_key, claims);
}

std::optional<Caller> read_token(std::string_view coordinator_key, std::string_view token) {
  const size_t last_dot = token.rfind('.');
  if (last_dot == std::string_view::npos) return std::nullopt;
  const std::string claims(token.substr(0, last_dot));
  const std::string_view given = token.substr(last_dot + 1);
  const std::string wanted = token_signature(coordinator_key, claims);
  if (given.size() != wanted.size() || CRYPTO_memcmp(given.data(), wanted.data(), wanted.size()) != 0) {
    return std::nullopt;
  }
  std::vector<std::string> parts;
  boost::split(parts, claims, [](char c) { return c == '.'; });
  if (parts.size() == 4) parts.emplace_back("0");
  if (parts.size() != 5 || parts[0] != "rc1") return std::nullopt;
  const auto* role = std::ranges::find(kRoleNames, parts[1]);
  if (role == kRoleNames.end()) return std::nullopt;
  return Caller{from_hex(parts[2]).value(), static_cast<Role>(role - kRoleNames.begin()),
                std::stoll(parts[3]), std::stoll(parts[4])};
}

std::vector<std::string> make_credentials(const std::filesystem::path& folder) {
  namespace fs = std::filesystem;
  if (fs::create_directories(folder)) fs::permissions(folder, fs::perms::owner_all);
  std::vector<std::string> made;
  const auto make = [&](const char* name, const std::string& secret) {
    if (!fs::exists(folder / name)) write_durably(folder / made.emplace_back(name), secret + "\n", 0600);
  };
  make("coordinator.key", to_hex(net::random_bytes(32)));
  make("worker.key", to_hex(net::random_bytes(32)));
  const std::string key = ClusterFile{.credentials = folder}.coordinator_key();
  make("token", make_token(key, {.user = kAdministrator, .role = Role::kAdmin, .issued_ms = unix_time_ms()}));
  return made;
}

}  // namespace ringcheck::coordinator
