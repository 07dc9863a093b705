// A counter system: what a program is translated to, and all that the guess and the check see of it.
//
// A state gives an integer to each variable, and a set of records to each view. A run starts with the
// variables' initial values, and takes moves. The program has no violation if no run enables a hazard.
#pragma once

#include <algorithm>
#include <set>
#include <string>
#include <vector>

#include "induction/logic/term.h"
#include "language/program.h"

namespace ringcheck::induction {

struct StateVariable {
  Term symbol;
  Term initial;
  bool is_control = false;  // It has few values, and the invariant has facts of their own for each.
  // It has finitely many values at any one length, for as long as none of `fed_by` changes.
  bool is_finite = false;
  std::vector<Term> fed_by;
  uint32_t thread = kNone;  // If it is a variable of a thread.
};

// The waiting entries of a queue that one kind of statement has made, or the slots of a ring.
//
// A queue starts empty, and loses a record once that is not `present`. A ring has one record for each slot,
// with the fields below, and a new one replaces that of its slot.
struct View {
  enum RingField : uint8_t {
    kIndex,   // That of the last write, unwrapped. It starts as the slot's number less `slots`.
    kValue,   // It starts as `initial`.
    kWriter,  // Tells the writers apart, and starts as 0. No move reads it.
  };

  std::string name;
  std::vector<Term> fields;  // Symbols, which the next two formulas use beside the variables.
  Formula present;
  Formula known;  // It holds of every record, whatever the program does.
  int64_t slots = 0;
  Term initial;
  std::optional<uint32_t> slot_field;  // Of a queue whose entries write a ring. It is only a hint.
  bool is_ring() const { return slots != 0; }
};

// A part of a guard. Its terms read the state before the move, and the inputs of the parts before it.
struct Premise {
  enum Kind : uint8_t {
    kAssume,  // That it `holds`.
    kChoose,  // Its input is any number from `low` to `high`.
    kPick,    // Its inputs are the fields of any record of the queue `view` of which it `holds`.
    // Its inputs are the fields of the slot `low` of the ring `view`. But the first of them counts the laps
    // from `low` to kIndex.
    kRead,
  };
  Kind kind = kAssume;
  Formula holds;
  std::vector<Term> inputs;
  uint32_t view = kNone;
  Term low;
  Term high;
  bool operator==(const Premise&) const = default;
};

using Guard = std::vector<Premise>;

struct Update {
  Term variable;
  Term value;
};

struct Record {
  uint32_t view = 0;
  std::vector<Term> fields;
};

// A step of the program, and what it gives: its result, or for a `choose`, its arm.
struct TakenStep {
  const Instruction* at = nullptr;
  Term result;
};

struct Move {
  std::string name;
  uint32_t actor = 0;  // A thread, or past those, a part of the fabric.
  Guard guard;
  std::vector<Update> updates;   // All at once.
  std::vector<Record> records;   // Those that it adds, in order.
  std::vector<TakenStep> steps;  // Of a thread. Only tests read them.
  bool retries = false;          // Its thread finds a guard false.
  std::set<uint32_t> serves;     // Of System::duties.
  bool spends_fault = false;

  bool changes_nothing() const { return updates.empty() && records.empty(); }
};

struct Hazard {
  std::string what;  // "a failed assertion at FILE:LINE"
  Guard guard;
};

// When a thread may be unable to do anything, in a quiet state: if each arm has a guard that is enabled.
struct Wait {
  std::vector<std::vector<Guard>> arms;
};

struct SystemThread {
  Term place;
  std::vector<Wait> waits;  // By place.
};

// What follows only helps to guess an invariant.
struct Hints {
  struct Feature {
    Term term;
    uint32_t view = kNone;  // If it reads the fields of one.
  };
  // How many requests or stores of one kind have been made, and how many of those have been placed.
  struct Count {
    Term made;
    Term placed;
    bool has_base = false;
  };
  // A field whose values can be tracked. Those of one `count` are next to each other.
  struct Operand {
    uint32_t view = 0;
    uint32_t field = 0;
    uint32_t count = 0;
  };
  std::vector<Feature> features;
  // What goes along a log: as a field, as of the last post, and then at the other stages.
  std::vector<std::vector<Term>> stages;
  std::vector<std::pair<Term, Term>> apart;  // They may keep pace in some runs, but not in all.
  std::vector<Term> sums;                    // The variables and fields that only count entries.
  std::vector<Term> bases;
  std::vector<std::pair<Term, Term>> starts;  // A field, and the variable that keeps its first value.
  std::vector<Count> counts;
  std::vector<Operand> operands;
  std::vector<int64_t> sizes;
  int64_t fixed_length = 0;  // That of the longest stream.
};

struct System {
  Term length;  // A symbol that no move changes, if the length is `any`.
  std::vector<StateVariable> variables;
  std::vector<View> views;
  Formula known;  // It holds in every state, whatever the program does.
  std::vector<Move> moves;
  std::vector<Move> idle_moves;  // Those of threads that change nothing. Only tests read them.
  std::vector<Hazard> hazards;

  std::vector<SystemThread> threads;
  Formula done;
  // Until then, each must stay within reach. They are the goals of `progress`, or else there is one: to
  // deliver.
  uint32_t duties = 1;
  // It holds wherever the program's state is quiet, for some values of `hidden`. Waits read those too.
  Formula quiet;
  std::vector<Term> hidden;  // Each is 0 or 1.
  std::vector<Term> frozen;  // From such a state on, no run changes them. They read `hidden` too.

  Hints hints;

  Term add_control(std::string name, Term initial = 0) {
    variables.push_back({.symbol = symbol(std::move(name)), .initial = initial, .is_control = true});
    return variables.back().symbol;
  }
  Term add_counter(std::string name, int64_t modulus = 0) {
    variables.push_back({.symbol = symbol(std::move(name), modulus)});
    return variables.back().symbol;
  }
  void add_ring(const std::string& name, int64_t slots, int64_t modulus, Term initial) {
    views.push_back(
        {.name = name,
         .fields = {symbol(name + ".index"), symbol(name + ".value", modulus), symbol(name + ".writer")},
         .slots = slots,
         .initial = initial});
  }
  void bound_by(Term symbol, std::vector<Term> fed_by) {
    StateVariable& variable = *std::ranges::find(variables, symbol, &StateVariable::symbol);
    variable.is_finite = true;
    variable.fed_by = std::move(fed_by);
  }
};

}  // namespace ringcheck::induction
