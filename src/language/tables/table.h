// What the tables of this folder are made of.
//
// A table is a function that switches over an enum and has no default, so a missing row does not compile. Its
// rows say what a step touches, and the analyses ask the rows instead of naming steps. What a step does is
// not here: each engine has its own rule for that. tests/reference/tables_test.cc holds the rows against the
// reference checker's rules.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>
#include <string_view>

namespace ringcheck {

// `Describe` gives the row of each enumerator, from 0 up, and a row with no name after the last.
template <typename Enum, auto Describe>
class Table {
 public:
  static constexpr size_t kSize = [] {
    size_t size = 0;
    while (!Describe(static_cast<Enum>(size)).name.empty()) {
      ++size;
    }
    return size;
  }();

  constexpr Table() {
    for (size_t index = 0; index < kSize; ++index) {
      kinds_[index] = static_cast<Enum>(index);
      rows_[index] = Describe(kinds_[index]);
    }
  }

  constexpr const auto& operator[](Enum kind) const { return rows_[static_cast<size_t>(kind)]; }
  constexpr const Enum* begin() const { return kinds_.data(); }
  constexpr const Enum* end() const { return kinds_.data() + kSize; }

  constexpr std::optional<Enum> find(std::string_view name) const {
    for (const Enum kind : kinds_) {
      if ((*this)[kind].name == name) {
        return kind;
      }
    }
    return std::nullopt;
  }

 private:
  std::array<Enum, kSize> kinds_{};
  std::array<decltype(Describe(Enum())), kSize> rows_{};
};

// The words of memory that a step reads and writes, as sets of the roles that they have in a statement. A
// step of the fabric touches a request's word if the step's row and the verb's row both name its role.
struct Access {
  enum Roles : uint8_t {
    kOperand = 1,   // The word that a load or a store names.
    kSource = 2,    // Local words that a request sends.
    kResult = 4,    // Local words that its result is returned to.
    kTarget = 8,    // Remote words that it changes.
    kUpdated = 16,  // The remote word that an atomic reads.
    kSampled = 32,  // Remote words that it only reads.
    kLocal = kSource | kResult,
    kRemote = kTarget | kUpdated | kSampled,
    kAll = kOperand | kLocal | kRemote,
  };
  uint8_t reads = kAll;
  uint8_t writes = kAll;
};
inline constexpr Access kNoWords = {0, 0};

// What a thread can wait for or test. All but those of its store buffer are about the end that its step
// names.
enum class Condition : uint8_t {
  kStoreRoom,
  kStoresCommitted,
  kRoom,  // In the send queue.
  kCompletion,
  kNotice,
  kInError,
  kIsDrained,
  kSettled,     // All that this thread's `settle` noted has left the placement queue.
  kPostsSent,   // This thread's store buffer holds no post.
  kTurnToPost,  // No other thread's store buffer holds a post for this end.
  kRevoked,     // All that was accepted for the region before this thread's `revoke` is visible.
};

// A set of conditions and of kinds of literal step. To enable one is to make it true or possible, for any
// actor, and to disable it is the reverse. A step need not declare that it uses itself up.
using Guards = uint64_t;
inline constexpr Guards kAllGuards = ~Guards{0};

enum class StepKind : uint8_t;
constexpr Guards guard(Condition condition) { return Guards{1} << static_cast<int>(condition); }
// The last kinds share a bit, which can only make a row claim more.
constexpr Guards guard(StepKind kind) { return Guards{1} << std::min(16 + static_cast<int>(kind), 63); }
constexpr Guards of(auto... members) { return (Guards{0} | ... | guard(members)); }

inline constexpr Guards kFabricSteps = kAllGuards << 16;
inline constexpr Guards kOfSendQueue = of(Condition::kRoom, Condition::kCompletion);
// What an end learns as a responder, so from the direction that its peer posts on.
inline constexpr Guards kOfArrivals = of(Condition::kNotice, Condition::kSettled);
// These are one thread's own, so no other thread's step can change them.
inline constexpr Guards kOfOneThread =
    of(Condition::kRevoked, Condition::kStoreRoom, Condition::kStoresCommitted, Condition::kSettled,
       Condition::kPostsSent);

// How far a step may be moved past others. Each level claims more than the one before it.
enum class Commutes : uint8_t {
  kNever,  // What a row gets that does not say: the step is explicit, and so is all that it might see.
  kOffItsQueuePair,  // It can see, or cut off, steps that are merged into others on its queue pair.
  kUnlessTheyClash,  // By a word, an end or a stream.
  kEagerly,          // Likewise, and it is taken at once if no other thread's step can clash with it.
};

// Only a row that says all that its step touches may claim that it commutes.
constexpr bool is_declared_in_full(const auto& row) {
  return row.words.reads != Access::kAll && row.words.writes != Access::kAll && row.enables != kAllGuards &&
         row.disables != kAllGuards;
}

}  // namespace ringcheck
