#include "scheduler/protocol.h"

#include <fmt/format.h>
#include <xxhash.h>

#include "base/build_id.h"
#include "base/error.h"
#include "base/wire.h"
#include "net/secrets.h"

namespace ringcheck::fleet {
namespace {

constexpr size_t kIdBytes = 10;

std::vector<uint8_t> frame_of(const std::string& bytes) { return {bytes.begin(), bytes.end()}; }

template <class T>
T message_in(std::span<const uint8_t> frame) {
  std::optional<T> message = wire::decode<T>({reinterpret_cast<const char*>(frame.data()), frame.size()});
  if (!message) throw InputError("a malformed message");
  return std::move(*message);
}

}  // namespace

std::string identity_of(const JobSpec& job) {
  const std::string bytes = wire::encode(std::string(build_id()), job.variant, job.max_states, job.max_depth,
                                         job.exhaustive, job.time.shortest_trace, job.stage, job.attempt);
  const XXH128_hash_t hash = XXH3_128bits(bytes.data(), bytes.size());
  return fmt::format("{:016x}{:016x}", hash.high64, hash.low64);
}

std::string id_of_secret(const std::string& secret) {
  const std::vector<uint8_t> hash = frame_of(net::keyed_hash(secret, "worker id").substr(0, kIdBytes));
  return fmt::format("{:02x}", fmt::join(hash, ""));
}

WorkerIdentity identity_of(const Hello& hello) {
  WorkerIdentity worker{hello.name, id_of_secret(hello.secret)};
  for (const std::string& secret : hello.former_secrets) worker.former.push_back(id_of_secret(secret));
  return worker;
}

std::vector<uint8_t> encode(const FromWorker& message) { return frame_of(wire::encode(message)); }
std::vector<uint8_t> encode(const ToWorker& message) { return frame_of(wire::encode(message)); }
FromWorker decode_from_worker(std::span<const uint8_t> bytes) { return message_in<FromWorker>(bytes); }
ToWorker decode_to_worker(std::span<const uint8_t> bytes) { return message_in<ToWorker>(bytes); }

}  // namespace ringcheck::fleet
