// The sentences that open a trace.
//
// It watches a run for the hazards of one-sided protocols: a request that ran twice, a write that landed
// late, a flag seen before its data, and so on. Each sentence states only what happened in the run. Of each
// hazard it keeps the instance nearest the violation.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "reference/trace/carriers.h"
#include "reference/trace/history.h"
#include "reference/trace/step_words.h"

namespace ringcheck {

// It states the violation.
std::string closing_sentence(const Program& program, const Violation& violation);

// Not thread-safe.
class Summary {
 public:
  Summary(const Fabric& fabric, const History& history);

  // Call for each step, once the history has followed it.
  void watch(const State& before, const Event& event, uint32_t index, const Effects& effects);

  // Call once the history has concluded, in the state `last`. Unless the last step failed, the violation is
  // that state's, even if it is a `range` violation: a property can fail to evaluate.
  std::vector<std::string> sentences(const Violation& violation, const State& last, bool step_failed);

 private:
  // When there are too many sentences, the first of these are kept.
  enum class Hazard : uint8_t {
    kStale,
    kDenied,
    kRepeated,
    kDropped,
    kOutOfOrder,
    kTimerFired,
    kRanTwice,
    kLandedOnNewer,
    kLostWithAdapter,
    kOverwrote,
    kSourceChanged,
    kAtomicRaced,
    kInDeviceQueue,
    kLateLoad,
    kStaleLoad,
    kStorePassed,
    kPassedPost,
    kPassedAtomic,
    kAtomicPassed,
    kPassedRevocation,
    kPassedNotice,
    kLandedEarly,
    kSucceededLate,
    kOvertook,
    kFenceLifted,
    kReadTooSoon,
    kFailure,
    kSampledLate,
    kOverrun,
    kLastLoad,
  };
  struct Sentence {
    uint32_t event = 0;
    std::string text;
    uint32_t result_of = kNone;  // If set, it is worth telling only if that request's result was used.
  };
  struct Word {
    uint32_t written = kNone;  // The event that last wrote it.
    uint32_t by = kNone;       // The request that did so, if one did.
    uint32_t request = kNone;  // Likewise, unless the word is its result.
    std::string writer;
    std::string copied;     // Where that request took the value from: "rx.slot, which #3 wrote".
    uint32_t loads = 0;     // Since then.
    std::string overran;    // What that write replaced, if that was unread, or newer than its post.
    bool late = false;      // It was the latter.
    bool acted_on = false;  // A load since then has done more than find a guard false.
    // The posted requests that have yet to write it, with their values where these are known.
    std::map<uint32_t, std::optional<int64_t>> awaited;
  };
  struct Facts {
    uint32_t ran = kNone;                    // The event in which its first packet was accepted.
    std::string effect;                      // ", taking rx.tail from 1 to 2".
    std::vector<int64_t> source;             // Of a write_from, when it was posted.
    bool landed = false;                     // A word of its result has.
    std::map<uint32_t, std::string> copied;  // For Word::copied, by the address that it goes to.
    bool notifies = false;                   // It was accepted with a notice.
    bool took_old_acknowledgement = false;
  };
  struct Reader {
    uint32_t newest_seen = 0;     // The greatest number of a request whose effect the thread has seen.
    std::string how;              // "saw rx.flag = 1".
    uint32_t flagged_by = kNone;  // The request whose word a guard last loaded.
    std::string flag;             // "rx.tail = 1".
    uint32_t line = 0;            // Of the last load.
    std::set<uint32_t> used;      // The requests whose words it loaded there.
    Sentence last_load;
    Sentence overrun;
    std::map<uint32_t, std::pair<uint32_t, Sentence>> past_post;  // By word: a post that its load passed.
  };
  struct Holding {
    uint32_t holder = 0;
    bool disturbed = false;  // Something else has since written to the lock's host.
  };

  void watch_errors(const State& before, const Event& event, uint32_t index);
  void watch_crash(const State& before, const Event& event, uint32_t index);
  void watch_answer(const State& before, EndId end, uint32_t index);
  void watch_denial(const State& before, const Event& event, uint32_t index);
  void watch_run(const State& before, const Packet& packet, uint32_t number, uint32_t index);
  void watch_stale(const State& before, const Event& event, uint32_t index);
  void watch_stray(const State& before, const Event& event, uint32_t index);
  void watch_srd(const State& before, const Event& event, uint32_t index);
  void watch_ud(const State& before, const Event& event, uint32_t index);
  void watch_landing(const State& before, const Event& event, uint32_t index);
  void watch_passing(const Event& event, uint32_t index);
  void watch_thread(const State& before, const Event& event, uint32_t index, int64_t result);
  void watch_post(const State& before, const Event& event);
  void watch_load(uint32_t address, const Event& event, uint32_t index, int64_t value);
  void watch_early_read(const State& before, uint32_t reading, uint32_t address, uint32_t index,
                        const std::string& read);
  void watch_device_queues(const State& before, uint32_t through, uint32_t address, uint32_t index,
                           const std::string& read);
  void watch_sample(const State& before, const Event& event, uint32_t index);
  void watch_fetch(const State& before, const Event& event, uint32_t index);
  void watch_write(const Event& event, uint32_t index, const Event::Write& write);
  void note_copy(const State& before, EndId through, uint32_t number, uint32_t from, uint32_t to);
  void watch_arrival(const Event& event, uint32_t index, const Event::Write& write);
  void keep_causes_of_hang();
  void keep_what_was_used(ViolationKind kind, bool step_failed, const std::set<uint32_t>& guarded);
  void explain_failures();
  uint32_t lead_of_long_run();
  void remember(const Event& event, uint32_t index);
  std::string intrusion(ViolationKind kind, const State& last) const;
  std::vector<std::string> hazards(uint32_t lead = kNone) const;
  std::string two_sends() const;
  std::string origin_of(uint32_t address) const;
  std::string named(uint32_t number) const;
  std::string why_failed(uint32_t number) const;
  std::string why_overtaken(uint32_t earlier, uint32_t later) const;

  const Fabric& fabric_;
  const History& history_;
  std::vector<Word> words_;
  std::vector<Facts> facts_;  // By request number.
  std::vector<Reader> readers_;
  std::map<uint32_t, Event> failing_;     // By index, the events in which requests failed.
  std::map<uint32_t, Holding> holdings_;  // By the address of a lock, since it was last taken.
  std::map<EndId, Step> failed_by_;  // The step that last put each end in error, unless that was a time-out.
  Step last_step_;
  uint32_t last_event_ = 0;
  Carriers carriers_;
  std::map<Hazard, Sentence> found_;
  std::optional<std::map<Hazard, Sentence>> before_continuation_;
  std::set<std::pair<EndId, uint32_t>> resets_;  // Each with the index of its event.
  std::vector<std::string> why_in_error_;  // For each end, if it was not a time-out: "rx adapter 0 died".
  std::map<uint32_t, std::string> why_timed_out_;  // By event, where there is more to it than a loss.
  std::vector<std::string> revoked_;               // For each region, what last changed its key.
  std::vector<std::pair<std::string, Sentence>> lasting_faults_;  // Each with the words that would name it.
  uint32_t landed_on_newer_ = kNone;                              // The request that this hazard tells of.
  uint32_t told_ = kNone;                                         // Likewise, for a stale or denied one.
};

}  // namespace ringcheck
