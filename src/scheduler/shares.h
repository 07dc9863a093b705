// Decides which large jobs run, and on how many workers. It only counts: resizing.h moves the workers.
//
// Jobs stand in the order in which they were admitted, and a job is admitted only while those before it have
// workers to grow into. So few are begun, and those are finished. A small group wastes the least, so a job
// gets more workers than its memory calls for only from what is then left.
//
// A proof by cells gains members for little and loses them dearly, so what it is given it keeps. Its size is
// often forecast 30 times off, but the cost of its states is known at once. So the cheapest go first: they
// fill their workers' memory within two minutes, and should be over by then. Dear ones grow as those end.
//
// But a job may have no end. So one that has had a long turn while another has long waited loses its place.
// Each of its turns is as long as all before it, so it is set aside only a few times.
#pragma once

#include <vector>

#include "scheduler/state.h"

namespace ringcheck::fleet {

// A job is short until it has had this much service, or has been here three times as long.
inline constexpr int64_t kShortMs = 80'000;

struct Allotment {
  JobEntry* job = nullptr;
  uint32_t need = 0;     // 0 if the job must wait. Other jobs give up workers at once to meet it.
  uint32_t most = 0;     // As many as it can use.
  uint32_t target = 0;   // With its part of the rest.
  bool borrows = false;  // While it waits, it may run as a guest.
};

// `large` is by ascending id, and the result is in the order of the line. Says what each job would wait for.
std::vector<Allotment> share_out(State& state, const std::vector<JobEntry*>& large);

}  // namespace ringcheck::fleet
