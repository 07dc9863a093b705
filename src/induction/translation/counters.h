// The parts of a translation that the rules build on.
#pragma once

#include "induction/translation/receives.h"
#include "induction/translation/replies.h"

namespace ringcheck::induction {

struct Counters {
  // Adds the variables and views of all but the threads' own.
  Counters(const Values& values, const Survey& survey, const Results& results,
           const std::vector<Tracking>& trackings, System& system);

  const Program& program;
  const Values& values;
  const Survey& survey;
  const Results& results;
  Sites sites;
  Logs logs;
  Errors errors;
  Regions regions;
  Receives receives;
  Memory memory;
  Replies replies;

  std::vector<Term> delivered;  // By stream.
  // By thread, between the two steps of its `settle`: whether the end was in error at the first, and
  // otherwise how many requests its peer knew to be acknowledged.
  struct Settling {
    Term seals;
    Term acknowledged;
  };
  std::map<uint32_t, Settling> settling;
};

}  // namespace ringcheck::induction
