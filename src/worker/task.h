// One job on one worker: it compiles the variant, hosts the member, and turns its outcome into a result. The
// slow parts are offloaded, and stopped when the task ends. Not thread-safe.
#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <unordered_map>

#include "base/work_time.h"
#include "hunt/hunt.h"
#include "search/common/time_account.h"
#include "search/search_member.h"
#include "worker/worker.h"

namespace ringcheck::fleet {

class Task final : public MemberNetwork {
 public:
  // One of `finish` and `fail` is called at most once, from a later turn of the worker. `tell` gets each
  // new sighted() and searched().
  Task(const Start& start, const WorkerConfig& config, WorkerHost& host, std::function<void(Finished)> finish,
       std::function<void(const Failed&)> fail, std::function<void(FromWorker)> tell);
  ~Task() override;

  // `earlier` is the model of the job's last search here, if any. Its code is used again if it is the same.
  void start(std::shared_ptr<const Model> earlier);
  const std::shared_ptr<const Model>& model() const { return compiled_.model; }
  void assign(const Assign& assign);
  // The member gets only what comes from the worker that the scheduler named for its sender.
  void receive(const std::string& sender_key, const Envelope& envelope, Message message);
  void link_reset(WorkerId peer);
  // As SearchMember::work.
  bool work();

  // Looks at the member's status, and acts on it. report() tells what was last seen.
  void review();
  TaskReport report() const;
  // Whether a child process is compiling or replaying for it.
  bool has_child() const {
    return member_ == nullptr || optimising_ != optimised_ || describing_ || (sampling_ && !sources_);
  }
  const std::optional<Searched>& searched() const { return searched_; }
  bool is_unsound() const { return failure_ && failure_->cause == Failed::kUnsound; }
  const std::optional<Sighted>& sighted() const { return sighted_; }
  bool searching() const { return member_ != nullptr; }
  bool takes_memory() const {
    return searching() && !outcome_ && status_.phase != MemberPhase::kNeedsRoom &&
           status_.phase != MemberPhase::kSuspended;
  }
  bool is_forming() const { return status_.phase == MemberPhase::kForming; }
  uint64_t memory_bytes() const { return status_.memory_bytes; }

  // Its place in the queue for the core, as in stride scheduling: work() moves it back by the time that it
  // took, over the task's weight. So a job with slow steps gains nothing by them.
  uint64_t turn = 0;
  bool yields_memory = false;  // As in MemberEnvironment.

 private:
  // It arrived while this compiled, or before the assignment that names its sender.
  struct Early {
    std::string sender_key;
    MemberId from = 0;
    Message message;
  };

  bool is_named(const std::string& key, MemberId member) const;
  void take_early();
  bool trial() const { return group_ == nullptr || group_->trial; }
  bool outgrown() const;
  void send(MemberId to, Message message) override;
  // `then` is not called once the task has ended.
  void offload(std::function<void()> work, std::function<void()> then);
  // Offloads work that may give a model or a result. This is the one place where an error becomes either a
  // result or a failure.
  using Product = std::variant<std::monostate, Compiled, JobResult, Failed>;
  void attempt(std::function<Product()> work);
  void fail(Failed failed);
  void begin(Compiled compiled);
  bool hunt();
  void tell_unreplayed(std::optional<FoundViolation> found);
  void show(FoundViolation found);
  SearchLimits limits() const {
    return compiled_.limits.value_or(limits_of(job_->max_states, job_->max_depth));
  }
  void describe(SearchOutcome outcome);
  void sample_sources();
  ActivityTimes time_spent() const { return ActivityTimes(member_time_) += own_time_.spent(); }
  int64_t elapsed_ms() const;
  double elapsed_s() const { return static_cast<double>(elapsed_ms()) / 1000; }

  const std::shared_ptr<const JobSpec> job_;
  const std::string identity_;
  const MemberId self_;
  const bool recruit_;
  const WorkerConfig& config_;
  WorkerHost& host_;
  std::function<void(Finished)> finish_;
  std::function<void(const Failed&)> fail_;
  std::function<void(FromWorker)> tell_;
  const std::optional<SearchOutcome> found_;  // As in Start.
  std::vector<uint8_t> walk_;                 // As in Start.
  std::optional<Failed> failure_;
  std::stop_source stop_;

  std::shared_ptr<const Group> group_;
  std::unordered_map<MemberId, Peer> peers_;
  uint64_t assigned_us_ = 0;
  bool guest_ = true;
  const uint64_t started_us_;
  uint64_t worked_us_ = 0;
  uint64_t reviewed_us_ = 0;
  uint64_t idle_us_ = 0;  // Since a review last found that the member had worked.
  bool worked_ = false;
  const std::shared_ptr<WorkTime> spent_ = std::make_shared<WorkTime>();  // Offloaded work may outlast it.
  search::TimeAccount own_time_;                                          // Before and after the search.
  ActivityTimes member_time_;
  std::deque<Early> early_;
  bool has_refused_ = false;

  Compiled compiled_;
  std::unique_ptr<MemberDisk> disk_;
  std::unique_ptr<SearchMember> member_;
  MemberStatus status_;
  std::optional<SearchOutcome> outcome_;  // The search's, while it waits for the hunt.
  std::optional<Hunt> hunt_;
  std::optional<Sighted> sighted_;
  std::optional<Searched> searched_;
  uint32_t attempts_ = 0;  // That are under way.
  bool showing_ = false;
  bool optimising_ = false;
  bool optimised_ = false;
  bool describing_ = false;
  bool sampling_ = false;
  std::optional<std::string> sources_;
  bool broken_ = false;  // The model threw, so the member is fit only to be destroyed.
};

}  // namespace ringcheck::fleet
