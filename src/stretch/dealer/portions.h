// Chooses who gets the next stretches, and how long they are. All this is guesswork, on which no answer
// depends.
//
// Values differ in size, and an open stretch shows only what its seeds have reached. So memory is planned by
// the largest recent value, time by their mean, and the work that a member still owes by the least.
#pragma once

#include <cstdint>
#include <deque>
#include <vector>

#include "search/assignment.h"
#include "stretch/dealer/hands.h"
#include "stretch/dealer/sweep.h"

namespace ringcheck::stretch {

struct Portion {
  MemberId owner = 0;
  uint64_t high = 0;
};

class Portions {
 public:
  Portions(const MemberConfig& config, size_t state_words);

  void learn(const Dealt& closed);
  // The stretches that should follow those of the sweep now, in order. None goes past `limit`.
  std::vector<Portion> choose(const Sweep& sweep, const Hands& hands, uint64_t limit);
  // About how many states a scout may expand for a stretch.
  uint64_t scout_states(Values values) const;

  // A member has run out of memory. From now on each has one value at a time. If they have already, and are
  // threads that share their memory, only half as many get one. False if no less can be dealt.
  bool deal_less(const Sweep& sweep, bool share_memory);
  // From now on only members with more room than that get any. False if none stays.
  bool deal_to_larger(const Hands& hands, uint64_t room_bytes);
  bool is_too_small(const Hand& hand) const { return hand.standing.room_bytes < least_room_bytes_; }

  // Whether its values have far more states than any recent one. Any member would be slow on those.
  bool is_outsize(const Dealt& stretch) const;

  // These are as of the last choose().
  double mean_states() const { return sizes_.mean; }  // Of a value.
  double most_states() const { return sizes_.most; }
  double usual_speed() const { return usual_speed_; }  // As Hand::speed().
  double usual_power() const { return usual_power_; }
  uint64_t values_from(uint64_t line) const { return values_ - std::min(line, values_); }

 private:
  struct Sizes {
    double least = 0;
    double mean = 0;
    double most = 0;
  };
  struct Sample {
    double states = 0;
    double values = 0;
  };
  struct Load {
    size_t stretches = 0;
    double owed = 0;  // States that it has yet to find,
    double held = 0;  // and those that it may come to hold.
  };

  Sample sample_of(const Dealt& stretch) const;
  void measure(const Sweep& sweep, const Hands& hands);
  std::vector<MemberId> takers(const Hands& hands) const;
  uint64_t length_for(const Hand& hand, const Load& load, uint64_t left, size_t members) const;

  const MemberConfig& config_;
  uint64_t values_;
  double state_bytes_;
  std::deque<Sample> recent_;
  uint64_t closed_values_ = 0;
  Sizes sizes_;
  double usual_speed_ = 0;
  double usual_power_ = 0;
  uint64_t least_room_bytes_ = 0;
  bool is_frugal_ = false;
  size_t most_open_ = SIZE_MAX;  // In the whole group.
};

}  // namespace ringcheck::stretch
