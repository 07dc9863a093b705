// Looks up hosts' names. Asio would run all look-ups in turn on one thread, which nothing can cancel, so one
// name that gets no answer would hold up the rest. Here each has a thread of its own, at most one at a time,
// and its last answer stands in for one that is late or fails. Thread-safe.
#pragma once

#include "net/listen.h"

namespace ringcheck::net {

struct FoundHost {
  tcp::resolver::results_type endpoints;
  boost::system::error_code error;  // If there are none.
};

// What that result of getaddrinfo() means. It may read `errno`.
boost::system::error_code look_up_error(int failure);

// It blocks for as long as the name servers take.
FoundHost ask_name_servers(const Address& address);

awaitable<FoundHost> look_up(Address address, FoundHost (*ask)(const Address&) = ask_name_servers);

}  // namespace ringcheck::net
