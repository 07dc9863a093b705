#include "scheduler/protocol.h"

#include <fmt/core.h>
#include <xxhash.h>

#include <cstring>
#include <ranges>
#include <type_traits>
#include <utility>

#include "base/error.h"
#include "net/build_id.h"

namespace ringcheck::fleet {
namespace {

// Passes the fields of a message, const or not, to `visit`.
template <typename T, typename Visit>
void visit_fields(T& m, Visit visit) {
  using Plain = std::remove_const_t<T>;
  if constexpr (std::is_same_v<Plain, Variant::File>) {
    visit(m.name, m.text);
  } else if constexpr (std::is_same_v<Plain, JobSpec>) {
    visit(m.id, m.user, m.variant.files, m.variant.defines, m.max_states, m.max_depth, m.workers);
  } else if constexpr (std::is_same_v<Plain, MemberStatus>) {
    visit(m.phase, m.term, m.closed_levels, m.traced_steps, m.finding, m.level, m.states, m.width,
          m.states_per_second, m.memory_bytes, m.disk_bytes, m.group_memory_bytes, m.recoveries,
          m.failed_checks, m.large, m.needed_members, m.useful_members, m.suspects, m.slow, m.released);
  } else if constexpr (std::is_same_v<Plain, RunReport>) {
    visit(m.job, m.identity, m.member, m.term, m.group_size, m.leader, m.trial, m.recoveries, m.elapsed_ms,
          m.idle_ms, m.compiled, m.outgrown, m.status);
  } else if constexpr (std::is_same_v<Plain, Report>) {
    visit(m.orders_seen, m.runs, m.logs);
  } else if constexpr (std::is_same_v<Plain, Hello>) {
    visit(m.id, m.name, m.address, m.memory_bytes, m.disk_bytes, m.crashed_in, m.report);
  } else if constexpr (std::is_same_v<Plain, Finished>) {
    visit(m.job, m.identity, m.result.json, m.result.trace);
  } else if constexpr (std::is_same_v<Plain, Beat>) {
    visit(m.token);
  } else if constexpr (std::is_same_v<Plain, Start>) {
    visit(m.job, m.member);
  } else if constexpr (std::is_same_v<Plain, Peer>) {
    visit(m.member, m.worker, m.address);
  } else if constexpr (std::is_same_v<Plain, Assignment>) {
    visit(m.term, m.leader, m.members, m.leaving, m.losses_per_worker_hour);
  } else if constexpr (std::is_same_v<Plain, Group>) {
    visit(m.assignment, m.peers, m.trial, m.recoveries, m.elapsed_ms);
  } else if constexpr (std::is_same_v<Plain, Assign>) {
    visit(m.job, m.group);
  } else if constexpr (std::is_same_v<Plain, Stop> || std::is_same_v<Plain, Forget>) {
    visit(m.job);
  } else if constexpr (std::is_same_v<Plain, Refusal>) {
    visit(m.reason);
  } else {
    static_assert(std::is_same_v<Plain, Pulse>);
    visit();
  }
}

using Defines = decltype(Variant::defines);

class Encoder {
 public:
  template <typename... T>
  static std::vector<uint8_t> of(const T&... values) {
    Encoder encoder;
    (encoder.put(values), ...);
    return std::move(encoder.bytes_);
  }

 private:
  template <typename T>
  void put(const T& value) {
    if constexpr (std::is_scalar_v<T>) {
      bytes_.resize(bytes_.size() + sizeof value);
      std::memcpy(&bytes_[bytes_.size() - sizeof value], &value, sizeof value);
    } else if constexpr (std::is_same_v<T, std::string>) {
      put(static_cast<uint32_t>(value.size()));
      bytes_.insert(bytes_.end(), value.begin(), value.end());
    } else if constexpr (std::is_same_v<T, Defines::value_type>) {
      put(value.first);
      put(value.second);
    } else if constexpr (std::ranges::range<T>) {
      put(static_cast<uint32_t>(value.size()));
      for (const auto& item : value) put(item);
    } else if constexpr (requires { *value; }) {
      put(*value);
    } else if constexpr (requires { value.index(); }) {
      put(static_cast<uint8_t>(value.index()));
      std::visit([this](const auto& chosen) { this->put(chosen); }, value);
    } else {
      visit_fields(value, [&](const auto&... fields) { (put(fields), ...); });
    }
  }

  std::vector<uint8_t> bytes_;
};

// Nothing is allocated ahead of the bytes that fill it, so a false count costs no memory.
class Decoder {
 public:
  template <typename Choice>
  static Choice of(std::span<const uint8_t> bytes) {
    Decoder decoder(bytes);
    Choice message = decoder.choice<Choice>(decoder.get<uint8_t>());
    if (!decoder.rest_.empty()) throw InputError("a message with bytes left over");
    return message;
  }

 private:
  explicit Decoder(std::span<const uint8_t> bytes) : rest_(bytes) {}

  std::span<const uint8_t> take(size_t count) {
    if (count > rest_.size()) throw InputError("a message that ends early");
    return std::exchange(rest_, rest_.subspan(count)).first(count);
  }

  template <typename Choice, size_t kIndex = 0>
  Choice choice(size_t index) {
    if constexpr (kIndex == std::variant_size_v<Choice>) {
      throw InputError("a message of an unknown kind");
    } else {
      if (index == kIndex) return get<std::variant_alternative_t<kIndex, Choice>>();
      return choice<Choice, kIndex + 1>(index);
    }
  }

  template <typename T>
  T get() {
    T value{};
    if constexpr (std::is_same_v<T, bool>) {
      value = get<uint8_t>() != 0;
    } else if constexpr (std::is_scalar_v<T>) {
      std::memcpy(&value, take(sizeof value).data(), sizeof value);
    } else if constexpr (std::is_same_v<T, std::string>) {
      const auto text = take(get<uint32_t>());
      value.assign(text.begin(), text.end());
    } else if constexpr (std::is_same_v<T, Defines>) {
      for (auto count = get<uint32_t>(); count > 0; --count) {
        std::string& entry = value[get<std::string>()];
        entry = get<std::string>();
      }
    } else if constexpr (std::ranges::range<T>) {
      for (auto count = get<uint32_t>(); count > 0; --count) value.push_back(get<typename T::value_type>());
    } else if constexpr (requires { *value; }) {
      using Target = std::remove_const_t<typename T::element_type>;
      value = std::make_shared<Target>(get<Target>());
    } else {
      visit_fields(value, [&]<typename... Field>(Field&... fields) { ((fields = get<Field>()), ...); });
    }
    return value;
  }

  std::span<const uint8_t> rest_;
};

}  // namespace

std::string identity_of(const JobSpec& job) {
  const auto bytes = Encoder::of(std::string(build_id()), job.variant.files, job.variant.defines,
                                 job.max_states, job.max_depth);
  const XXH128_hash_t hash = XXH3_128bits(bytes.data(), bytes.size());
  return fmt::format("{:016x}{:016x}", hash.high64, hash.low64);
}

std::vector<uint8_t> encode(const FromWorker& message) { return Encoder::of(message); }
std::vector<uint8_t> encode(const ToWorker& message) { return Encoder::of(message); }
FromWorker decode_from_worker(std::span<const uint8_t> bytes) { return Decoder::of<FromWorker>(bytes); }
ToWorker decode_to_worker(std::span<const uint8_t> bytes) { return Decoder::of<ToWorker>(bytes); }

}  // namespace ringcheck::fleet
