// Words that nothing will read before they are written again.
#include <algorithm>

#include "reference/merged/forget.h"
#include "reference/merged/step_builder.h"

namespace ringcheck::merged {
namespace {

using Addresses = std::set<uint32_t>;

void add_unfetched(const Request& request, Addresses& live) {
  for (uint32_t word = 0; has_source(request.verb) && word < request.data.size(); ++word) {
    if (request.data[word].stage == Datum::kAwaited) {
      live.insert(request.local + word);
    }
  }
}

// Whether the end's last request has written its result to the word, and may yet give `OK`.
bool has_landed(const EndState& end, uint32_t address) {
  const auto will_write = [&](const Request& request) {
    const uint32_t word = address - request.local;
    return has_result(request.verb) && word < request.data.size() &&
           request.data[word].stage != Datum::kPassed;
  };
  return std::ranges::count(end.completions, Status::kOk, &Completion::status) != 0 ||
         ((!end.error || end.served == end.requests.size()) && !end.requests.empty() && end.buffered == 0 &&
          std::ranges::none_of(end.requests, will_write));
}

// What is in a store buffer comes before all that its thread has yet to do.
Addresses read_by(const Prospect& prospect, const State& state, const ThreadState& thread) {
  Addresses live = prospect.words;
  for (const auto& [end, address] : prospect.awaited) {
    if (has_landed(state.ends[end], address)) {
      live.insert(address);
    }
  }
  for (size_t stores = thread.stores.size(); stores > 0; --stores) {
    for (const BufferedPost& post : thread.posts) {
      if (post.ahead == stores) {
        add_unfetched(post.request, live);
      }
    }
    live.erase(thread.stores[stores - 1].address);
  }
  return live;
}

}  // namespace

void forget_words(const Plan& plan, const Fabric& fabric, State& state) {
  if (std::ranges::count(plan.dead().arrays, true) == 0) {
    return;
  }
  Addresses live;
  for (uint32_t thread = 0; thread < state.threads.size(); ++thread) {
    live.merge(read_by(prospect_of(plan, fabric, state, thread), state, state.threads[thread]));
  }
  for (EndId end = 0; end < state.ends.size(); ++end) {
    for (const Request& request : state.ends[end].requests) {
      if (!packets_are_dead(plan, state, end)) {
        add_unfetched(request, live);
      }
    }
  }
  for (uint32_t address = 0; address < state.memory.size(); ++address) {
    if (const uint32_t array = fabric.array_of(address);
        plan.dead().arrays[array] && !live.contains(address)) {
      state.memory[address] = plan.program.arrays[array].type.low;
    }
  }
}

}  // namespace ringcheck::merged
