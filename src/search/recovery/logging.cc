#include "search/recovery/logging.h"

#include <utility>

namespace ringcheck::search {

Logging::Logging(const EpochView& epoch, const Exchange& exchange, const Knowledge& knowledge, Share& share,
                 LoggingAccount& account, std::string& note)
    : epoch_(epoch),
      exchange_(exchange),
      ledger_(knowledge.ledger),
      share_(share),
      account_(account),
      schedule_(epoch, knowledge.ledger, account, note),
      checkpoints_(epoch, knowledge, share, note) {}

bool Logging::work(bool idle, bool last) {
  const uint64_t start_us = epoch_.setup.now_us();
  checkpoints_.yield_to_search();
  const bool holds_up = !idle || checkpoints_.writing() || exchange_.complete();
  bool worked = true;
  uint64_t times = 1;
  if (!share_.recorder.recorded() && !last && idle) {
    times = share_.recorder.waypoints.recorded() ? 1 : 0;  // Traces need those anyway.
    share_.recorder.record_some();
  } else if (checkpoints_.writing()) {
    checkpoints_.write_some();
  } else if (epoch_.log != nullptr && epoch_.log->crowded() && checkpoints_.compact_some()) {
    times = 0;  // To stop logging would only take more room.
  } else {
    // Until the first round has closed, the lane of pieces is the loaders'.
    worked = exchange_.closed_rounds() > 0 && (idle || hurry_copies_) && checkpoints_.copy_some();
    times = worked ? 2 : 0;  // The host takes about as long again to move the bytes.
    worked = worked || (idle && checkpoints_.compact_some());
  }
  const uint64_t spent_us = worked ? times * (epoch_.setup.now_us() - start_us) : 0;
  delay_us_ += holds_up ? spent_us : 0;
  overrun_us_ = holds_up ? 0 : spent_us;
  return worked;
}

void Logging::add_to(RoundReport& report) {
  report.orders |= schedule_.orders(checkpoints_.pending());
  report.logging_us = std::exchange(delay_us_, 0);
  checkpoints_.add_to(report, account_.logs_levels);
}

void Logging::recorded_row(const RoundReport& all) {
  delay_us_ += std::exchange(overrun_us_, 0);
  checkpoints_.closed_round(all);
}

// Spare memory makes losses and logs cheaper. A member can go back to the last checkpoint in place only if it
// has retired nothing that was live there. Otherwise it loads that checkpoint whole.
void Logging::opened_level() {
  Shard& shard = share_.shard;
  const bool roomy =
      share_.memory_bytes() < epoch_.setup.config.memory_bytes / 4 * 3 && shard.disk_bytes() == 0;
  const bool prepared = epoch_.plan.logging && account_.logs_levels && roomy;
  shard.retire(ledger_.floor_at(prepared ? checkpoints_.last_level() : share_.level));
  if (prepared) {
    shard.keep_fingerprints();
  }
}

void Logging::closed_round(const RoundReport& all) {
  logged_before_ = account_.logs_levels;
  schedule_.closed_round(all, share_.level);
}

void Logging::follow_orders(const RoundReport& all) {
  if ((all.orders & kCheckpoint) != 0) {
    checkpoints_.begin(!logged_before_);
  }
  hurry_copies_ = (all.orders & kHurryCopies) != 0;
  secured_ = secured_ || !checkpoints_.pending();
}

}  // namespace ringcheck::search
