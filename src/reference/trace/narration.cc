#include "reference/trace/narration.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "reference/fabric/names.h"
#include "reference/trace/cells.h"
#include "reference/trace/history.h"
#include "reference/trace/long_run.h"
#include "reference/trace/step_words.h"
#include "reference/trace/summary.h"

namespace ringcheck {
namespace {

State initial_state_of(const Fabric& fabric) {
  State state;
  fabric.start(state);
  return state;
}

class Narrator {
 public:
  Narrator(const Program& program, bool keeps_events)
      : program_(program),
        keeps_events_(keeps_events),
        fabric_(program, {.repaired_losses = true}),
        state_(initial_state_of(fabric_)),
        history_(fabric_),
        cells_(fabric_, history_, state_),
        summary_(fabric_, history_) {}

  Narration tell(const Trace& trace) {
    std::vector<Step> continuation = trace.continuation.value_or(std::vector<Step>());
    told_.violation = trace.continuation ? trace.violation : replay(program_, trace, &continuation);
    told_.depth = trace.depth();
    if (!trace.packed.empty()) {
      told_.summary = sentences_of_long_run(program_, trace, told_.violation);
      told_.is_too_long = true;
      return std::move(told_);
    }
    tell_steps(trace.opening, 0, false);
    for (uint32_t group = 0; group < trace.depth(); ++group) {
      tell_steps(trace.groups[group], group + 1, false);
    }
    tell_steps(trace.closing, told_.depth, false);
    if (told_.violation.kind == ViolationKind::kStuck || !trace.cycle.empty()) {
      tell_steps(continuation, told_.depth, true);
    } else if (told_.violation.where.line == 0 && events_ > 0) {
      told_.violation.where = last_where_;  // A step of the fabric: blame its post.
    }
    history_.conclude(state_);
    told_.requests = history_.stories();
    told_.summary = summary_.sentences(told_.violation, state_, step_failed_);
    if (keeps_events_) {
      told_.cells = cells_.cells();
      arrange_lanes();
    }
    return std::move(told_);
  }

 private:
  // Until arrange_lanes(), lanes are numbered through all threads, then all adapters, then all memories.
  uint32_t adapter_lane(EndId end) const { return program_.threads.size() + fabric_.adapter_of(end); }
  uint32_t memory_lane(uint32_t host) const {
    return program_.threads.size() + fabric_.adapters().size() + host;
  }

  void tell_steps(const std::vector<Step>& steps, uint32_t depth, bool continuation) {
    for (const Step step : steps) {
      before_ = state_;
      Effects effects;
      const Outcome outcome = fabric_.apply(state_, step, &effects);
      step_failed_ = !outcome.ok();
      const uint32_t index = events_++;
      Event event{.step = step, .depth = depth, .continuation = continuation};
      if (step.kind == StepKind::kThread) {
        event.code = fabric_.instruction(before_, step.actor).code;
        event.minor = outcome.ok() && !outcome.progress &&
                      (event.code == Code::kChoose ||
                       (outcome.retried && fabric_.instruction(before_, step.actor).in_guard));
      }
      for (const BufferedStore& write : effects.writes) {
        event.writes.push_back({write.address, before_.memory[write.address], write.value});
      }
      history_.follow(before_, state_, outcome.ok(), index, event);
      const StepWords words = event.request == kNone ? words_for(fabric_, before_, step, effects)
                                                     : words_for(fabric_, before_, step, effects,
                                                                 fmt::format("#{} ", event.request),
                                                                 history_.story(event.request).notation);
      event.text = words.action + words.detail;
      locate(event);
      last_where_ = event.where;
      summary_.watch(before_, event, index, effects);
      if (keeps_events_) {
        event.updates = cells_.changes(before_, state_);
        told_.events.push_back(std::move(event));
      }
    }
  }

  // Over `srd` and `ud`, a packet or an acknowledgement has no step of its own to depart in.
  bool crosses_at_once(Step step) const {
    if (is_of_datagram(step.kind)) {
      return kSteps[step.kind].actor == StepRow::kPeer;
    }
    return kSteps[step.kind].subject == StepRow::kPiece && step.kind != StepKind::kPieceAtRequester &&
           step.kind != StepKind::kResendWord &&
           before_.ends[step.actor].pieces[step.which].stage != PieceStage::kUnsampled;
  }

  void locate(Event& event) {
    const Step step = event.step;
    if (kSteps[step.kind].actor == StepRow::kAdapter) {
      event.lane = program_.threads.size() + step.actor;
      if (step.kind == StepKind::kDrain) {
        event.where = history_.story(event.request).where;
        event.to_lane = memory_lane(fabric_.adapters()[step.actor].host);
      }
    } else if (is_of_host(step.kind)) {
      event.lane = memory_lane(step.actor);
      for (uint32_t thread = 0; step.kind == StepKind::kCrash && thread < program_.threads.size(); ++thread) {
        if (program_.threads[thread].host == step.actor) buffered_stores_[thread].clear();
      }
    } else if (is_of_thread(step.kind)) {
      locate_thread(event);
    } else {
      if (event.request != kNone) event.where = history_.story(event.request).where;  // An orphan has none.
      event.queue_pair = step.actor / 2;
      const EndId end = scene_of(step);
      event.lane = adapter_lane(end);
      if (step.kind == StepKind::kTransmit || crosses_at_once(step)) {
        event.to_lane = adapter_lane(peer_of(end));
      } else if (!event.writes.empty() || reads_memory(step.kind)) {
        event.to_lane = memory_lane(program_.host_of(end));
      }
    }
  }

  void locate_thread(Event& event) {
    const uint32_t thread = event.step.actor;
    const Instruction& at = fabric_.instruction(before_, thread);
    event.lane = thread;
    if (!event.writes.empty() || reads_word(event.code)) {
      event.to_lane = memory_lane(program_.threads[thread].host);
    }
    std::vector<Location>& stores = buffered_stores_[thread];
    if (event.step.kind == StepKind::kCommitStore) {
      event.where = stores[event.step.which];
      stores.erase(stores.begin() + event.step.which);
      return;
    }
    event.where = at.where;
    if (buffers_store(program_, at.code)) {
      stores.push_back(at.where);
    } else if (is_on_end(at.code)) {
      const EndId end = fabric_.picked(before_, event.step);
      event.queue_pair = end / 2;
      event.to_lane = adapter_lane(end);
    }
  }

  // Each host's processes, memory and adapters, with the first host's adapters facing the others.
  void arrange_lanes() {
    std::vector<Lane> all;
    all.reserve(memory_lane(program_.hosts.size()));
    for (const Thread& thread : program_.threads) {
      all.push_back({Lane::kProcess, thread.host, thread.name});
    }
    for (uint32_t adapter = 0; adapter < fabric_.adapters().size(); ++adapter) {
      all.push_back({Lane::kAdapter, fabric_.adapters()[adapter].host, adapter_name(fabric_, adapter)});
    }
    for (uint32_t host = 0; host < program_.hosts.size(); ++host) {
      all.push_back({Lane::kMemory, host, program_.hosts[host] + " memory"});
    }
    std::vector<bool> used(all.size());
    for (const Event& event : told_.events) {
      used[event.lane] = true;
      used[event.to_lane == kNone ? event.lane : event.to_lane] = true;
    }
    std::vector<uint32_t> position(all.size(), kNone);
    for (uint32_t host = 0; host < program_.hosts.size(); ++host) {
      for (const Lane::Kind kind : host == 0 ? std::array{Lane::kProcess, Lane::kMemory, Lane::kAdapter}
                                             : std::array{Lane::kAdapter, Lane::kMemory, Lane::kProcess}) {
        for (uint32_t lane = 0; lane < all.size(); ++lane) {
          if (all[lane].host == host && all[lane].kind == kind && (used[lane] || kind != Lane::kAdapter)) {
            position[lane] = told_.lanes.size();
            told_.lanes.push_back(all[lane]);
          }
        }
      }
    }
    for (Event& event : told_.events) {
      event.lane = position[event.lane];
      event.to_lane = event.to_lane == kNone ? kNone : position[event.to_lane];
    }
  }

  const Program& program_;
  const bool keeps_events_;
  Fabric fabric_;
  State state_;
  State before_;
  bool step_failed_ = false;
  uint32_t events_ = 0;
  Location last_where_;
  History history_;
  Cells cells_;
  Summary summary_;
  std::map<uint32_t, std::vector<Location>> buffered_stores_;  // Their statements, for each thread.
  Narration told_;
};

}  // namespace

std::string_view describe(Fate fate) {
  constexpr std::array kFates = {"it is not yet acknowledged",
                                 "it was acknowledged",
                                 "it ran, and only the acknowledgement was lost",
                                 "it ran in part",
                                 "it never ran",
                                 "it arrived after the error",
                                 "it has not run, but is still in flight"};
  return kFates[static_cast<size_t>(fate)];
}

Narration narrate(const Program& program, const Trace& trace) { return Narrator(program, true).tell(trace); }

Narration narrate_witness(const Program& program, const Trace& trace, std::string_view reaches) {
  Narration told = narrate(program, trace);
  told.is_witness = true;
  told.violation = {.message = fmt::format("The run {}.", reaches)};
  told.summary.back() = told.violation.message + " This is one run, and no proof.";
  return told;
}

Narration summarize(const Program& program, const Trace& trace) {
  return Narrator(program, false).tell(trace);
}

}  // namespace ringcheck
