// A counter differs from the count that it stands for by a multiple of its modulus. So does a sum of them.
// A remainder by a divisor of that modulus is therefore the count's own, and two counters that are less than
// a modulus apart are equal if their counts are. Those uses and copies cannot feel a wrap. All others may.
#include "language/counters.h"

#include <algorithm>
#include <numeric>

#include "language/intervals.h"
#include "language/syntax/lexer.h"
#include "language/traverse.h"

namespace ringcheck {
namespace language {
namespace {

constexpr int kAdds = 1;
constexpr int kSubtracts = 2;

bool is_comparison(Op op) { return op >= Op::kEq && op <= Op::kGe; }
bool gives_truth(Op op) { return is_comparison(op) || op == Op::kNot || op == Op::kAnd || op == Op::kOr; }

CounterShape reduced(const CounterShape& value, int64_t divisor) {
  if (is_small_modulus(divisor)) return {};
  if (!is_wide_modulus(divisor) || value.is_opaque) return value;
  if (value.counters + value.counts == 0) return {};
  return {.counters = 1,
          .modulus = value.wraps() ? std::min(value.modulus, divisor) : divisor,
          .is_opaque = value.counters + value.counts < 0,
          .is_reduced = true};
}

CounterShape stored(const CounterShape& value, const Type& type) {
  if (type.wraps) return reduced(value, type.high + 1);
  return value.wraps() && is_narrow(type) ? CounterShape{.counts = value.is_counter() ? 1 : 0} : value;
}

CounterShape either_of(const CounterShape& a, const CounterShape& b) {
  if (!a.wraps() || !b.wraps()) return b.wraps() || (!a.wraps() && a.counts == 0) ? b : a;
  return {.counters = a.counters != 0 ? a.counters : b.counters,
          .modulus = std::min(a.modulus, b.modulus),
          .is_opaque = a.is_opaque || b.is_opaque,
          .is_reduced = a.is_reduced && b.is_reduced && a.modulus == b.modulus};
}

// From each `assert` to its semicolon.
std::vector<std::pair<Location, Location>> assertions_of(const Variant& variant) {
  std::vector<std::pair<Location, Location>> all;
  for (uint32_t file = 0; file < variant.files.size(); ++file) {
    const std::vector<Token> tokens = tokenize(variant.files[file].text, file);
    for (auto at = tokens.begin(); at != tokens.end(); ++at) {
      if (at->kind != Token::kWord || at->text != "assert" || std::next(at)->text != "(") continue;
      const auto end = std::find_if(at, std::prev(tokens.end()), [](const Token& token) {
        return token.kind == Token::kSymbol && token.text == ";";
      });
      all.emplace_back(at->where, end->where);
    }
  }
  return all;
}

// The cells that those lead to, and they themselves.
std::vector<bool> cells_behind(const std::vector<std::set<uint32_t>>& next, std::vector<uint32_t> work) {
  std::vector<bool> seen(next.size());
  while (!work.empty()) {
    const uint32_t cell = work.back();
    work.pop_back();
    if (!seen[cell]) work.insert(work.end(), next[cell].begin(), next[cell].end());
    seen[cell] = true;
  }
  return seen;
}

}  // namespace

int64_t divisor_of(const Program& program, const Expr& expr) {
  if (expr.op == Op::kWrap) return expr.value;
  const bool is_mask = expr.op == Op::kBitAnd && expr.remainder != kNone;
  if ((expr.op != Op::kMod && !is_mask) || program.exprs[expr.b].op != Op::kConst) return 0;
  return std::max<int64_t>(program.exprs[expr.b].value + (is_mask ? 1 : 0), 0);
}

CounterFlow::CounterFlow(const Program& program)
    : program_(program), assertions_(assertions_of(program.variant)) {
  for (const Array& array : program.arrays) types_.push_back(array.type);
  for (const Thread& thread : program.threads) {
    first_variables_.push_back(types_.size());
    for (const Variable& variable : thread.variables) types_.push_back(variable.type);
  }
  first_notices_ = types_.size();
  ids_ = first_notices_ + program.ends();
  types_.resize(ids_ + 1, kEverything);
  const auto for_each_instruction = [&](const auto& visit) {
    for (uint32_t thread = 0; thread < program.threads.size(); ++thread) {
      for (const Instruction& at : program.threads[thread].code) visit(thread, at);
    }
  };
  for_each_instruction([&](uint32_t thread, const Instruction& at) { add_flows(thread, at); });
  find_rising();
  found_.feel_wrap = !settle();
  for_each_instruction([&](uint32_t thread, const Instruction& at) { note_uses(thread, at); });
  for (const Flow& flow : flows_) {
    const CounterShape value = flow.value != kNone ? of(flow.thread, flow.value) : cells_[flow.from];
    const CounterShape& cell = cells_[flow.to];
    if (cell.wraps() && flow.value != kNone) note_reach(flow.thread, flow.value);
    if (assertion_at(flow.where)) continue;
    note_store(value, types_[flow.to], flow.where);
    if (flow.from == flow.to) note_store(cell, types_[flow.to], flow.where);
    // A cell that holds now a counter and now a plain count passes for a counter.
    found_.feel_wrap |= cell.wraps() && !types_[flow.to].wraps && value.counts != 0;
  }
  for (const auto* properties :
       {&program.invariants, &program.finals, &program.covers, &program.exemptions}) {
    for (const Property& property : *properties) note_uses(kNone, property.holds, property.where);
  }
  for (uint32_t array = 0; array < program.arrays.size(); ++array) {
    if (cells_[array].is_counter()) found_.starts.insert(program.arrays[array].initial);
  }
  if (found_.starts.empty()) found_.starts.insert(0);
  found_.feel_wrap &= !found_.moduli.empty();
}

const CounterShape& CounterFlow::of_variable(uint32_t thread, uint32_t variable) const {
  return cells_[first_variables_[thread] + variable];
}

std::optional<Location> CounterFlow::assertion_at(Location where) const {
  const auto next = std::ranges::upper_bound(assertions_, where, {}, &std::pair<Location, Location>::first);
  if (next == assertions_.begin() || where > std::prev(next)->second) return {};
  return std::prev(next)->first;
}

void CounterFlow::add_flows(uint32_t thread, const Instruction& at) {
  const auto add = [&](uint32_t to, ExprId value, uint32_t from = kNone) {
    if (to != kNone && (value != kNone || from != kNone))
      flows_.push_back({to, thread, value, from, at.where});
  };
  const auto cell_of = [&](uint32_t variable) {
    return variable == kNone ? kNone : first_variables_[thread] + variable;
  };
  const uint32_t word = at.word.array;
  add(cell_of(at.variable), at.code == Code::kAssign || at.code == Code::kAny ? at.value : kNone, word);
  add(word, at.value, at.code == Code::kCpuFetchAdd ? word : kNone);
  add(cell_of(at.id_variable), kNone, ids_);
  const Post& post = at.post;
  for (const uint32_t end : at.pick.ids) {
    if (at.code == Code::kRecv) add(cell_of(at.variable), kNone, first_notices_ + end);
    if (at.code == Code::kPost) add(first_notices_ + peer_of(end), post.notice);
  }
  if (at.code != Code::kPost) return;
  add(ids_, post.id);
  const uint32_t remote = post.remote.array;
  has_source(post.verb) ? add(remote, kNone, post.local.array) : add(post.local.array, kNone, remote);
  for (const ExprId value : post.values) add(remote, value, post.verb == Verb::kFetchAdd ? remote : kNone);
}

// The cells whose rise can show in that value.
void CounterFlow::add_sources(const Flow& flow, ExprId id, std::set<uint32_t>& cells, int& signs) const {
  if (id == kNone) return;
  const Expr& expr = program_.exprs[id];
  const int64_t divisor = divisor_of(program_, expr);
  if (expr.op == Op::kVar) cells.insert(first_variables_[flow.thread] + expr.value);
  if (expr.op == Op::kConst && expr.value < 0) signs |= kSubtracts;
  if (expr.op == Op::kVar || gives_truth(expr.op) || (divisor != 0 && is_small_modulus(divisor))) return;
  if (expr.op == Op::kAdd || expr.op == Op::kMul || expr.op == Op::kShl) signs |= kAdds;
  if (expr.op == Op::kSub || expr.op == Op::kNeg) signs |= kAdds | kSubtracts;
  for (const ExprId operand : {expr.op == Op::kCond ? kNone : expr.a, expr.b, expr.c})
    add_sources(flow, operand, cells, signs);
}

// Such a value comes round within a few steps, and is no counter.
bool CounterFlow::multiplies_itself(const Flow& flow, const std::vector<bool>& behind) const {
  bool wraps = types_[flow.to].wraps;
  bool multiplies = false;
  for_each_part(program_, flow.value, [&](const Expr& part) {
    wraps |= part.remainder != kNone;
    if (part.op != Op::kMul && part.op != Op::kShl) return;
    std::set<uint32_t> cells;
    int signs = 0;
    for (const ExprId factor : {part.a, part.b}) add_sources(flow, factor, cells, signs);
    multiplies |= std::ranges::any_of(cells, [&](uint32_t cell) { return behind[cell]; });
  });
  return wraps && multiplies && types_[flow.to].notation == kNone;
}

// Of a plain range on that cycle of rising cells, if the text tests for its top, and sets the cycle back.
// Otherwise 0.
int64_t CounterFlow::modulus_by_hand(const Type& type, const std::vector<bool>& cycle) const {
  const auto is_length = [&](const Stream& stream) { return type.high <= int64_t{stream.messages} + 1; };
  if (type.wraps || type.low != 0 || type.high > kMostWideModulus || !is_wide_modulus(type.high + 1) ||
      type.notation != kNone || type.sequence != kNone || std::ranges::any_of(program_.streams, is_length))
    return 0;
  const auto is_near = [&](ExprId id, int64_t number, int64_t distance) {
    const Expr& expr = program_.exprs[id];
    const Expr& value = expr.op == Op::kFit ? program_.exprs[expr.a] : expr;
    return value.op == Op::kConst && value.value >= number - distance && value.value <= number + distance;
  };
  const auto is_top = [&](ExprId id) { return is_near(id, type.high, 1); };
  const auto is_zero = [&](ExprId id) { return is_near(id, 0, 0); };
  bool is_set_back = false;
  std::set<uint32_t> declared;
  for (const Flow& flow : flows_) {
    if (!cycle[flow.to] || flow.value == kNone) continue;
    // The first value of a named variable is that of its declaration.
    const bool is_named = flow.to >= program_.arrays.size() && types_[flow.to].low != kEverything.low;
    const bool declares = is_named && declared.insert(flow.to).second;
    is_set_back |= is_zero(flow.value) && !declares;
    for_each_part(program_, flow.value, [&](const Expr& part) {
      is_set_back |= (part.op == Op::kCond && (is_zero(part.b) || is_zero(part.c))) ||
                     (part.op == Op::kSub && is_top(part.b));
    });
  }
  const auto tests_top = [&](const Expr& test) {
    return is_comparison(test.op) && (is_top(test.a) || is_top(test.b));
  };
  if (!is_set_back || std::ranges::none_of(program_.exprs, tests_top)) return 0;
  // It may hold its modulus for a moment.
  return type.high % 2 == 0 && is_wide_modulus(type.high) ? type.high : type.high + 1;
}

void CounterFlow::find_wraps_by_hand(const std::vector<bool>& behind, std::vector<bool> cycle) {
  for (uint32_t cell = 0; cell < cycle.size(); ++cell) cycle[cell] = cycle[cell] && behind[cell];
  for (uint32_t cell = 0; cell < cycle.size(); ++cell) {
    if (const int64_t modulus = cycle[cell] ? modulus_by_hand(types_[cell], cycle) : 0) {
      by_hand_[cell] = modulus;
      found_.moduli.insert(modulus);
    }
  }
}

void CounterFlow::find_rising() {
  is_hash_.resize(types_.size());
  std::vector<std::set<uint32_t>> next(types_.size());
  std::vector<std::set<uint32_t>> previous(types_.size());
  std::vector<std::set<uint32_t>> sources(flows_.size());
  std::vector<int> signs(flows_.size());
  for (size_t index = 0; index < flows_.size(); ++index) {
    const Flow& flow = flows_[index];
    if (types_[flow.to].wraps && is_narrow(types_[flow.to])) continue;
    if (flow.from != kNone) sources[index].insert(flow.from);
    if (flow.from != kNone && flow.value != kNone) signs[index] = kAdds;
    add_sources(flow, flow.value, sources[index], signs[index]);
    for (const uint32_t cell : sources[index]) next[cell].insert(flow.to);
    previous[flow.to].insert(sources[index].begin(), sources[index].end());
  }
  std::vector<uint32_t> rising;
  const auto note_source = [&](Location where, int sign) {
    auto known = std::ranges::find(found_.sources, where, &WideCounters::Source::where);
    if (known == found_.sources.end()) known = found_.sources.insert(known, {where});
    known->falls |= (sign & kSubtracts) != 0;
  };
  for (size_t index = 0; index < flows_.size(); ++index) {
    const Flow& flow = flows_[index];
    if ((signs[index] & kAdds) == 0) continue;
    const std::vector<bool> behind = cells_behind(next, {flow.to});
    if (std::ranges::none_of(sources[index], [&](uint32_t cell) { return behind[cell]; })) continue;
    if (multiplies_itself(flow, behind)) {
      is_hash_[flow.to] = true;
      continue;
    }
    rising.push_back(flow.to);
    find_wraps_by_hand(behind, cells_behind(previous, {flow.to}));
    const Type& type = types_[flow.to];
    if (type.wraps && is_wide_modulus(type.high + 1)) {
      note_source(program_.points.mods[type.mod].where, signs[index]);
      continue;
    }
    for_each_part(program_, flow.value, [&](const Expr& part) {
      if (!is_wide_modulus(divisor_of(program_, part))) return;
      if (part.op == Op::kWrap) note_source(program_.points.mods[part.mod].where, signs[index]);
      if (part.remainder != kNone) note_source(part.where, signs[index]);
    });
  }
  rises_ = cells_behind(next, std::move(rising));
}

CounterShape CounterFlow::sum_of(uint32_t thread, ExprId a, ExprId b, int sign) const {
  const CounterShape left = of(thread, a);
  const CounterShape right = of(thread, b);
  const bool adds_nothing = b != kNone && program_.exprs[b].op == Op::kConst && program_.exprs[b].value == 0;
  return {.counters = left.counters + sign * right.counters,
          .counts = left.counts + sign * right.counts,
          .modulus = std::gcd(left.modulus, right.modulus),
          .is_opaque = left.is_opaque || right.is_opaque,
          .is_reduced = left.is_reduced && adds_nothing};
}

// Of `(count << 48) >> 48`, which wraps a plain count as a signed number. Otherwise 0.
int64_t CounterFlow::extended_modulus(uint32_t thread, const Expr& expr) const {
  constexpr int64_t kWordBits = 64;
  if (expr.op != Op::kShr || program_.exprs[expr.a].op != Op::kShl) return 0;
  const Expr& inner = program_.exprs[expr.a];
  const Expr& left = program_.exprs[inner.b];
  const Expr& right = program_.exprs[expr.b];
  if (left.op != Op::kConst || right.op != Op::kConst || left.value != right.value || left.value < 2 ||
      left.value >= kWordBits)
    return 0;
  const int64_t modulus = int64_t{1} << (kWordBits - left.value);
  const CounterShape value = of(thread, inner.a);
  return is_wide_modulus(modulus) && value.counts + value.counters != 0 ? modulus : 0;
}

CounterShape CounterFlow::of(uint32_t thread, ExprId id) const {
  if (id == kNone) return {};
  const Expr& expr = program_.exprs[id];
  if (expr.op == Op::kVar) return of_variable(thread, expr.value);
  if (expr.op == Op::kWord) return cells_[expr.value];
  if (gives_truth(expr.op) || expr.op == Op::kIndex) return {};
  if (const int64_t modulus = extended_modulus(thread, expr))
    return {.counters = 1, .modulus = modulus, .is_opaque = true};
  if (expr.op == Op::kFit) return stored(of(thread, expr.a), expr.range);
  if (expr.op == Op::kCond) return either_of(of(thread, expr.b), of(thread, expr.c));
  if (expr.op == Op::kMin || expr.op == Op::kMax) return either_of(of(thread, expr.a), of(thread, expr.b));
  if (const int64_t divisor = divisor_of(program_, expr)) {
    const CounterShape value = of(thread, expr.a);
    const bool is_field = expr.op == Op::kMod && expr.remainder == kNone && value.is_opaque;
    return reduced(is_field ? CounterShape{.counts = 1} : value, divisor);
  }
  if (expr.op == Op::kAdd || expr.op == Op::kSub || expr.op == Op::kNeg) {
    CounterShape sum = expr.op == Op::kNeg ? sum_of(thread, kNone, expr.a, -1)
                                           : sum_of(thread, expr.a, expr.b, expr.op == Op::kAdd ? 1 : -1);
    if (!sum.wraps()) return {.counts = std::clamp(sum.counts, -1, 1)};
    if (sum.counters + std::exchange(sum.counts, 0) == 0) sum.counters = 0;
    sum.is_opaque |= std::abs(sum.counters) > 1;
    if (sum.is_opaque) sum.counters = 1;
    return sum;
  }
  const CounterShape any = either_of(of(thread, expr.a), of(thread, expr.b));
  return any.wraps() ? CounterShape{.counters = 1, .modulus = any.modulus, .is_opaque = true} : any;
}

CounterShape CounterFlow::given_by(const Flow& flow) const {
  if (is_hash_[flow.to]) return {};
  if (by_hand_.contains(flow.to)) return reduced({.counts = 1}, by_hand_.at(flow.to));
  return stored(flow.from != kNone ? cells_[flow.from] : of(flow.thread, flow.value), types_[flow.to]);
}

// Each cell that rises starts as a count. Gives false if the shapes keep changing.
bool CounterFlow::settle() {
  constexpr int kMostRounds = 64;
  cells_.resize(types_.size());
  for (uint32_t cell = 0; cell < cells_.size(); ++cell) {
    if (rises_[cell]) cells_[cell] = stored({.counts = 1}, types_[cell]);
  }
  std::ranges::sort(flows_, {}, &Flow::to);
  for (int round = 0; round < kMostRounds; ++round) {
    bool has_changed = false;
    for (auto flow = flows_.begin(); flow != flows_.end();) {
      const uint32_t cell = flow->to;
      CounterShape shape;
      for (; flow != flows_.end() && flow->to == cell; ++flow) shape = either_of(shape, given_by(*flow));
      has_changed |= std::exchange(cells_[cell], shape) != shape;
    }
    if (!has_changed) return true;
  }
  return false;
}

void CounterFlow::note_reduction(const CounterShape& value, int64_t divisor, Location where) {
  if (is_wide_modulus(divisor) && value != CounterShape()) found_.moduli.insert(divisor);
  if (!value.wraps()) return;
  found_.feel_wrap |= value.is_opaque || value.modulus % divisor != 0;
  if (!is_small_modulus(divisor) || value.is_opaque) return;
  found_.divisors.insert(divisor);
  found_.reach = std::max(found_.reach, divisor);
  if (value.modulus % divisor != 0) found_.jumps.insert(where);
}

void CounterFlow::note_store(const CounterShape& value, const Type& type, Location where) {
  if (type.wraps) {
    if (is_wide_modulus(type.high + 1) && value != CounterShape())
      found_.types.insert(program_.points.mods[type.mod].where);
    note_reduction(value, type.high + 1, where);
  } else if (value.is_counter() && is_narrow(type)) {
    found_.number_messages = true;
  } else if (value.wraps() && type.low != kEverything.low) {
    found_.feel_wrap |= !value.is_reduced || type.high < value.modulus - 1;
  }
}

bool CounterFlow::is_like_counts(uint32_t thread, const Expr& comparison) const {
  const CounterShape a = of(thread, comparison.a);
  const CounterShape b = of(thread, comparison.b);
  return (!a.wraps() && !b.wraps()) ||
         ((comparison.op == Op::kEq || comparison.op == Op::kNe) && a.is_reduced && !a.is_opaque && a == b);
}

void CounterFlow::note_comparison(uint32_t thread, const Expr& expr) {
  if (is_like_counts(thread, expr)) return;
  const CounterShape a = of(thread, expr.a);
  const CounterShape b = of(thread, expr.b);
  // Lengths of a few messages can meet other constants by chance.
  constexpr int64_t kLeastTellingLength = 10;
  const Expr& other = program_.exprs[a.wraps() ? expr.b : expr.a];
  const auto is_length = [&](const Stream& stream) {
    const int64_t messages = stream.messages;
    return messages >= kLeastTellingLength && other.value >= messages - 1 && other.value <= messages + 1;
  };
  const bool is_counter = (a.wraps() ? a : b).is_counter();
  const bool is_end = is_counter && other.op == Op::kConst && !is_wide_constant(other.value) &&
                      std::ranges::any_of(program_.streams, is_length);
  (is_end ? found_.number_messages : found_.feel_wrap) = true;
  if (is_end) return;
  if (other.op == Op::kConst && is_counter &&
      (other.value < 2 || std::ranges::count(program_.streams, other.value, &Stream::messages) == 0)) {
    if (expr.op == Op::kEq || expr.op == Op::kNe) {
      found_.have_sentinel = true;
    } else {
      found_.bounds.insert(other.value);
    }
  }
  note_reach(thread, expr.a);
  note_reach(thread, expr.b);
}

void CounterFlow::note_reach(uint32_t thread, ExprId id) {
  if (id == kNone) return;
  const Expr& expr = program_.exprs[id];
  if (expr.op == Op::kConst && is_wide_constant(expr.value)) found_.wide_constants.insert(expr.value);
  if (expr.op == Op::kConst && !is_wide_constant(expr.value))
    found_.reach = std::max(found_.reach, std::abs(expr.value));
  if (expr.op == Op::kVar || gives_truth(expr.op)) return;
  const bool is_shift = expr.op == Op::kShl || expr.op == Op::kShr;
  for (const ExprId operand : {expr.a, is_shift ? kNone : expr.b, expr.c}) note_reach(thread, operand);
}

void CounterFlow::note_uses(uint32_t thread, ExprId id, std::optional<Location> check) {
  if (id == kNone) return;
  const Expr& expr = program_.exprs[id];
  for (const ExprId operand : {expr.a, expr.b, expr.c}) note_uses(thread, operand, check);
  const CounterShape a = of(thread, expr.a);
  if (check) {
    const bool is_count =
        is_comparison(expr.op) ? !is_like_counts(thread, expr) : expr.op == Op::kIndex && a.wraps();
    if (is_count) found_.checks.insert(*check);
  } else if (const int64_t modulus = extended_modulus(thread, expr)) {
    found_.moduli.insert(modulus);
    found_.feel_wrap = true;
  } else if (expr.op == Op::kWrap) {
    note_store(a, {0, expr.value - 1, true, expr.mod}, expr.where);
  } else if (expr.op == Op::kFit || expr.op == Op::kIndex) {
    note_store(a, expr.op == Op::kFit ? expr.range : Type{0, expr.value - 1}, expr.where);
  } else if (const int64_t divisor = divisor_of(program_, expr)) {
    note_reduction(a, divisor, expr.where);
  } else if (is_comparison(expr.op)) {
    note_comparison(thread, expr);
    // The window in `(sent - head) % M < WINDOW`.
    bool has_counter = false;
    for_each_part(program_, id, [&](const Expr& part) {
      has_counter |= part.op == Op::kSub && of(thread, part.b).wraps();
    });
    if (has_counter)
      std::ranges::for_each(std::array{expr.a, expr.b}, [&](ExprId side) { note_reach(thread, side); });
  } else if (expr.op == Op::kAdd || expr.op == Op::kSub) {
    // What seems to be the count behind a counter may be a mere offset.
    const CounterShape sum = sum_of(thread, expr.a, expr.b, expr.op == Op::kAdd ? 1 : -1);
    found_.feel_wrap |= sum.counters != 0 && sum.counters + sum.counts == 0;
  } else if (expr.op == Op::kCond) {
    found_.feel_wrap |= a.wraps() || of(thread, expr.b).wraps() != of(thread, expr.c).wraps();
  } else if (expr.op != Op::kNeg) {
    found_.feel_wrap |= a.wraps() || of(thread, expr.b).wraps();
  }
}

void CounterFlow::note_uses(uint32_t thread, const Instruction& at) {
  const std::optional<Location> check = assertion_at(at.where);
  const Post& post = at.post;
  const bool takes_value = at.code == Code::kAssign || at.code == Code::kEvaluate || at.word.array != kNone;
  for_each_operand(at, [&](const ExprId& operand) {
    note_uses(thread, operand, check);
    const CounterShape value = of(thread, operand);
    const bool flows = (&operand == &at.value && takes_value) || operand == post.notice ||
                       operand == post.id || std::ranges::count(post.values, operand) != 0;
    if (!value.wraps() || flows) return;
    const bool is_message = at.code == Code::kDeliver && &operand == &at.value && value.is_counter();
    if (check) found_.checks.insert(*check);
    if (!check) (is_message ? found_.number_messages : found_.feel_wrap) = true;
  });
  // An atomic compares what it expects as it stands.
  if (at.code == Code::kCpuCompareSwap) found_.feel_wrap |= cells_[at.word.array].wraps();
  if (at.code == Code::kPost && post.verb == Verb::kCompareSwap)
    found_.feel_wrap |= cells_[post.remote.array].wraps();
}

}  // namespace language

bool may_have_wide_counters(const Program& program) {
  const auto is_wide = [](const auto& cell) {
    return cell.type.wraps && is_wide_modulus(cell.type.high + 1);
  };
  const auto is_modulus = [](const Expr& expr) {
    return is_wide_modulus(expr.value) || is_wide_modulus(std::min(expr.value, INT64_MAX - 1) + 1);
  };
  return std::ranges::any_of(program.arrays, is_wide) || std::ranges::any_of(program.exprs, is_modulus);
}

}  // namespace ringcheck
