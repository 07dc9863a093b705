// A successor need not travel to its owner. Its maker can keep it, and send a *claim*: the fingerprint alone.
// The owner answers with one bit, which grants the state to the first that claims it, and that member expands
// it. So relatives stay together, and most repeats meet on one member and are never sent.
#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <span>
#include <string>
#include <vector>

#include "shard/encoding/claim_list.h"
#include "shard/encoding/record_stream.h"
#include "shard/outbox.h"
#include "shard/store/level_states.h"

namespace ringcheck::shard {

// The claims that a shard has made, with their states. Those leave in the order of their making, whichever
// owner answers first, since a frontier in that order has its repeats close together. One thread at a time.
class Claims {
 public:
  // Some successors that were made together.
  struct Run {
    std::vector<Claim> claims;
    std::string states;  // Encoded, with the padding that a codec needs.
    Answer answer;
  };

  Claims(size_t state_words, size_t most_open)
      : state_words_(state_words), most_open_(most_open), writer_(state_words) {}

  // Makes room to remember the successors of a level of about so many states.
  void start_level(size_t states);
  void forget() { made_ = std::vector<Made>(1); }

  [[gnu::always_inline]] void prefetch(Fingerprint fingerprint) const {
    __builtin_prefetch(&made_[fingerprint.low & (made_.size() - 1)]);
  }

  // True if this was lately asked about the same state, in any level. Otherwise the caller must claim the
  // state or send it, so that somebody will have it.
  bool repeats(Fingerprint fingerprint) {
    Made& made = made_[fingerprint.low & (made_.size() - 1)];
    if (made.used && made.high == fingerprint.high && made.low == fingerprint.low) return true;
    made = {fingerprint.high, fingerprint.low, true};
    return false;
  }

  void add(const Claim& claim, const uint64_t* record) {
    making_.claims.push_back(claim);
    writer_.add(record);
  }

  // The claims since the last call. The caller sees to their answer at once, and the run lasts until it is
  // whole.
  Run& end_run();

  // Passes on the record and the claim of each granted state whose turn has come.
  template <typename Take>
  void pass_granted(const Take& take) {
    const Codec& codec = usable_codecs().front();
    for (; !runs_.empty() && runs_.front().answer.awaited == 0; runs_.pop_front()) {
      const Run& run = runs_.front();
      std::vector<uint64_t> previous(padded_words(state_words_));
      std::vector<uint64_t> record(state_words_);
      const char* in = run.states.data();
      for (size_t index = 0; index < run.claims.size(); ++index) {
        in = codec.decode(in, previous.data(), state_words_, record.data());
        check_own_work(
            in != nullptr && in + encoding_room_bytes(state_words_) <= std::to_address(run.states.end()),
            kChangedState);
        if (Answer::grants(run.answer.bits, index)) take(record.data(), run.claims[index]);
      }
      open_ -= run.claims.size();
    }
  }

  bool empty() const { return runs_.empty(); }
  bool full() const { return open_ > most_open_; }

 private:
  struct Made {
    uint64_t high = 0;
    uint32_t low = 0;
    bool used = false;
  };

  size_t state_words_;
  size_t most_open_;
  std::vector<Made> made_{1};  // A direct-mapped cache.
  Run making_;
  RecordWriter writer_;  // Its states.
  std::deque<Run> runs_;
  size_t open_ = 0;  // The claims of those.
};

}  // namespace ringcheck::shard
