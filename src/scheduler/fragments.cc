#include "scheduler/fragments.h"

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "base/service_limits.h"

namespace ringcheck::fleet {

net::EndpointOptions for_fragments(net::EndpointOptions options) {
  options.frame_limit_bytes = kFragmentBytes;
  // Behind a Hello come all the results that a worker holds. One that stops reading is dropped for its
  // silence.
  options.queue_limit_bytes = SIZE_MAX;
  return options;
}

std::vector<std::span<const uint8_t>> fragments_of(std::span<const uint8_t> message) {
  std::vector<std::span<const uint8_t>> fragments;
  for (size_t at = 0; at <= message.size(); at += kFragmentBytes)
    fragments.push_back(message.subspan(at, std::min(kFragmentBytes, message.size() - at)));
  return fragments;
}

void send_in_fragments(net::Endpoint& endpoint, net::LinkId link, std::span<const uint8_t> message) {
  for (const auto fragment : fragments_of(message))
    endpoint.send(link, net::Bytes(fragment.begin(), fragment.end()));
}

std::optional<std::vector<uint8_t>> FragmentReader::take(std::span<const uint8_t> fragment) {
  if (message_.size() + fragment.size() > kLongestMessageBytes) throw InputError("a message is too long");
  message_.insert(message_.end(), fragment.begin(), fragment.end());
  if (fragment.size() == kFragmentBytes) return std::nullopt;
  return std::exchange(message_, {});
}

}  // namespace ringcheck::fleet
