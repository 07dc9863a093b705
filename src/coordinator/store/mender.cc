#include "coordinator/store/mender.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "coordinator/common/encoding.h"
#include "coordinator/link/peer_port.h"

namespace ringcheck::coordinator {
namespace {

constexpr Duration kMendStepTimeout = 2s;

}  // namespace

Mender::Mender(int index, const EtcdClient& etcd, PeerPort& port) : index_(index), etcd_(etcd), port_(port) {
  port_.handle("copy", [&etcd](const nlohmann::json& range) {
    const auto found = etcd.read_local({{range.at("first"), range.at("end")}}, kMendStepTimeout);
    nlohmann::json values = nlohmann::json::object();
    for (const auto& [key, value] : found.at(0)) values[to_base64(key)] = to_base64(value);
    return values;
  });
}

std::optional<std::vector<KeyValue>> Mender::copy_of(const KeyRange& range, int member) const {
  const auto values =
      port_.call(member, "copy", {{"first", range.first}, {"end", range.end}}, kMendStepTimeout);
  if (!values) return std::nullopt;
  std::vector<KeyValue> copy;
  for (const auto& item : values->items()) {
    copy.push_back({from_base64(item.key()), from_base64(item.value().get<std::string>())});
  }
  std::ranges::sort(copy, {}, &KeyValue::key);
  return copy;
}

std::vector<KeyValue> Mender::mend(const KeyRange& range, const SoundnessTest& is_sound) const {
  for (int member = 0; member < kCoordinatorCount; ++member) {
    const auto copy = member == index_ ? std::nullopt : copy_of(range, member);
    if (!copy || !is_sound(*copy)) continue;
    for (const KeyValue& pair : *copy) etcd_.commit({.puts = {pair}}, kMendStepTimeout);
    spdlog::warn("{} was damaged or missing here; it is saved again from coordinator {}", range.first,
                 member);
    return *copy;
  }
  throw EtcdError(range.first + " is damaged or missing here, and no other coordinator gave a sound copy");
}

}  // namespace ringcheck::coordinator
