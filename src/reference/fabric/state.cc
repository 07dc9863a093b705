// The encoding visits every field, in transfer(), which both directions share. It is injective because
// numbers are self-delimiting and every sequence starts with its length.
#include "reference/fabric/state.h"

#include <algorithm>
#include <array>
#include <boost/pfr/core.hpp>
#include <type_traits>

namespace ringcheck {
namespace {

constexpr uint64_t kMoreBytes = 0x80;
constexpr int kMaxNumberBytes = 10;

// Gives the end of what it wrote.
inline char* write_number(int64_t number, char* to) {
  const auto bits = static_cast<uint64_t>(number);
  uint64_t rest = (bits << 1) ^ (0 - (bits >> 63));  // Small negative numbers stay short.
  for (; rest >= kMoreBytes; rest >>= 7) {
    *to++ = static_cast<char>(rest | kMoreBytes);
  }
  *to++ = static_cast<char>(rest);
  return to;
}

// Writes in place, which is cheaper than appending each byte.
struct StateWriter {
  template <typename Number>
  void number(const Number& number) {
    if (end - next < kMaxNumberBytes) [[unlikely]] {
      grow();
    }
    next = write_number(static_cast<int64_t>(number), next);
  }
  void grow() {
    const size_t used = next - bytes.data();
    bytes.resize(2 * used + 256);
    next = bytes.data() + used;
    end = bytes.data() + bytes.size();
  }
  template <typename Item>
  void shape(const std::vector<Item>& items) {
    number(items.size());
  }
  void shape(const std::optional<int64_t>& value) { number(value.has_value()); }

  std::string& bytes;
  char* next = bytes.data();
  char* end = next;
};

struct StateReader {
  template <typename Number>
  void number(Number& number) {
    uint64_t bits = 0;
    uint64_t byte = kMoreBytes;
    for (int shift = 0; byte >= kMoreBytes; shift += 7) {
      byte = static_cast<uint8_t>(*next++);
      bits |= (byte & ~kMoreBytes) << shift;
    }
    number = static_cast<Number>((bits >> 1) ^ (0 - (bits & 1)));
  }
  template <typename Item>
  void shape(std::vector<Item>& items) {
    size_t size = 0;
    number(size);
    items.resize(size);
  }
  void shape(std::optional<int64_t>& value) {
    bool present = false;
    number(present);
    value = present ? std::optional<int64_t>(0) : std::nullopt;
  }

  std::string_view::const_iterator next;
};

template <typename... Bases, typename Whole>
void transfer_bases(Whole& whole, const auto& each) {
  (each(static_cast<std::conditional_t<std::is_const_v<Whole>, const Bases, Bases>&>(whole)), ...);
}

template <typename Io, typename Part>
void transfer(Io& io, Part& part) {
  const auto each = [&io](auto& field) { transfer(io, field); };
  if constexpr (std::is_scalar_v<Part>) {
    io.number(part);
  } else if constexpr (std::is_same_v<std::remove_const_t<Part>, std::optional<int64_t>>) {
    io.shape(part);
    if (part) {
      each(*part);
    }
  } else if constexpr (std::ranges::range<Part>) {
    io.shape(part);
    std::ranges::for_each(part, each);
  } else if constexpr (std::is_same_v<std::remove_const_t<Part>, EndState>) {
    transfer_bases<EndOwed, EndOutbound, EndInbound, EndAtRest>(part, each);
  } else {
    boost::pfr::for_each_field(part, each);
  }
}

}  // namespace

void put_number(int64_t number, std::string& bytes) {
  std::array<char, kMaxNumberBytes> written;
  bytes.append(written.data(), write_number(number, written.data()) - written.data());
}

uint32_t packets_of(const Request& request) { return is_write(request.verb) ? request.data.size() : 1; }

bool has_landed(const Request& request) {
  return has_result(request.verb) &&
         std::ranges::count(request.data, Datum::kPassed, &Datum::stage) == std::ssize(request.data);
}

uint32_t send_places(const EndState& end) {
  uint32_t places = end.unsignaled + end.unanswered + end.requests.size() + end.buffered;
  for (const Completion& completion : end.completions) {
    places += completion.places;
  }
  return places;
}

void encode(const State& state, std::string& bytes) {
  bytes.clear();
  put_state(state, bytes);
}

[[gnu::flatten]] void put_state(const State& state, std::string& bytes) {
  StateWriter writer{bytes, bytes.data() + bytes.size()};
  transfer(writer, state);
  bytes.resize(writer.next - bytes.data());
}

void decode(std::string_view bytes, State& state) {
  StateReader reader{bytes.begin()};
  transfer(reader, state);
}

}  // namespace ringcheck
