// Follows the values of wide counters through a program whose flow is simplified, and finds out whether their
// wrap can change anything. It lists the uses that cannot feel a wrap, so any other use calls for a search.
// Immutable once made, and so thread-safe.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "language/program.h"
#include "language/tables/settings.h"

namespace ringcheck {

// Only -D has it. See lowering/narrowing.h.
inline constexpr std::string_view kModulusDefine = "fabric.modulus";

// A wider counter stands for one that never wraps.
inline constexpr int64_t kMostWideModulus = int64_t{1} << 40U;

// `% 0xFFFF` is a common slip for `& 0xFFFF`, and as far out of a run's reach.
constexpr bool is_small_modulus(int64_t modulus) { return modulus < kLeastWideModulus - 1; }

constexpr bool is_wide_modulus(int64_t modulus) {
  return !is_small_modulus(modulus) && modulus <= kMostWideModulus;
}

// A constant of this size is taken for a part of a wide modulus, such as its half.
constexpr bool is_wide_constant(int64_t value) {
  constexpr int64_t kLeast = kLeastWideModulus / 4 - 1024;
  return value >= kLeast || value <= -kLeast;
}

constexpr bool is_narrow(const Type& type) {
  return type.high < kLeastWideModulus - 2 && type.low > -kLeastWideModulus / 2;
}

struct WideCounters {
  // A `mod` type or a remainder of the text, at which a value that feeds itself wraps.
  struct Source {
    Location where;
    bool falls = false;  // It may be a level, such as a number of credits.
  };

  bool feel_wrap = false;
  bool number_messages = false;  // One gives a message its number, and so must not wrap in the model.
  bool have_sentinel = false;    // One is tested for a constant.
  // The assertions and properties that compare them as counts. They are the model's own bookkeeping.
  std::set<Location> checks;
  std::vector<Source> sources;
  std::set<Location> types;          // The wide `mod` types that get a value which can rise.
  std::set<int64_t> moduli;          // Of those, and of such remainders.
  std::set<int64_t> divisors;        // The smaller ones that are taken of counters,
  std::set<Location> jumps;          // and where one does not divide the modulus.
  std::set<int64_t> starts;          // The values that counters begin with.
  std::set<int64_t> wide_constants;  // That meet a counter.
  std::set<int64_t> bounds;          // The constants that one is ordered against, but for lengths.
  int64_t reach = 0;                 // The largest other constant that meets a counter.
};

namespace language {

// What a value is made of.
struct CounterShape {
  int counters = 0;         // The sum of the signs of its terms that wrap,
  int counts = 0;           // or if it has none, of those that rise.
  int64_t modulus = 0;      // If it is not 0, a wrap changes the value, and by a multiple of this,
  bool is_opaque = false;   // unless it is more than a sum.
  bool is_reduced = false;  // It is a counter's value as it stands.

  bool wraps() const { return modulus != 0; }
  bool is_counter() const { return counters == 1 && !is_opaque; }
  bool operator==(const CounterShape&) const = default;
};

// What it reduces its operand by, or 0.
int64_t divisor_of(const Program& program, const Expr& expr);

class CounterFlow {
 public:
  // It must outlive this. Expressions that it gains later are not known here.
  explicit CounterFlow(const Program& program);

  const WideCounters& found() const { return found_; }

  // `thread` is an index, or kNone for a property.
  CounterShape of(uint32_t thread, ExprId id) const;
  // `a` less `b`, or plus it, in which a plain count may still stand against a counter.
  CounterShape sum_of(uint32_t thread, ExprId a, ExprId b, int sign) const;
  const CounterShape& of_array(uint32_t array) const { return cells_[array]; }
  const CounterShape& of_variable(uint32_t thread, uint32_t variable) const;
  std::optional<Location> assertion_at(Location where) const;  // The start of the one that it lies in.

 private:
  // A value that goes to a *cell*: an array, a variable, the notices for an end, or the ids of requests.
  struct Flow {
    uint32_t to = 0;
    uint32_t thread = 0;
    ExprId value = kNone;
    uint32_t from = kNone;  // The cell, if it has no value or adds that.
    Location where;
  };

  void add_flows(uint32_t thread, const Instruction& at);
  void add_sources(const Flow& flow, ExprId id, std::set<uint32_t>& cells, int& signs) const;
  bool multiplies_itself(const Flow& flow, const std::vector<bool>& behind) const;
  int64_t modulus_by_hand(const Type& type, const std::vector<bool>& cycle) const;
  void find_wraps_by_hand(const std::vector<bool>& behind, std::vector<bool> cycle);
  int64_t extended_modulus(uint32_t thread, const Expr& expr) const;
  void find_rising();
  CounterShape given_by(const Flow& flow) const;
  bool settle();
  void note_store(const CounterShape& value, const Type& type, Location where);
  void note_reduction(const CounterShape& value, int64_t divisor, Location where);
  bool is_like_counts(uint32_t thread, const Expr& comparison) const;
  void note_comparison(uint32_t thread, const Expr& expr);
  void note_reach(uint32_t thread, ExprId id);
  void note_uses(uint32_t thread, ExprId id, std::optional<Location> check);
  void note_uses(uint32_t thread, const Instruction& at);

  const Program& program_;
  std::vector<uint32_t> first_variables_;  // By thread.
  uint32_t first_notices_ = 0;
  uint32_t ids_ = 0;
  std::vector<Type> types_;  // These four are by cell.
  std::vector<bool> is_hash_;
  std::vector<bool> rises_;
  std::vector<CounterShape> cells_;
  std::map<uint32_t, int64_t> by_hand_;  // The moduli of such cells.
  std::vector<Flow> flows_;
  std::vector<std::pair<Location, Location>> assertions_;
  WideCounters found_;
};

}  // namespace language

inline bool is_near_wrap(const Variant& variant) {
  return variant.defines.contains(std::string(kWrapDefine)) ||
         variant.defines.contains(std::string(kModulusDefine));
}

// As they are written, whatever those two defines say. Throws as build_program() does.
WideCounters wide_counters(const Variant& variant);

// False only if it has none. It takes no time.
bool may_have_wide_counters(const Program& program);

}  // namespace ringcheck
