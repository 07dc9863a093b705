// Where a proof uses marks. It is chosen once for a job, and goes to each who compiles the proof.
#pragma once

#include <cstdint>
#include <vector>

namespace ringcheck::compiler {

class NativeModel;

// Any part of what all() gives is sound.
struct Trust {
  static Trust all(const NativeModel& model);
  static Trust none(const NativeModel& model);

  // What is left of it in that model. Nothing, if it was made for other threads or arrays.
  Trust within(const NativeModel& model) const;

  std::vector<std::vector<uint8_t>> loads;  // By reader and array.
  std::vector<uint8_t> early;               // By array: a write to it may be taken before its time.
  // By array: each word that is written early gets a mark. Otherwise all its words count as marked, so that a
  // state need not remember which were. That takes a lone reader.
  std::vector<uint8_t> by_word;
};

struct Scouted {
  Trust trust;                 // It has no readers if marks would not pay.
  uint32_t most_marks = 0;     // That a state should have room for.
  std::vector<uint32_t> held;  // By end: the most entries that the runs had in its queues.
  bool is_void = false;        // They outgrew the width of a queue, and so may have missed much.
};

}  // namespace ringcheck::compiler
