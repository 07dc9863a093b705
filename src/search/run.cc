#include "search/run.h"

#include <algorithm>
#include <new>

#include "base/error.h"

namespace ringcheck::search {

Run::Run(Context& context, std::shared_ptr<Links> links, Plan new_plan)
    : setting_{context, std::move(links), std::move(new_plan)} {
  const Plan& plan = setting_.plan;
  setting_.self = std::ranges::find(plan.participants, context.config.self) - plan.participants.begin();
  for (uint32_t partition = 0; partition < plan.owners.size(); ++partition) {
    if (plan.owners[partition] == setting_.self) {
      setting_.owned.push_back(partition);
    }
  }
  if (Log* log = setting_.log(); log != nullptr && (plan.wipe_logs || log->layout() != plan.layout)) {
    log->reset(plan.layout);
  }
  context.vitals.level = plan.level;
  loader_.emplace(setting_);
  if (setting_.searches()) {
    exchange_.emplace(*setting_.links, std::span(plan.participants).first(plan.members), setting_.self,
                      context.config.tuning.direct_members, context.model->state_words());
  }
}

void Run::ask_pause() {
  if (exchange_) {
    exchange_->ask_pause();
  }
}

bool Run::work() {
  try {
    const Refusable refusable(Refusable::kLargeBytes);
    return advance();
  } catch (const ScratchError& error) {
    setting_.check(false, error.what());
  } catch (const InputError& error) {
    setting_.check(false, error.what(), TroubleKind::kBadVariant);
  } catch (const std::bad_alloc&) {
    setting_.check(false, "out of memory", TroubleKind::kOutOfMemory);
  }
  return true;
}

bool Run::advance() {
  Context& context = setting_.context;
  setting_.check(!active() || !setting_.links->deserted(), "a peer has left the epoch",
                 TroubleKind::kDeserted);
  if (setting_.trouble) {
    return false;
  }
  if (loader_) {
    if (!loader_->done()) {
      return loader_->work();
    }
    loader_.reset();
    if (!setting_.searches()) {
      context.share.reset();
    } else {
      explorer_.emplace(setting_, *exchange_);
    }
    return true;
  }
  if (explorer_ && context.knowledge.settled()) {
    tracer_.reset();
    explorer_.reset();
    context.share.reset();
  }
  if (!active()) {
    return false;
  }
  if (!explorer_->arrived()) {
    return explorer_->work();
  }
  if (!tracer_) {
    tracer_.emplace(setting_, *exchange_);
  }
  const bool copied = explorer_->move_copies();
  return tracer_->work() || copied;
}

}  // namespace ringcheck::search
