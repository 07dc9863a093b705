#include "induction/guess/runner.h"

#include <algorithm>
#include <ranges>

namespace ringcheck::induction {
namespace {

// The value that a pick demands of the first field, if that does not depend on the others.
std::optional<Term> demanded_first_field(const Premise& pick) {
  for (const Formula part : pick.holds.conjuncts()) {
    if (part->kind != TermNode::kZero) continue;
    for (const int64_t sign : {1, -1}) {
      const Term rest = pick.inputs[0] - sign * Term(part->parts[0].node);
      bool has_input = false;
      for_each_node(rest.node(), [&](const TermNode* node) {
        has_input |= std::ranges::count(pick.inputs, Term(node)) != 0;
      });
      if (!has_input) return rest;
    }
  }
  return std::nullopt;
}

}  // namespace

Runner::Runner(const System& system, Chooser choose)
    : system_(system), choose_(std::move(choose)), values_(symbol_count()) {}

void Runner::start(int64_t length) {
  if (!system_.length.constant()) set(system_.length, length);
  for (const StateVariable& variable : system_.variables) set(variable.symbol, value(variable.initial));
  views_.clear();
  for (const View& view : system_.views) {
    std::vector<int64_t>& fields = views_.emplace_back(Records{view.fields.size()}).fields;
    for (int64_t slot = 0; slot < view.slots; ++slot)
      fields.insert(fields.end(), {slot - view.slots, value(view.initial), 0});
  }
}

Snapshot Runner::save() const {
  Snapshot snapshot{.views = views_};
  for (const StateVariable& variable : system_.variables)
    snapshot.variables.push_back(value(variable.symbol));
  snapshot.variables.push_back(value(system_.length));
  return snapshot;
}

void Runner::restore(const Snapshot& snapshot) {
  views_ = snapshot.views;
  for (size_t index = 0; index < system_.variables.size(); ++index)
    set(system_.variables[index].symbol, snapshot.variables[index]);
  if (!system_.length.constant()) set(system_.length, snapshot.variables.back());
}

bool Runner::enables(const Guard& guard) {
  for (const Premise& premise : guard) {
    if (premise.kind == Premise::kAssume && !holds(premise.holds)) return false;
    if (premise.kind == Premise::kPick && !pick(premise)) return false;
    if (premise.kind == Premise::kRead) read(premise);
    if (premise.kind != Premise::kChoose) continue;
    const int64_t low = value(premise.low);
    const int64_t high = value(premise.high);
    if (low > high) return false;
    set(premise.inputs[0], static_cast<int64_t>(low + choose_(static_cast<uint64_t>(high) - low)));
  }
  return true;
}

void Runner::apply(const Move& move) {
  for (const Record& record : move.records) {
    Records& records = views_[record.view];
    const int64_t slots = system_.views[record.view].slots;
    size_t at = slots == 0 ? records.fields.size()
                           : floor_mod(value(record.fields[View::kIndex]), slots) * records.width;
    records.fields.resize(std::max(records.fields.size(), at + records.width));
    for (const Term field : record.fields) records.fields[at++] = value(field);
  }
  scratch_.clear();
  for (const Update& update : move.updates) scratch_.push_back(value(update.value));
  for (size_t index = 0; index < scratch_.size(); ++index) set(move.updates[index].variable, scratch_[index]);
  for (const Record& record : move.records) drop_absent(record.view);
}

bool Runner::look_at(uint32_t view, size_t record) {
  const std::vector<Term>& fields = system_.views[view].fields;
  for (size_t field = 0; field < fields.size(); ++field) set(fields[field], views_[view][record][field]);
  return holds(system_.views[view].present);
}

// A queue's first field rises from record to record.
bool Runner::pick(const Premise& premise) {
  const Records& records = views_[premise.view];
  first_fields_.resize(std::max<size_t>(first_fields_.size(), premise.inputs[0]->number + 1));
  std::optional<std::optional<Term>>& first = first_fields_[premise.inputs[0]->number];
  if (!first) first = demanded_first_field(premise);
  auto candidates = std::views::iota(size_t{0}, records.size());
  if (*first) {
    const auto [begin, end] = std::ranges::equal_range(candidates, value(**first), {},
                                                       [&](size_t record) { return records[record][0]; });
    candidates = std::views::iota(size_t(begin - candidates.begin()), size_t(end - candidates.begin()));
  }
  const auto give = [&](size_t record) {
    for (size_t field = 0; field < records.width; ++field) set(premise.inputs[field], records[record][field]);
  };
  matches_.clear();
  for (const size_t record : candidates) {
    give(record);
    if (holds(premise.holds) && look_at(premise.view, record)) matches_.push_back(record);
  }
  if (!matches_.empty()) give(matches_[choose_(matches_.size() - 1)]);
  return !matches_.empty();
}

// No term of a move reads the laps or the writer.
void Runner::read(const Premise& premise) {
  const int64_t slots = system_.views[premise.view].slots;
  const int64_t index = value(premise.low);
  const int64_t* const record = views_[premise.view][floor_mod(index, slots)];
  set(premise.inputs[View::kValue], record[View::kValue]);
}

// The last two stay, to show how operands go from one to the next.
void Runner::drop_absent(uint32_t view) {
  Records& records = views_[view];
  size_t absent = 0;
  while (absent + 2 < records.size() && !look_at(view, absent)) ++absent;
  records.fields.erase(records.fields.begin(), records.fields.begin() + absent * records.width);
}

}  // namespace ringcheck::induction
