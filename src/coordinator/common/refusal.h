// Why a request was not carried out, in the terms of docs/api.md.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <stdexcept>
#include <string>
#include <vector>

namespace ringcheck::coordinator {

struct RefusalKind {
  int status;
  const char* code;
  bool operator==(const RefusalKind& other) const { return status == other.status; }
};

inline constexpr RefusalKind kBadRequest{400, "bad_request"};
inline constexpr RefusalKind kBadVariant{400, "bad_variant"};
inline constexpr RefusalKind kUnauthorized{401, "unauthorized"};
inline constexpr RefusalKind kForbidden{403, "forbidden"};
inline constexpr RefusalKind kNotFound{404, "not_found"};
inline constexpr RefusalKind kKeyConflict{409, "key_conflict"};
inline constexpr RefusalKind kOvertaken{412, "overtaken"};
inline constexpr RefusalKind kTooLarge{413, "too_large"};
inline constexpr RefusalKind kBusy{429, "busy"};
inline constexpr RefusalKind kInternal{500, "internal"};
inline constexpr RefusalKind kUnavailable{503, "unavailable"};
inline constexpr RefusalKind kTlsRequired{503, "tls_required"};
inline constexpr RefusalKind kFateUnknown{504, "fate_unknown"};
inline constexpr RefusalKind kStoreFull{507, "store_full"};
inline constexpr std::array kRefusalKinds = {kBadRequest,  kBadVariant,  kUnauthorized, kForbidden, kNotFound,
                                             kKeyConflict, kOvertaken,   kTooLarge,     kBusy,      kInternal,
                                             kUnavailable, kTlsRequired, kFateUnknown,  kStoreFull};

// Except for kFateUnknown, the request has changed nothing that a client can see, and never will.
struct Refusal : std::runtime_error {
  Refusal(RefusalKind kind, const std::string& message, std::optional<size_t> index = std::nullopt)
      : std::runtime_error(message), kind(kind), index(index) {}

  RefusalKind kind;
  std::optional<size_t> index;    // Which job of a submission is at fault.
  std::vector<std::string> keys;  // For a submission of unknown fate: the keys to retry with.
};

}  // namespace ringcheck::coordinator
