#include "coordinator/leader/scheduler_writes.h"

#include <fmt/format.h>

namespace ringcheck::coordinator {
namespace {

constexpr size_t kResultsAtOnce = kMaxTransactionKeys;  // Each deletes a note.

}  // namespace

SchedulerWrites::SchedulerWrites(JobStore& store, uint32_t token, Post post)
    : store_(store),
      token_(token),
      post_(std::move(post)),
      writer_([this](const std::stop_token& stop) { run(stop); }) {}

SchedulerWrites::~SchedulerWrites() {
  writer_.request_stop();
  writer_.join();
  for (const std::string& trouble : failing_) store_.troubles().clear(trouble);
}

void SchedulerWrites::save_result(JobId job, const JobResult& result, Done done) {
  const std::lock_guard lock(mutex_);
  results_.push_back({{job, result}, std::move(done)});
  queued_.notify_one();
}

void SchedulerWrites::save_early_trace(JobId job, const JobResult& result, Done done) {
  enqueue({"early traces", [=, this] { store_.save_early_trace(job, result, token_); }, std::move(done)});
}

void SchedulerWrites::save_note(JobId job, const std::string& note, Done done) {
  enqueue({"the scheduler's notes", [=, this] { store_.save_note(job, note, token_); }, std::move(done)});
}

void SchedulerWrites::save_roster(const std::string& roster, Done done) {
  enqueue({"the list of workers", [=, this] { store_.save_roster(roster, token_); }, std::move(done)});
}

void SchedulerWrites::enqueue(QueuedHint hint) {
  const std::lock_guard lock(mutex_);
  hints_.push_back(std::move(hint));
  queued_.notify_one();
}

void SchedulerWrites::run(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (queued_.wait(lock, stop, [&] { return !results_.empty() || !hints_.empty(); }) &&
         !stop.stop_requested()) {
    Results results;
    std::vector<Done> dones;
    for (; !results_.empty() && results.size() < kResultsAtOnce; results_.pop_front()) {
      results.push_back(std::move(results_.front().result));
      dones.push_back(std::move(results_.front().done));
    }
    std::optional<QueuedHint> hint;
    if (!hints_.empty()) {
      hint = std::move(hints_.front());
      hints_.pop_front();
    }
    lock.unlock();
    if (!results.empty()) save_results(std::move(results), std::move(dones));
    if (hint) carry_out(hint->what, hint->write, std::move(hint->done));
    lock.lock();
  }
}

// Unless the store itself is at fault, each is then tried alone.
void SchedulerWrites::save_results(Results results, std::vector<Done> dones) {
  std::exception_ptr failure;
  bool alone = false;
  try {
    store_.save_results(results, token_);
  } catch (const Refusal& refusal) {
    failure = std::current_exception();
    alone = (refusal.kind != kUnavailable && refusal.kind != kFateUnknown) ||
            dynamic_cast<const Upgrading*>(&refusal) != nullptr;
  } catch (const std::exception&) {
    failure = std::current_exception();
    alone = true;
  }
  alone = alone && results.size() > 1;
  for (size_t i = 0; i < results.size(); ++i) {
    carry_out(
        fmt::format("the result of job {}", results[i].first),
        [&] {
          if (alone) return store_.save_results({std::move(results[i])}, token_);
          if (failure) std::rethrow_exception(failure);
        },
        std::move(dones[i]));
  }
}

void SchedulerWrites::carry_out(const std::string& what, const std::function<void()>& write, Done done) {
  const std::string trouble = what + " cannot be saved";
  WriteFate fate = WriteFate::kSaved;
  try {
    write();
    if (failing_.erase(trouble) > 0) store_.troubles().clear(trouble);
  } catch (const Deposed&) {
    fate = WriteFate::kDeposed;
    deposed_ = true;
  } catch (const std::exception& error) {
    store_.troubles().note(*failing_.insert(trouble).first, error.what());
    fate = WriteFate::kUnknown;
  }
  post_([fate, done = std::move(done)] { done(fate); });
}

}  // namespace ringcheck::coordinator
