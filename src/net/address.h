#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace ringcheck::net {

struct Address {
  std::string host;  // A name, or an IPv4 or IPv6 address.
  uint16_t port = 0;

  std::string text() const;
};

// True for `localhost` and for the addresses of loopback. No name is looked up.
bool is_loopback(const std::string& host);

// Reads HOST:PORT or [IPV6]:PORT. Throws InputError on anything else.
Address parse_address(std::string_view text);

}  // namespace ringcheck::net
