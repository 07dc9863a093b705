// One participant's work in one epoch: loading, then searching, then tracing.
#pragma once

#include <memory>
#include <optional>

#include "search/context.h"
#include "search/explorer.h"
#include "search/loader.h"
#include "search/tracer.h"

namespace ringcheck::search {

class Run {
 public:
  // `plan` must be sound and list this member, and the knowledge must have the rows that it names.
  Run(Context& context, std::shared_ptr<Links> links, Plan plan);

  // Returns true if it did anything.
  bool work();

  // Makes the whole group pause at the end of a round soon.
  void ask_pause();

  const Setting& setting() const { return setting_; }
  // Every member has entered the epoch, and has all of its partitions.
  bool established() const { return rounds() > 0; }
  uint64_t rounds() const { return exchange_ ? exchange_->closed_rounds() : 0; }
  // The epoch's first checkpoint is done, if it needs one, so those that have left are not needed.
  bool secured() const { return established() && (setting_.secured || tracer_); }
  bool suspended() const { return setting_.plan.suspending && setting_.paused && secured(); }
  // Others wait for this member to finish a round.
  bool active() const {
    return setting_.searches() && !setting_.paused && !setting_.context.knowledge.settled();
  }

 private:
  bool advance();
  Setting setting_;
  std::optional<Loader> loader_;
  std::optional<Exchange> exchange_;
  std::optional<Explorer> explorer_;
  std::optional<Tracer> tracer_;
};

}  // namespace ringcheck::search
