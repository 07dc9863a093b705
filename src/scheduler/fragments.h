// Carries a message of any length between a worker and a coordinator, as frames of a bounded length. So no
// result is too large for a link, and a long one shows that its sender is alive. Not thread-safe.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "net/endpoint.h"

namespace ringcheck::fleet {

inline constexpr size_t kFragmentBytes = size_t{1} << 20;

// Sets the limits of a link that carries fragments.
net::EndpointOptions for_fragments(net::EndpointOptions options);

// Every fragment but the last is full, and the last may be empty.
std::vector<std::span<const uint8_t>> fragments_of(std::span<const uint8_t> message);
void send_in_fragments(net::Endpoint& endpoint, net::LinkId link, std::span<const uint8_t> message);

class FragmentReader {
 public:
  // Gives the message that this fragment completes. Throws InputError if no sender makes one so long.
  std::optional<std::vector<uint8_t>> take(std::span<const uint8_t> fragment);

 private:
  std::vector<uint8_t> message_;
};

}  // namespace ringcheck::fleet
