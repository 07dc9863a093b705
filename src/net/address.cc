#include "net/address.h"

#include <arpa/inet.h>
#include <fmt/core.h>

#include <charconv>

#include "base/error.h"
#include "base/printable.h"

namespace ringcheck::net {

std::string Address::text() const {
  return host.find(':') == std::string::npos ? fmt::format("{}:{}", host, port)
                                             : fmt::format("[{}]:{}", host, port);
}

bool is_loopback(const std::string& host) {
  in_addr ignored{};
  return host == "localhost" || host == "::1" ||
         (host.starts_with("127.") && inet_pton(AF_INET, host.c_str(), &ignored) == 1);
}

Address parse_address(std::string_view text) {
  const auto refuse = [&] {
    return InputError(fmt::format("'{}' is not an address: expected HOST:PORT", printable(text)));
  };
  const size_t colon = text.rfind(':');
  if (colon == std::string_view::npos) throw refuse();
  std::string_view host = text.substr(0, colon);
  if (host.starts_with('[') && host.ends_with(']')) {
    host = host.substr(1, host.size() - 2);
  } else if (host.find(':') != std::string_view::npos) {
    throw refuse();
  }
  Address address{std::string(host)};
  const char* end = text.data() + text.size();
  const auto [stop, error] = std::from_chars(text.data() + colon + 1, end, address.port);
  if (host.empty() || error != std::errc() || stop != end) throw refuse();
  return address;
}

}  // namespace ringcheck::net
