// A fabric with no queues and no order. It only collects what may ever be seen after some state: the values
// of each word, and the completions and notices of each end. Whatever has been possible stays so, any number
// of times, so it covers queues of any length. Not thread-safe.
#pragma once

#include <set>
#include <utility>
#include <vector>

#include "reference/fabric/state.h"

namespace ringcheck {

class LooseFabric {
 public:
  using Values = std::set<int64_t>;

  // `start` is quiet, and has no faults left. Both must outlive this.
  LooseFabric(const Program& program, const State& start);

  const Values& values_at(uint32_t address) const { return words_[address]; }
  const Values& notices_at(EndId end) const { return ends_[end].notices; }
  const std::set<std::pair<Status, int64_t>>& completions_at(EndId end) const {
    return ends_[end].completions;
  }
  bool can_give(Code test, EndId end, bool answer) const;
  bool can_post(EndId end) const;

  // Each acts on what is possible so far. So all must be repeated until facts() stays the same.
  void resume_waiting_requests();
  void write(uint32_t address, int64_t value);
  void post(EndId end, const Request& request);
  void post_receive(uint32_t pool) { add(filled_pools_, pool); }
  void poll(EndId end) { add(polled_ends_, end); }
  void receive(EndId end) { add(receiving_ends_, end); }
  void fail(EndId end) { add(failing_pairs_, end / 2); }
  void reset(EndId end);
  void revoke(uint32_t region) { add(revoked_regions_, region); }

  uint64_t facts() const { return facts_; }
  uint64_t work() const { return work_; }

 private:
  struct End {
    Values notices;
    std::set<std::pair<Status, int64_t>> completions;  // With their ids.
  };

  template <typename Fact>
  void add(std::set<Fact>& known, const Fact& fact) {
    facts_ += known.insert(fact).second ? 1 : 0;
    ++work_;
  }
  bool stays_in_error(EndId end) const;
  bool lacks_receives(EndId end) const;
  bool is_blocked(EndId end) const;
  void copy(uint32_t from, uint32_t to);
  void serve(EndId end, const Request& request);

  const Program& program_;
  const State& start_;
  std::vector<const Type*> types_;  // By address.
  std::vector<Values> words_;
  std::vector<End> ends_;
  std::set<EndId> polled_ends_;
  std::set<EndId> receiving_ends_;
  std::set<uint32_t> filled_pools_;
  std::set<uint32_t> failing_pairs_;
  std::set<uint32_t> reset_pairs_;
  std::set<uint32_t> revoked_regions_;
  uint64_t facts_ = 0;
  uint64_t work_ = 0;
};

}  // namespace ringcheck
