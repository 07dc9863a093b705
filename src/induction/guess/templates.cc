#include "induction/guess/templates.h"

#include <map>
#include <numeric>
#include <ranges>
#include <set>

#include "induction/logic/substitution.h"

namespace ringcheck::induction {
namespace {

constexpr int64_t kLeastScale = 4;
constexpr int64_t kLargestSize = 5000;
constexpr int64_t kRareCounts = 3;

void add_once(std::vector<Term>& terms, Term term) {
  if (std::ranges::count(terms, term) == 0) terms.push_back(term);
}

void for_each_guard_node(const System& system, const std::function<void(const TermNode*)>& visit) {
  for (const Move& move : system.moves) {
    for (const Premise& premise : move.guard) for_each_node(premise.holds.node(), visit);
  }
}

bool is_of_threads(const System& system, const TermNode* node) {
  const auto variable = std::ranges::find(system.variables, Term(node), &StateVariable::symbol);
  return variable != system.variables.end() && variable->thread != kNone;
}

// The sizes of rings and queues, and the constants that guards compare with.
std::set<int64_t> sizes_of(const System& system) {
  std::set<int64_t> sizes(system.hints.sizes.begin(), system.hints.sizes.end());
  for (const View& view : system.views) sizes.insert(view.slots);
  std::set<int64_t, std::greater<>> compared;
  for_each_guard_node(system, [&](const TermNode* node) {
    if (node->kind == TermNode::kMod) sizes.insert(node->number);
    if (node->kind != TermNode::kAtMost && node->kind != TermNode::kZero) return;
    const Term sum(node->parts[0].node);
    const auto variable = std::ranges::find(system.variables, sum - sum.offset(), &StateVariable::symbol);
    if (variable == system.variables.end() || !variable->is_control) compared.insert(std::abs(sum.offset()));
  });
  for (const int64_t size : compared) {
    if (!sizes.contains(size - 1) && !sizes.contains(size + 1)) sizes.insert(size);
  }
  std::erase_if(sizes, [](int64_t size) { return size <= 2 || size > kLargestSize; });
  return sizes;
}

std::vector<int64_t> thresholds_of(const System& system) {
  std::set<int64_t> thresholds = {-2, -1, 0, 1, 2};
  for (const int64_t size : sizes_of(system)) thresholds.insert({size - 1, size, size + 1});
  return {thresholds.begin(), thresholds.end()};
}

// The remainders of a thread's variable that guards test, before and after it has moved on.
std::vector<Term> tested_remainders(const System& system) {
  std::vector<Term> remainders;
  for_each_guard_node(system, [&](const TermNode* node) {
    if (node->kind != TermNode::kMod) return;
    const Term dividend(node->parts[0].node);
    const std::vector<TermNode::Part> parts = dividend.summands();
    if (parts.size() != 1 || !is_of_threads(system, parts[0].node)) return;
    for (const int64_t moved : {0, 1}) add_once(remainders, mod(dividend - moved, node->number));
  });
  return remainders;
}

// The quotients of a thread's variable that guards compare with another, as of a count that came with a tag.
std::vector<Term> compared_quotients(const System& system) {
  std::vector<Term> quotients;
  for_each_guard_node(system, [&](const TermNode* node) {
    if (node->kind != TermNode::kSum || node->parts.size() != 2) return;
    const auto is_own = [&](const TermNode::Part& part) { return is_of_threads(system, part.node); };
    for (const auto& [part, factor] : node->parts) {
      if (part->kind == TermNode::kDiv && is_own(part->parts[0]) && std::ranges::any_of(node->parts, is_own))
        add_once(quotients, Term(part));
    }
  });
  return quotients;
}

Term lap_parity(Term cursor, int64_t slots) { return mod(div(cursor, slots), 2); }

// The sizes of the rings that get a constant which differs from move to move, as a phase bit does.
std::set<int64_t> sizes_with_phases(const System& system) {
  std::map<std::pair<uint32_t, size_t>, std::set<int64_t>> constants;
  bool has_phase = false;
  for (const Move& move : system.moves) {
    for (const Record& record : move.records) {
      const std::optional<uint32_t> slot = system.views[record.view].slot_field;
      for (size_t field = slot.value_or(UINT32_MAX); field < record.fields.size(); ++field) {
        std::set<int64_t>& values = constants[{record.view, field}];
        if (record.fields[field].constant()) values.insert(record.fields[field].offset());
        has_phase = has_phase || values.size() > 1;
      }
    }
  }
  std::set<int64_t> sizes;
  for (const View& view : system.views) {
    if (has_phase && view.is_ring()) sizes.insert(view.slots);
  }
  return sizes;
}

// Of the tests that a thread may wait at.
std::vector<Term> test_splits(const System& system, bool of_length) {
  std::vector<Term> splits;
  const auto note = [&](const TermNode* node) {
    if (node->kind != TermNode::kAtMost && node->kind != TermNode::kZero) return;
    const Term sum(node->parts[0].node);
    std::vector<TermNode::Part> parts = sum.summands();
    const bool is_of_length =
        std::erase_if(parts, [&](const auto& part) { return part.node == system.length.node(); }) != 0 ||
        std::abs(sum.offset()) > kLargestSize ||
        (system.hints.fixed_length > 2 && std::abs(std::abs(sum.offset()) - system.hints.fixed_length) <= 1);
    if (parts.size() != 1 || !is_of_threads(system, parts[0].node) || is_of_length != of_length) return;
    add_once(splits, as_number(node->kind == TermNode::kAtMost && parts[0].factor > 0 ? !Formula(node)
                                                                                      : Formula(node)));
  };
  for (const SystemThread& thread : system.threads) {
    for (const Wait& wait : thread.waits) {
      for (const Guard& guard : wait.arms | std::views::join) {
        for (const Premise& premise : guard) for_each_node(premise.holds.node(), note);
      }
    }
  }
  return splits;
}

// The difference of two variables of a thread that a move raises alike, as a cursor and a count of what is in
// use.
std::vector<Term> kept_differences(const System& system) {
  std::vector<Term> differences;
  std::vector<Term> unequal;
  for (const Move& move : system.moves) {
    for (const auto& [one, one_value] : move.updates) {
      for (const auto& [other, other_value] : move.updates) {
        const bool are_own = is_of_threads(system, one.node()) && is_of_threads(system, other.node());
        if (!are_own || one->number >= other->number) continue;
        const Term lead = (one_value - one) - (other_value - other);
        if (lead.constant()) add_once(lead == Term(0) ? differences : unequal, one - other);
      }
    }
  }
  std::erase_if(differences, [&](Term difference) { return std::ranges::count(unequal, difference) != 0; });
  return differences;
}

// The variables of which the term is one, as they are after the move. None, if it can be anything else.
std::optional<std::vector<Term>> choices_of(const System& system, const Move& move, Term term) {
  if (term->kind == TermNode::kIte) {
    std::optional<std::vector<Term>> choices = choices_of(system, move, Term(term->parts[1].node));
    const std::optional<std::vector<Term>> others = choices_of(system, move, Term(term->parts[2].node));
    if (!choices || !others) return {};
    for (const Term other : *others) add_once(*choices, other);
    return choices;
  }
  const auto update = std::ranges::find(move.updates, term, &Update::value);
  const Term variable = update == move.updates.end() ? term : update->variable;
  return is_of_threads(system, variable.node()) ? std::optional(std::vector{variable}) : std::nullopt;
}

// The least and the greatest of some variables of a thread, if it sets another to one of them.
std::vector<Term> kept_extremes(const System& system) {
  std::vector<Term> extremes;
  for (const Move& move : system.moves) {
    for (const auto& [variable, value] : move.updates) {
      if (value->kind != TermNode::kIte || !is_of_threads(system, variable.node())) continue;
      std::vector<Term> choices = choices_of(system, move, value).value_or(std::vector<Term>());
      std::ranges::sort(choices, {}, [](Term choice) { return choice->number; });
      if (choices.size() < 2) continue;
      for (const auto extreme : {min, max})
        add_once(extremes, std::accumulate(choices.begin() + 1, choices.end(), choices[0], extreme));
    }
  }
  return extremes;
}

Shape state_shape(const System& system, size_t& plain) {
  Shape shape{.features = {0}};
  for (const bool of_threads : {true, false}) {
    for (const StateVariable& variable : system.variables) {
      if (!variable.is_control && (variable.thread != kNone) == of_threads)
        shape.features.push_back(variable.symbol);
    }
  }
  shape.length = shape.features.size();
  shape.features.push_back(system.length.constant() ? system.hints.fixed_length : system.length);
  for (const Hints::Feature& feature : system.hints.features) {
    if (feature.view == kNone) add_once(shape.features, feature.term);
  }
  for (const Term difference : kept_differences(system)) add_once(shape.features, difference);
  for (const Term extreme : kept_extremes(system)) add_once(shape.features, extreme);
  for (const Term quotient : compared_quotients(system)) add_once(shape.features, quotient);
  plain = shape.features.size();
  for (const Term remainder : tested_remainders(system)) add_once(shape.features, remainder);
  for (const int64_t slots : sizes_with_phases(system)) {
    for (const StateVariable& variable : system.variables) {
      if (variable.thread != kNone && modulus_of(variable.symbol) == slots)
        add_once(shape.features, lap_parity(variable.symbol, slots));
    }
  }
  shape.is_exact.resize(plain);
  shape.is_exact.resize(shape.features.size(), true);
  return shape;
}

// Where the other fields of new records are remainders or quotients of their field `index`, as a stamp is:
// those as terms of that field.
std::vector<Term> functions_of(const System& system, uint32_t view, size_t index) {
  std::vector<Term> functions;
  for (const Move& move : system.moves) {
    for (const Record& record : move.records) {
      if (record.view != view) continue;
      const Term cursor = record.fields[index] - record.fields[index].offset();
      if (cursor->kind != TermNode::kSymbol) continue;
      Substitution by_field;
      by_field.bind(cursor, system.views[view].fields[index] - record.fields[index].offset());
      for (const Term field : record.fields) {
        for_each_node(field.node(), [&](const TermNode* node) {
          const bool divides = node->kind == TermNode::kMod || node->kind == TermNode::kDiv;
          if (divides && node->symbols == cursor->symbols) add_once(functions, by_field(Term(node)));
        });
      }
    }
  }
  return functions;
}

Shape record_shape(const Shape& state, size_t plain, const std::vector<Term>& features,
                   const std::vector<Term>& exact) {
  Shape shape{.features = {state.features.begin(), state.features.begin() + plain},
              .first_own = plain,
              .length = state.length};
  for (const Term feature : exact) add_once(shape.features, feature);
  shape.is_exact.resize(plain);
  shape.is_exact.resize(shape.features.size(), true);
  for (const Term feature : features) add_once(shape.features, feature);
  shape.is_exact.resize(shape.features.size(), false);
  return shape;
}

bool is_passing(const System& system, Term split) {
  const auto resets = [&](const Update& update) {
    return update.variable == split && update.value == Term(0);
  };
  return std::ranges::count(system.threads, split, &SystemThread::place) != 0 ||
         std::ranges::any_of(system.moves,
                             [&](const Move& move) { return std::ranges::any_of(move.updates, resets); });
}

void complete_shape(const System& system, bool is_lean, Shape& shape) {
  shape.is_lean = is_lean;
  for (const View& view : system.views) shape.lap = std::max(shape.lap, view.slots);
  for (const Term feature : shape.features) {
    const auto is_sum = [&](const TermNode::Part& part) {
      return std::ranges::count(system.hints.sums, Term(part.node)) != 0;
    };
    shape.is_sum.push_back(!feature.constant() && std::ranges::all_of(feature.summands(), is_sum));
  }
}

class ViewShapes {
 public:
  ViewShapes(const System& system, const Shape& state, size_t plain)
      : system_(system), state_(state), plain_(plain) {}

  std::vector<Shape> of(uint32_t view) const {
    return system_.views[view].is_ring() ? of_ring(view) : of_queue(view);
  }

  // What holds of an entry when it is made, and so for as long as it waits.
  Shape of_entry_alone(uint32_t view) const {
    Shape shape = record_shape(state_, 1, {state_.features[state_.length]}, {});
    shape.length = shape.features.size() > 1 ? 1 : SIZE_MAX;
    shape.has_large_bounds = shape.compares_sums = false;
    shape.features.insert(shape.features.end(), system_.hints.bases.begin(), system_.hints.bases.end());
    shape.is_exact.resize(shape.features.size(), true);
    const Shape full = of_queue(view)[0];
    shape.features.insert(shape.features.end(), full.features.begin() + plain_, full.features.end());
    shape.is_exact.insert(shape.is_exact.end(), full.is_exact.begin() + plain_, full.is_exact.end());
    for (const auto& [field, start] : system_.hints.starts) {
      if (std::ranges::count(shape.features, field) != 0) shape.features.push_back(start);
    }
    shape.is_exact.resize(shape.features.size(), false);
    return shape;
  }

 private:
  std::vector<Term> stamps_of(uint32_t view) const {
    const std::optional<uint32_t> slot = system_.views[view].slot_field;
    if (!slot) return {};
    std::vector<Term> stamps = functions_of(system_, view, *slot);
    for (const int64_t slots : sizes_with_phases_)
      add_once(stamps, lap_parity(system_.views[view].fields[*slot], slots));
    return stamps;
  }

  std::vector<Shape> of_queue(uint32_t view) const {
    std::vector<Term> features = system_.views[view].fields;
    for (const Hints::Feature& feature : system_.hints.features) {
      if (feature.view == view) add_once(features, feature.term);
    }
    const std::vector<Term> stamps = stamps_of(view);
    Shape shape = record_shape(state_, plain_, features, {});
    // They would follow from small bounds to a stage, and the state's own.
    shape.has_large_bounds = false;
    for (const Term stamp : stamps) add_once(shape.features, stamp);
    shape.is_exact.resize(shape.features.size(), true);
    return {shape};
  }

  // One for the indexes of all slots, and one for the values that each writer has left.
  std::vector<Shape> of_ring(uint32_t view) const {
    const View& ring = system_.views[view];
    const Term index = ring.fields[View::kIndex];
    std::vector<Term> writers = {0};
    std::vector<Term> stamps = functions_of(system_, view, View::kIndex);
    for (const Move& move : system_.moves) {
      for (const Record& record : move.records) {
        if (record.view != view) continue;
        add_once(writers, record.fields[View::kWriter]);
        const auto pick = std::ranges::find(move.guard, Premise::kPick, &Premise::kind);
        for (const Term stamp : pick == move.guard.end() ? std::vector<Term>() : stamps_of(pick->view)) {
          const View& queue = system_.views[pick->view];
          Substitution by_index;
          by_index.bind(queue.fields[*queue.slot_field], index);
          add_once(stamps, by_index(stamp));
        }
      }
    }
    std::vector<Shape> shapes = {record_shape(state_, plain_, {index}, {})};
    shapes[0].slots = ring.slots;
    for (const Term writer : writers) {
      shapes.push_back(record_shape(state_, 1, {index, ring.fields[View::kValue]}, stamps));
      shapes.back().length = SIZE_MAX;
      shapes.back().premise = equal(ring.fields[View::kWriter], writer);
    }
    return shapes;
  }

  const System& system_;
  const Shape& state_;
  size_t plain_;
  std::set<int64_t> sizes_with_phases_ = sizes_with_phases(system_);
};

Templates templates_with(const System& system, const std::vector<bool>& is_rare,
                         const std::vector<Term>& tests, bool is_lean) {
  Templates templates{.splits = control_splits(system), .thresholds = thresholds_of(system)};
  for (size_t index = 0; index < is_rare.size(); ++index) {
    const Hints::Count& count = system.hints.counts[index];
    if (is_rare[index])
      templates.splits.insert(templates.splits.end(),
                              {min(count.made, kRareCounts), min(count.placed, kRareCounts)});
    // A base means nothing before the first entry.
    if (count.has_base) templates.splits.push_back(as_number(count.made > 0));
  }
  templates.splits.insert(templates.splits.end(), tests.begin(), tests.end());
  for (const Term split : templates.splits) templates.is_passing.push_back(is_passing(system, split));
  size_t plain = 0;
  templates.state = state_shape(system, plain);
  complete_shape(system, is_lean, templates.state);
  const ViewShapes shapes(system, templates.state, plain);
  for (uint32_t view = 0; view < system.views.size(); ++view) {
    // A message that is sent once, as at a failover, tells of the state that it finds.
    const auto is_sent_once = [&](const Hints::Operand& operand) {
      return operand.view == view && is_rare[operand.count];
    };
    const bool is_shared =
        is_lean && !system.views[view].is_ring() && std::ranges::none_of(system.hints.operands, is_sent_once);
    templates.is_shared.push_back(is_shared);
    templates.views.push_back(is_shared ? std::vector{shapes.of_entry_alone(view)} : shapes.of(view));
  }
  uint32_t number = 0;
  for (Shape& shape : templates.views | std::views::join) {
    shape.number = ++number;
    complete_shape(system, is_lean, shape);
  }
  return templates;
}

}  // namespace

std::vector<Term> control_splits(const System& system) {
  std::vector<Term> splits;
  for (const StateVariable& variable : system.variables) {
    if (variable.is_control) splits.push_back(variable.symbol);
  }
  return splits;
}

int64_t scale_of(const System& system) {
  int64_t scale = 0;
  for (const View& view : system.views) scale = std::max(scale, view.slots);
  const std::set<int64_t> sizes = sizes_of(system);
  return std::max(scale != 0 || sizes.empty() ? scale : *sizes.rbegin(), kLeastScale);
}

size_t count_features(const System& system) {
  size_t plain = 0;
  return state_shape(system, plain).features.size();
}

std::vector<Templates> templates_for(const System& system, const std::vector<bool>& is_rare) {
  const std::vector<Term> by_length = test_splits(system, true);
  std::vector<Term> by_all = test_splits(system, false);
  const bool has_more_tests = !by_all.empty();
  by_all.insert(by_all.begin(), by_length.begin(), by_length.end());
  std::vector<Templates> ladder = {templates_with(system, is_rare, {}, true)};
  if (!by_length.empty()) ladder.push_back(templates_with(system, is_rare, by_length, true));
  ladder.push_back(templates_with(system, is_rare, by_length, false));
  if (has_more_tests) ladder.push_back(templates_with(system, is_rare, by_all, false));
  return ladder;
}

}  // namespace ringcheck::induction
