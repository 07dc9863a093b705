// Credentials and users' tokens. A token names its user and is signed with coordinator.key, so making one
// needs no running cluster, and checking one needs no table. Thread-safe.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace ringcheck::coordinator {

enum class Role : uint8_t { kReader, kUser, kAdmin };

struct Caller {
  std::string user;
  Role role = Role::kReader;
  int64_t issued_ms = 0;
  int64_t expires_ms = 0;  // 0 for never.

  bool admin() const { return role == Role::kAdmin; }
};

// Throws InputError unless the name has 1 to 64 bytes of UTF-8 and no control character.
void check_user_name(const std::string& user);

std::string make_token(std::string_view coordinator_key, const Caller& caller);

// Nothing, unless the token was made with this key.
std::optional<Caller> read_token(std::string_view coordinator_key, std::string_view token);

// Makes whichever of coordinator.key, worker.key and the administrator's `token` the folder lacks, for this
// user's eyes only. Never replaces one. Gives the names of those that it made.
std::vector<std::string> make_credentials(const std::filesystem::path& folder);

}  // namespace ringcheck::coordinator
