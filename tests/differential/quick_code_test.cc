// Quick code against LLVM's, on random functions with every instruction of an Emitter.
#include <gtest/gtest.h>

#include <random>

#include "compiler/jit/native_module.h"

namespace ringcheck::compiler {
namespace {

constexpr int64_t kRandomWords = 32;
constexpr uint32_t kRandomPoints = 8;

// Values are used long after they are made, so registers run short, and slots must last through loops.
class RandomFunctions {
 public:
  RandomFunctions(Emitter& code, uint64_t seed) : code_(code), random_(seed) {}

  void write() {
    for (int count = 0; count < 3; ++count) functions_.push_back(code_.define("", [&] { write_body(); }));
    code_.define("run", [&] {
      code_.copy_other_to_state(kRandomWords);
      write_body();
    });
  }

 private:
  int64_t pick(uint64_t count) { return static_cast<int64_t>(random_() % count); }

  void write_body() {
    values_ = {code_.argument()};
    cells_ = {code_.cell(), code_.cell(any_value()), code_.cell(7)};
    write_statements(3);
    code_.leave(any_value() + cells_[0].get() + cells_[1].get());
  }

  int64_t any_number() { return static_cast<int64_t>(random_()) >> (pick(2) == 0 ? 60 : pick(64)); }
  Value made_value() { return values_[values_.size() - 1 - pick(1 + pick(values_.size()))]; }
  Value any_value() { return pick(5) == 0 ? Value(any_number()) : made_value(); }
  Value any_index() { return any_value() & (kRandomWords - 1); }
  // Often a comparison that has other uses.
  Value any_bit() {
    if (pick(2) == 0) return made_value() & (int64_t{1} << pick(4));
    if (!values_.back().is_bit()) values_.push_back(made_value() < any_value());
    return values_.back();
  }

  Value from_table() {
    std::vector<uint64_t> entries(kRandomWords);
    const int64_t shift = 64 - (8 << pick(4));
    for (uint64_t& entry : entries) entry = random_() >> shift;
    return code_.table(entries, any_index());
  }

  Value new_value() {
    using Operator = Value (*)(Value, Value);
    constexpr auto kOperators =
        std::to_array<Operator>({operator+, operator-, operator*, operator&, operator|, operator^, operator==
                                 ,
                                 operator!=, operator<, operator<=, operator&&, operator||, below});
    const Value a = any_value();
    const Value b = any_value();
    // clang-format off
    switch (pick(24)) {
      case 0: return a / (b | 1);
      case 1: return a % (b | 2);
      case 2: return divide_signed(a, (b & 0xfff) + 1);
      case 3: return a << (b & 63);
      case 4: return a >> (b & 63);
      case 5: return shift_signed(a, b & 63);
      case 6: return !a;
      case 7: return select(made_value() < a, b, a);
      case 8: case 14: { const Value bit = any_bit(); return select(bit, a, b) + select(pick(2) == 0 ? bit : 0, b, 1); }
      case 9: return code_.trailing_zeros(a | 256);
      case 10: return code_.state_word(any_index());
      case 11: return cells_[pick(cells_.size())].get();
      case 12: return from_table();
      case 13: return a / 8 + b % 4;
      default: return kOperators[pick(kOperators.size())](a, b);
    }
    // clang-format on
  }

  // What it makes is not used behind it.
  Value write_inner(int depth) {
    const size_t outer = values_.size();
    write_statements(depth - 1);
    const Value result = any_value();
    values_.resize(outer);
    return result;
  }

  void write_dispatch(int depth) {
    std::vector<std::pair<int64_t, Block>> cases;
    for (const int64_t value : {3, -1, 0, 2, -4}) cases.emplace_back(value, code_.block());
    Block after = code_.block();
    code_.dispatch((made_value() & 7) - 4, cases, after);
    for (const auto& [value, block] : cases) {
      code_.enter(block);
      write_inner(std::min(depth, 1));
      code_.jump(value == 3 ? cases[2].second : after);
    }
    code_.enter(after);
  }

  void write_control(int depth) {
    const auto inner = [&] { return write_inner(depth); };
    const int64_t kind = pick(5);
    if (kind == 0) code_.when(made_value() < any_value(), inner);
    if (kind == 1) code_.when(any_bit(), inner, inner);
    if (kind == 2) values_.push_back(code_.either(any_bit(), inner, inner));
    if (kind == 3) code_.for_range(0, made_value() & 3, [&](Value) { inner(); });
    if (kind == 4) write_dispatch(depth);
  }

  void write_statements(int depth) {
    for (int64_t left = 1 + pick(10 * depth + 4); left > 0; --left) {
      const int64_t kind = pick(20);
      const Value value = any_value();
      if (kind < 3) code_.set_state_word(any_index(), value);
      if (kind == 3) cells_[pick(cells_.size())].set(value);
      if (kind == 4) code_.reach_if(value, pick(kRandomPoints));
      if (kind == 5 && depth < 2) code_.leave_if((made_value() & 63) == 37, value);
      if (kind == 6 && depth > 1 && !functions_.empty())
        values_.push_back(code_.call(functions_[pick(functions_.size())], value));
      if (kind == 7 || kind == 8) depth > 0 ? write_control(depth) : code_.count_work();
      if (kind == 9) code_.set_other_word(any_index(), code_.confined(value, 100));
      if (kind > 9) values_.push_back(new_value());
    }
  }

  Emitter& code_;
  std::mt19937_64 random_;
  std::vector<Function> functions_;
  std::vector<Value> values_;
  std::vector<Cell> cells_;
};

// All that some runs give or change.
std::vector<uint64_t> effects_of_random_code(CodeEffort effort, uint64_t seed) {
  const auto module =
      load_object(effort, make_object(effort, [&](Emitter& code) { RandomFunctions(code, seed).write(); }));
  std::mt19937_64 random(seed);
  std::vector<uint64_t> effects;
  for (int run = 0; run < 20; ++run) {
    std::vector<uint64_t> state(kRandomWords);
    std::vector<uint64_t> other(kRandomWords);
    std::vector<uint64_t> notes(3);
    std::ranges::generate(other, std::ref(random));
    effects.push_back(module->find("run")(state.data(), reinterpret_cast<uint8_t*>(&notes[2]),
                                          static_cast<int64_t>(random()), other.data()));
    for (const auto& words : {state, other, notes}) effects.insert(effects.end(), words.begin(), words.end());
  }
  return effects;
}

TEST(QuickCode, DoesWhatOptimisedCodeDoes) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    ASSERT_EQ(effects_of_random_code(CodeEffort::kQuickToCompile, seed),
              effects_of_random_code(CodeEffort::kQuickToRun, seed))
        << seed;
  }
}

}  // namespace
}  // namespace ringcheck::compiler
