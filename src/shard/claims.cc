#include "shard/claims.h"

#include <algorithm>
#include <bit>

namespace ringcheck::shard {
namespace {

constexpr size_t kRememberedPerState = 8;

}  // namespace

void Claims::start_level(size_t states) {
  const size_t size = std::bit_floor(std::min(kRememberedPerState * states, most_open_ / 2));
  if (size > made_.size()) made_.assign(size, {});
}

Claims::Run& Claims::end_run() {
  Run& run = runs_.emplace_back(making_);
  run.states.reserve(writer_.bytes().size() + encoding_room_bytes(state_words_));
  run.states.append(writer_.bytes()).append(encoding_room_bytes(state_words_), 0);
  open_ += run.claims.size();
  making_.claims.clear();
  writer_.reset();
  return run;
}

}  // namespace ringcheck::shard
