#include "search/epoch/epoch_work.h"

#include <algorithm>
#include <new>

#include "base/error.h"

namespace ringcheck::search {
namespace {

EpochView view_of(const MemberSetup& setup, std::shared_ptr<Links> links, EpochPlan new_plan) {
  EpochView epoch{setup, std::move(links), std::move(new_plan)};
  const EpochPlan& plan = epoch.plan;
  epoch.self = std::ranges::find(plan.participants, setup.config.self) - plan.participants.begin();
  for (uint32_t partition = 0; partition < plan.owners.size(); ++partition) {
    if (plan.owners[partition] == epoch.self) {
      epoch.owned.push_back(partition);
    }
  }
  return epoch;
}

}  // namespace

EpochWork::EpochWork(const MemberSetup& setup, std::shared_ptr<Links> links, EpochPlan plan,
                     Knowledge& knowledge, Log* log, std::unique_ptr<Share>& share, Statistics& statistics)
    : epoch_(view_of(setup, std::move(links), std::move(plan))),
      knowledge_(knowledge),
      share_(share),
      statistics_(statistics) {
  if (log != nullptr && (epoch_.plan.wipe_logs || log->layout() != epoch_.plan.layout)) {
    log->reset(epoch_.plan.layout);
  }
  statistics.progress.level = epoch_.plan.level;
  loader_.emplace(epoch_, end_, knowledge.ledger, log, share);
  if (epoch_.searches()) {
    exchange_.emplace(*epoch_.links, std::span(epoch_.plan.participants).first(epoch_.plan.members),
                      epoch_.self, setup.model->state_words());
  }
}

void EpochWork::ask_pause() {
  if (exchange_) {
    exchange_->ask_pause();
  }
}

Activity EpochWork::activity() const {
  return !established() ? Activity::kMoving
         : !active()    ? Activity::kForming
         : tracer_      ? Activity::kTracing
                        : explorer_->idleness();
}

bool EpochWork::work() {
  try {
    const Refusable refusable(Refusable::kLargeBytes);
    return advance();
  } catch (const ScratchError& error) {
    end_.check(false, error.what(), TroubleKind::kDamagedOverflow);
  } catch (const FailedCheck& error) {
    end_.check(false, error.what(), TroubleKind::kFailedOwnCheck);
  } catch (const InputError& error) {
    end_.check(false, error.what(), TroubleKind::kBadVariant);
  } catch (const std::bad_alloc&) {
    end_.check(false, "out of memory", TroubleKind::kOutOfMemory);
  }
  return true;
}

bool EpochWork::advance() {
  end_.check(!active() || !epoch_.links->deserted(), "a peer has left the epoch", TroubleKind::kDeserted);
  if (end_.trouble) {
    return false;
  }
  if (const bool* yields = epoch_.setup.environment.yields_memory; yields != nullptr && *yields) {
    return share_ && share_->shard.make_room();
  }
  // The last epoch may have paused at a waypoint.
  if (loader_ && !share_->waypoints.recorded()) {
    share_->waypoints.record_some();
    return true;
  }
  if (loader_) {
    if (!loader_->done()) {
      return loader_->work();
    }
    loader_.reset();
    if (!epoch_.searches()) {
      share_.reset();
    } else {
      explorer_.emplace(epoch_, end_, *exchange_, knowledge_, *share_, statistics_);
    }
    return true;
  }
  if (explorer_ && knowledge_.settled()) {
    tracer_.reset();
    explorer_.reset();
    share_.reset();
  }
  if (!active()) {
    return false;
  }
  if (!explorer_->arrived()) {
    return explorer_->work();
  }
  if (!tracer_) {
    tracer_.emplace(epoch_, end_, *exchange_, knowledge_.ledger, *share_, *knowledge_.ending->trail,
                    statistics_.progress);
  }
  const bool copied = explorer_->move_copies();
  return tracer_->work() || copied;
}

}  // namespace ringcheck::search
