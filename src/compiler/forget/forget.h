// Writes the code that blanks a state's dead values, by the rules that merge/dead/dead_values.h chooses.
#pragma once

#include "compiler/code/direction_code.h"

namespace ringcheck::compiler {

// Defines the function "forget".
void define_forget(const Codegen& codegen, const std::vector<DirectionCode>& directions);

// Puts the placement queue that the end fills in its one order. Steps name items by their places, so this is
// part of each step that changes that queue.
void sort_placement(const Codegen& codegen, EndId end);
void sort_datagrams(const Codegen& codegen, EndId end);  // Those in flight, which have no order.

// What the threads of a state may yet do. It must be made at the start of the function that uses it.
class ProspectCode {
 public:
  explicit ProspectCode(const Codegen& codegen);

  Value of(uint32_t thread, const std::function<uint64_t(const Prospect&)>& part) const;
  Value row_of(uint32_t thread, size_t classes) const {
    return entries_[thread][1 + classes];
  }  // Of their leaders.
  Value may_use(EndId end, Use use) const;
  Value may_read(uint32_t address) const;

 private:
  const Codegen& codegen_;
  // For each thread: its index in Prospects::all, and then the row of each of its classes.
  std::vector<std::vector<Value>> entries_;
};

// What the parts of define_forget() share.
struct Forgetting {
  const Codegen& codegen;
  Emitter& code;
  const std::vector<DirectionCode>& directions;
  ProspectCode prospects;

  Value may_post(EndId end) const {
    return directions[end].buffered_places() || prospects.may_use(end, Use::kPost);
  }
};

// How the values of a source are replaced by others of it.
struct Replacement {
  Value low;  // Only the values from this one to the next can change. Both are values of the source.
  Value high;
  std::function<Value(Value)> stand_in;
  bool everywhere = false;  // Otherwise words are followed only through the ends where they can linger.
};

// In memory or in a notice queue, and on their way there.
void replace_values(const Codegen& codegen, const ValueSource& source, const Replacement& replacement);

void forget_values(const Forgetting& forgetting);
void forget_leftovers(const Forgetting& forgetting);
void forget_packets(const Forgetting& forgetting);
void forget_faults(const Forgetting& forgetting);
void forget_words(const Forgetting& forgetting);

}  // namespace ringcheck::compiler
