// The half of Summary that spots hazards as the run goes.
#include <fmt/format.h>

#include <algorithm>
#include <span>
#include <utility>

#include "language/frontend.h"
#include "reference/fabric/names.h"
#include "reference/fabric/rules.h"
#include "reference/trace/summary.h"

namespace ringcheck {
namespace {

bool has_buffered(const ThreadState& thread, uint32_t address) {
  return std::ranges::count(thread.stores, address, &BufferedStore::address) > 0;
}

// No variant names it, so none can put a fence beside its store.
bool is_lock_word(const Fabric& fabric, uint32_t address) {
  return fabric.program().arrays[fabric.array_of(address)].is_lock;
}

}  // namespace

void Summary::watch(const State& before, const Event& event, uint32_t index, const Effects& effects) {
  const Step step = event.step;
  if (event.continuation && !before_continuation_) {
    before_continuation_ = found_;
  }
  remember(event, index);
  carriers_.watch(before, event, index, effects.result);
  watch_errors(before, event, index);
  if (step.kind == StepKind::kCrash) {
    return watch_crash(before, event, index);
  }
  if (step.kind == StepKind::kThread) {
    watch_thread(before, event, index, effects.result);
  } else if (step.kind == StepKind::kCommitStore && step.which > 0 &&
             !is_lock_word(fabric_, before.threads[step.actor].stores[0].address)) {
    const std::vector<BufferedStore>& stores = before.threads[step.actor].stores;
    found_[Hazard::kStorePassed] = {
        index,
        fmt::format("{}'s store of {} became visible before its earlier store of {}: with cpu = arm, a "
                    "store_fence must stand between them.",
                    fabric_.program().threads[step.actor].name,
                    word_name(fabric_, stores[step.which].address), word_name(fabric_, stores[0].address))};
  } else if (step.kind == StepKind::kNoticeOutruns || step.kind == StepKind::kDatagramOutruns) {
    found_[Hazard::kDropped] = {index,
                                fmt::format("{} missed a receive that was already posted: on EFA, only "
                                            "traffic of the same adapter stays behind a doorbell.",
                                            named(event.request))};
  } else if (step.kind == StepKind::kFetch) {
    watch_fetch(before, event, index);
  } else if (step.kind == StepKind::kSample) {
    watch_sample(before, event, index);
  } else if (step.kind == StepKind::kAccept) {
    const Packet& packet = before.ends[step.actor].in_flight.front();
    if (!is_atomic(packet.verb) || fabric_.program().queue_pair_of(step.actor).ordered_atomics) {
      watch_run(before, packet, event.request, index);
    }
  } else if (step.kind == StepKind::kTimeOut && !before.ends[peer_of(step.actor)].is_deaf()) {
    const bool both = before.ends[step.actor].rejoining && before.ends[peer_of(step.actor)].rejoining;
    told_ = event.request;
    found_[Hazard::kStale] = {
        index, fmt::format("{} timed out without any fault, because {} of {} had been reset{}.",
                           named(event.request), both ? "the ends" : "only one end",
                           fabric_.program().queue_pair_of(step.actor).name,
                           both ? " for different connections" : " since they were last connected")};
  } else if (step.kind == StepKind::kDeny) {
    watch_denial(before, event, index);
  } else if (step.kind == StepKind::kAcceptStale) {
    watch_stale(before, event, index);
  } else if (step.kind == StepKind::kAcceptCopy || step.kind == StepKind::kOldAcknowledgement) {
    watch_stray(before, event, index);
  } else if (step.kind == StepKind::kOvertake) {
    facts_[event.request].ran = std::min(facts_[event.request].ran, index);
    if (step.which != 0) {
      const uint32_t passed = history_.numbers(step.actor).in_flight.front();
      found_[Hazard::kOvertook] = {
          index,
          fmt::format("A word of {} arrived before {}: with arrival = any, a write does not wait for earlier "
                      "packets.",
                      named(event.request), passed == event.request ? "an earlier one" : named(passed))};
    }
  } else if (step.kind == StepKind::kAnswer) {
    watch_answer(before, step.actor, index);
  } else if (step.kind == StepKind::kExecute) {
    watch_run(before, before.ends[step.actor].unexecuted[step.which].packet, event.request, index);
  } else if (is_of_adapter(step.kind) && !event.lost.empty()) {
    const uint32_t number = event.lost.front();
    found_[Hazard::kLostWithAdapter] = {
        index, fmt::format("{} was {}, but {} died before it became visible.", named(number),
                           history_.story(number).fate == Fate::kAcknowledged ? "acknowledged" : "accepted",
                           adapter_name(fabric_, step.actor))};
  }
  watch_passing(event, index);
  watch_landing(before, event, index);
  if (is_of_end(step.kind) && fabric_.program().queue_pair_of(step.actor).is_srd()) {
    watch_srd(before, event, index);
  } else if (is_of_end(step.kind) && fabric_.program().queue_pair_of(step.actor).is_ud()) {
    watch_ud(before, event, index);
  } else if (event.code == Code::kQuiet && !event.minor && !event.continuation) {
    found_[Hazard::kTimerFired] = {
        index, fmt::format("{} found the fabric quiet at {}. That waits for no other thread.",
                           fabric_.program().threads[step.actor].name,
                           file_and_line(fabric_.program().variant, event.where))};
  }
  for (const Event::Write& write : event.writes) {
    watch_write(event, index, write);
  }
}

// Notes what puts an end in error or changes a key, for the failures that follow from it.
void Summary::watch_errors(const State& before, const Event& event, uint32_t index) {
  const Program& program = fabric_.program();
  const Step step = event.step;
  const auto blame = [&](EndId end, const std::string& why) {
    if (!before.ends[end].error) {
      why_in_error_[end] = why;
      failed_by_[end] = step;
    }
  };
  if (step.kind == StepKind::kKillAdapter) {
    const std::string died = adapter_name(fabric_, step.actor) + " died";
    std::vector<std::string> pairs;
    for (const EndId end : fabric_.adapters()[step.actor].unreliable_ends) {
      blame(end, died);
      pairs.push_back(program.queue_pair_of(end).name);
    }
    lasting_faults_.push_back(
        {died, {index, fmt::format("{}, which put its end of {} in error.", died, fmt::join(pairs, ", "))}});
  } else if (step.kind == StepKind::kTimeOutByLinkFailure || step.kind == StepKind::kTimeOutOnFailedPath) {
    const QueuePair& pair = program.queue_pair_of(step.actor);
    const bool now = step.kind == StepKind::kTimeOutByLinkFailure;
    const std::string failed = fmt::format("path {} {}failed", pair.path_number, now ? "" : "had ");
    why_timed_out_[index] =
        before.ends[peer_of(step.actor)].serving ? why_in_error_[peer_of(step.actor)] : failed;
    blame(step.actor, fmt::format("path {} had failed", pair.path_number));
    if (now) {
      lasting_faults_.push_back(
          {failed, {index, fmt::format("{} timed out, because {}.", pair.name, failed)}});
    }
  } else if (step.kind == StepKind::kTimeOut && before.ends[peer_of(step.actor)].is_deaf()) {
    why_timed_out_[index] = why_in_error_[peer_of(step.actor)];
  } else if (step.kind == StepKind::kDeny) {
    blame(peer_of(step.actor), fmt::format("its peer had denied the key of #{}", event.request));
  } else if (step.kind == StepKind::kDenyOrphan) {
    blame(peer_of(step.actor), "its peer had denied the key of an accepted read");
    lasting_faults_.push_back(
        {"a read that it had accepted",
         {index,
          fmt::format(
              "{} went into error over a read that it had accepted, whose key had since been revoked. Only "
              "its requester's `drained` shows that no such read is left.",
              end_name(program, peer_of(step.actor)))}});
  } else if (step.kind == StepKind::kAccept || step.kind == StepKind::kOvertake) {
    if (before.ends[peer_of(step.actor)].serving && !program.dead_adapters_ignore_close &&
        has_step(program, Code::kBeginSettle)) {
      lasting_faults_.push_back(
          {"still took packets",
           {index,
            fmt::format(
                "{} still took packets after its adapter's death: `close` an end before you `settle` it.",
                end_name(program, peer_of(step.actor)))}});
    }
  } else if (step.kind == StepKind::kStopAdapter) {
    for (const EndId end : fabric_.adapters()[step.actor].unreliable_ends)
      blame(end, adapter_name(fabric_, step.actor) + " died");
  } else if (step.kind == StepKind::kInvalidate) {
    revoked_[before.ends[step.actor].revocations.front().region] = named(event.request);
  } else if (step.kind == StepKind::kThread) {
    const Instruction& at = fabric_.instruction(before, step.actor);
    const std::string& thread = program.threads[step.actor].name;
    if (at.code == Code::kBeginRevoke) {
      revoked_[at.number] = fmt::format("{}, at {},", thread, file_and_line(program.variant, at.where));
    } else if (at.code == Code::kClose) {
      const EndId end = fabric_.picked(before, step);
      blame(end, thread + " had closed the other end");
      if (program.dead_adapters_ignore_close && before.ends[end].serving) {
        lasting_faults_.push_back(
            {"dead_close",
             {index,
              fmt::format(
                  "{} closed {}, but its dead adapter went on serving it, since `dead_close = ignored`.",
                  thread, program.queue_pair_of(end).name)}});
      }
    } else if (at.code == Code::kReset) {
      why_in_error_[fabric_.picked(before, step)].clear();
      resets_.emplace(fabric_.picked(before, step), index);
    }
  }
}

// A flush has no result that could be late.
void Summary::watch_answer(const State& before, EndId end, uint32_t index) {
  if (std::ranges::none_of(before.ends[end].requests, has_result, &Request::verb)) return;
  found_[Hazard::kFenceLifted] = {index,
                                  fmt::format("A fence on {} let its request go before the earlier results "
                                              "were in memory: only a completion shows that they are.",
                                              fabric_.program().queue_pair_of(end).name)};
}

void Summary::watch_denial(const State& before, const Event& event, uint32_t index) {
  const Program& program = fabric_.program();
  const uint32_t region = rules::denied_by(program, before, event.step).grant.region;
  told_ = event.request;
  found_[Hazard::kDenied] = {
      index,
      fmt::format("{} was denied, because the key of region {} is {}{}. That put {} in error.",
                  named(event.request), program.regions[region].name, before.keys[region],
                  revoked_[region].empty() ? "" : ": " + revoked_[region] + " had revoked the last one",
                  end_name(program, peer_of(event.step.actor)))};
}

void Summary::watch_run(const State& before, const Packet& packet, uint32_t number, uint32_t index) {
  facts_[number].ran = std::min(facts_[number].ran, index);
  facts_[number].notifies = packet.notice.has_value();
  if (is_atomic(packet.verb)) {
    ++words_[packet.address].loads;
  }
  if (is_atomic(packet.verb) && rules::update_of(packet, before.memory[packet.address])) {
    words_[packet.address].awaited[number] = std::nullopt;
  }
}

void Summary::watch_srd(const State& before, const Event& event, uint32_t index) {
  const Step step = event.step;
  const EndNumbers& left = history_.numbers(step.actor);
  const auto tell_passing = [&](std::string_view did, uint32_t earlier) {
    if (earlier < event.request) {
      found_[Hazard::kOutOfOrder] = {index, fmt::format("{} {} before {}: transport = srd keeps no order.",
                                                        named(event.request), did, named(earlier))};
    }
  };
  if (step.kind == StepKind::kRepeatWord) {
    found_[Hazard::kRepeated] = {
        index, fmt::format("A word of {} arrived twice, as a loss allows with transport = srd.",
                           named(event.request))};
  } else if (step.kind == StepKind::kResendWord) {
    found_[Hazard::kSourceChanged] = {
        index, fmt::format("{} read its source again after that had changed: a loss allows this until the "
                           "request's completion.",
                           named(event.request))};
  } else if (step.kind == StepKind::kCompleteAny && !left.requests.empty()) {
    tell_passing("completed", left.requests.front());
  } else if (step.kind == StepKind::kPlace && !left.placement.empty()) {
    tell_passing("became visible", std::ranges::min(left.placement));
  } else if (step.kind == StepKind::kPieceAtResponder) {
    facts_[event.request].ran = std::min(facts_[event.request].ran, index);
    facts_[event.request].notifies |= before.ends[step.actor].pieces[step.which].stage == PieceStage::kNotice;
    // The oldest that it passes is told last, and so stands.
    for (uint32_t piece = step.which; piece-- > 0;) {
      const PieceStage stage = before.ends[step.actor].pieces[piece].stage;
      if (stage <= PieceStage::kWord || stage == PieceStage::kRead || stage == PieceStage::kNotice) {
        tell_passing("arrived", left.pieces[piece]);
      }
    }
  }
}

void Summary::watch_ud(const State& before, const Event& event, uint32_t index) {
  const Program& program = fabric_.program();
  const Step step = event.step;
  const EndNumbers& left = history_.numbers(step.actor);
  const auto tell = [&](Hazard hazard, std::string_view what) {
    found_[hazard] = {index, fmt::format("{} {}.", named(event.request), what)};
  };
  const auto tell_passing = [&](const std::vector<uint32_t>& waiting) {
    if (!waiting.empty() && std::ranges::min(waiting) < event.request) {
      tell(Hazard::kOutOfOrder,
           fmt::format("arrived before {}: transport = ud keeps no order", named(std::ranges::min(waiting))));
    }
  };
  if (step.kind == StepKind::kPlace) {
    tell_passing(left.placement);
    tell_passing(history_.numbers(peer_of(step.actor)).pieces);
  } else if (step.kind == StepKind::kDatagramOutruns) {
    return;
  } else if (is_of_datagram(step.kind) && !event.lost.empty()) {
    const bool is_closed = step.kind == StepKind::kDrop && before.ends[peer_of(step.actor)].is_deaf();
    tell(Hazard::kDropped,
         fmt::format("was lost{}, and transport = ud tells its sender nothing",
                     step.kind == StepKind::kDropByLoss ? ""
                     : is_closed                        ? " because the other end was in error"
                                                        : fmt::format(" because path {} failed",
                                                                      program.queue_pair_of(step.actor).path_number)));
  } else if (is_of_datagram(step.kind) &&
             rules::receive_wait(program, before, peer_of(step.actor)) != rules::Wait::kNot) {
    tell(Hazard::kDropped, "found no receive, so with transport = ud it was dropped");
  } else if (is_of_datagram(step.kind)) {
    if (facts_[event.request].ran != kNone) {
      tell(Hazard::kRepeated, "arrived twice, as a loss allows with transport = ud");
    }
    facts_[event.request].ran = std::min(facts_[event.request].ran, index);
    facts_[event.request].notifies = true;
  }
}

void Summary::watch_stale(const State& before, const Event& event, uint32_t index) {
  const EndId end = event.step.actor;
  const Packet& packet = before.ends[end].stale[event.step.which];
  if (!is_atomic(packet.verb) || fabric_.program().queue_pair_of(end).ordered_atomics) {
    watch_run(before, packet, event.request, index);
  }
  told_ = event.request;
  found_[Hazard::kStale] = {
      index, fmt::format("{} was in flight when {} was reset, and {}.", named(event.request),
                         end_name(fabric_.program(), end),
                         before.ends[end].rejoining ? "arrived before the other end was reset too"
                                                    : "with reuse = same the new connection accepted it")};
}

void Summary::watch_stray(const State& before, const Event& event, uint32_t index) {
  const Program& program = fabric_.program();
  const EndId end = event.step.actor;
  const auto is_denied = [&] {
    const Packet& packet = before.ends[end].copies[event.step.which].packet;
    return rules::has_wrong_key(before, packet.verb, packet.grant);
  };
  told_ = event.request;
  if (event.step.kind == StepKind::kOldAcknowledgement) facts_[event.request].took_old_acknowledgement = true;
  found_[Hazard::kStale] = {index, event.step.kind == StepKind::kAcceptCopy
                                       ? fmt::format("A retransmitted copy of {} arrived after {} was reset, "
                                                     "and with reuse = same it passed for new{}.",
                                                     named(event.request), end_name(program, peer_of(end)),
                                                     is_denied() ? ". Its old key put that end in error" : "")
                                       : fmt::format("{} completed before it arrived: with reuse = same, it "
                                                     "took an acknowledgement from before {} was reset.",
                                                     named(event.request), end_name(program, end))};
}

// What only `landing = any` allows.
void Summary::watch_landing(const State& before, const Event& event, uint32_t index) {
  for (const uint32_t number : event.failed) {
    if (facts_[number].landed) {
      found_[Hazard::kLandedEarly] = {
          index, fmt::format("{} failed after its result had reached memory.", named(number)), number};
    }
  }
  const Step step = event.step;
  if (!is_of_end(step.kind) || event.request == kNone) {
    return;
  }
  const EndId id = history_.story(event.request).end;
  const EndState& responder = before.ends[peer_of(id)];
  const auto tell = [&](Hazard hazard, std::string_view did, std::string_view because) {
    found_[hazard] = {index, fmt::format("{} {}: {}.", named(event.request), did, because),
                      hazard == Hazard::kLandedEarly ? event.request : kNone};
  };
  const bool succeeds =
      step.kind == StepKind::kAcknowledge || (step.kind == StepKind::kCompleteAny && event.failed.empty());
  const bool succeeds_late = succeeds && before.ends[id].error;
  if (succeeds_late) {
    tell(Hazard::kSucceededLate, "was acknowledged after its end had gone into error",
         "what was served can still succeed");
  }
  if (step.kind == StepKind::kLand || (succeeds_late && !event.writes.empty())) {
    facts_[event.request].landed |= !before.ends[id].error;
    const std::span requests(before.ends[id].requests);
    if (before.ends[id].error) {
      tell(Hazard::kLandedEarly, "returned its result after its end had gone into error",
           "the local words are the adapter's until the completion");
    } else if (std::ranges::count(requests[step.request].data, Datum::kAwaited, &Datum::stage) != 0) {
      tell(Hazard::kLandedEarly, "returned a word before it had read them all",
           "only its completion shows that a read is over");
    } else if (std::ranges::any_of(requests.first(step.request), [](const Request& earlier) {
                 return has_result(earlier.verb) && !has_landed(earlier);
               })) {
      tell(Hazard::kLandedEarly, "returned its result before an earlier request did",
           "with placement = any, results keep no order");
    }
  } else if ((step.kind == StepKind::kPlace || step.kind == StepKind::kSample) && responder.delayed != 0) {
    tell(Hazard::kPassedNotice, "took effect before an earlier notice could be received",
         "a notice is not ordered ahead of later requests");
  } else if (step.kind == StepKind::kAccept) {
    const Packet& packet = before.ends[id].in_flight.front();
    if (!is_send(packet.verb) &&
        std::ranges::count(responder.revocations, packet.grant.region, &Revocation::region) != 0) {
      tell(Hazard::kPassedRevocation, "was accepted with a key that an earlier send revokes",
           "the key need not change until that send's notice");
    }
  }
}

// A request takes effect while an atomic before it has yet to run, or an atomic runs ahead of a write.
void Summary::watch_passing(const Event& event, uint32_t index) {
  const StepKind kind = event.step.kind;
  if (kind != StepKind::kExecute && kind != StepKind::kPlace && kind != StepKind::kSample) {
    return;
  }
  const std::vector<uint32_t>& waiting = history_.numbers(history_.story(event.request).end).unexecuted;
  if (!waiting.empty() && waiting.front() < event.request &&
      (kind != StepKind::kPlace || !is_atomic(history_.story(event.request).verb))) {
    found_[Hazard::kPassedAtomic] = {index, fmt::format("{} took effect before {}: with atomics = any, only "
                                                        "`fence = true` keeps a request behind an atomic.",
                                                        named(event.request), named(waiting.front()))};
  }
  const std::vector<uint32_t>& unplaced =
      history_.numbers(peer_of(history_.story(event.request).end)).placement;
  const auto passed = std::ranges::find_if(unplaced, [&](uint32_t other) { return other < event.request; });
  if (kind == StepKind::kExecute && passed != unplaced.end() &&
      relaxes_atomics(fabric_.program(), event.step.actor)) {
    found_[Hazard::kAtomicPassed] = {
        index,
        fmt::format("{} ran before {} was visible: with placement = any, only `strict = true` keeps an "
                    "atomic behind earlier writes.",
                    named(event.request), named(*passed))};
  }
}

void Summary::watch_thread(const State& before, const Event& event, uint32_t index, int64_t result) {
  const uint32_t thread = event.step.actor;
  const Instruction& at = fabric_.instruction(before, thread);
  const auto watch_late = [&](const std::string& read) {
    if (!at.is_late) return;
    found_[Hazard::kLateLoad] = {
        index, fmt::format("{} {} late, for {}: with cpu = arm, a store can pass an earlier load unless a "
                           "load_fence stands between them.",
                           fabric_.program().threads[thread].name, read,
                           file_and_line(fabric_.program().variant, at.where))};
  };
  if (is_test(at.code)) {
    watch_late(fmt::format("tested {}", kInstructions[at.code].name));
  }
  if (at.code == Code::kPost) {
    watch_post(before, event);
  } else if (at.code == Code::kRecv) {
    readers_[thread].newest_seen = event.request;
    readers_[thread].how = "received the notice";
  } else if (at.code == Code::kLoad) {
    const uint32_t address = fabric_.address(before, thread, at.word);
    if (event.step.which > 0) {
      found_[Hazard::kStaleLoad] = {
          index, fmt::format("{} loaded {}, though it already held {}: with cpu = arm, a load can run "
                             "early unless a load_fence stands before it.",
                             fabric_.program().threads[thread].name, word_is(fabric_, address, result),
                             word_value(fabric_, address, before.memory[address]))};
      readers_[thread].last_load = readers_[thread].overrun = {};
      return;
    }
    watch_late("loaded " + word_is(fabric_, address, result));
    if (!at.in_guard) {
      const std::string read = "loaded " + word_is(fabric_, address, result);
      watch_device_queues(before, kNone, address, index, fabric_.program().threads[thread].name + " " + read);
      watch_early_read(before, thread, address, index, read);
    } else if (words_[address].request != kNone) {
      readers_[thread].flagged_by = words_[address].request;
      readers_[thread].flag = word_is(fabric_, address, result);
    }
    if (!has_buffered(before.threads[thread], address)) {
      watch_load(address, event, index, result);
    }
  }
}

void Summary::watch_post(const State& before, const Event& event) {
  const uint32_t thread = event.step.actor;
  const Post& post = fabric_.instruction(before, thread).post;
  const uint32_t local = fabric_.address(before, thread, post.local);
  Facts& facts = facts_.emplace_back();
  if (has_source(post.verb)) {
    facts.source.assign(before.memory.begin() + local, before.memory.begin() + local + post.words);
    for (const BufferedStore& store : before.threads[thread].stores) {
      if (store.address - local < post.words) {
        facts.source[store.address - local] = store.value;
      }
    }
  }
  if ((is_write(post.verb) || has_result(post.verb)) && event.failed.empty()) {
    const uint32_t first = is_write(post.verb) ? fabric_.address(before, thread, post.remote) : local;
    for (size_t word = 0; word < post.words; ++word) {
      words_[first + word].awaited[event.request] =
          is_inline(post.verb) ? std::optional(fabric_.operand(before, thread, post.values[word]))
                               : std::nullopt;
    }
  }
}

std::string Summary::origin_of(uint32_t address) const {
  const Word& word = words_[address];
  return word.written == kNone ? "which nothing had written yet" : fmt::format("which {} wrote", word.writer);
}

void Summary::watch_load(uint32_t address, const Event& event, uint32_t index, int64_t value) {
  Word& word = words_[address];
  Reader& reader = readers_[event.step.actor];
  const std::string& thread = fabric_.program().threads[event.step.actor].name;
  const std::string loaded = word_is(fabric_, address, value);
  if (word.request != kNone && word.request > reader.newest_seen) {
    reader.newest_seen = word.request;
    reader.how = "saw " + loaded;
  }
  if (std::exchange(reader.line, event.where.line) != event.where.line) {
    reader.used.clear();
  }
  reader.used.insert(word.by);
  word.acted_on = word.acted_on || !event.minor;
  reader.last_load = {
      index,
      fmt::format("{} loaded {}, {}{}.{}", thread, loaded, origin_of(address),
                  word.written != kNone && word.loads > 0 ? " and which had been read before" : "",
                  word.copied.empty() ? "" : fmt::format(" {} took it from {}.", word.writer, word.copied))};
  reader.overrun = {word.written, word.overran};
  if (const std::vector<uint32_t>& posts = history_.buffered(event.step.actor); !posts.empty()) {
    reader.past_post[address] = {posts.front(),
                                 {index, fmt::format("{} loaded {} while {} and a store before it were still "
                                                     "in its store buffer: a post is no full fence.",
                                                     thread, loaded, named(posts.front()))}};
  }
  ++word.loads;
}

// A thread reads a word of device memory, or the adapter `through` does, which sees its own queue.
void Summary::watch_device_queues(const State& before, uint32_t through, uint32_t address, uint32_t index,
                                  const std::string& read) {
  for (uint32_t adapter = 0; adapter < before.device_queues.size(); ++adapter) {
    const std::vector<DeviceWord>& queue = before.device_queues[adapter];
    const auto word = std::ranges::find(queue, address, &DeviceWord::address);
    for (size_t place = 0; place < queue.size(); ++place) {
      if (queue[place].address == address) {  // Only that queue holds it back now.
        words_[address].awaited.erase(history_.device_queue(adapter)[place]);
      }
    }
    if (word != queue.end() && adapter != through && word->value != before.memory[address]) {
      const uint32_t number = history_.device_queue(adapter)[word - queue.begin()];
      found_[Hazard::kInDeviceQueue] = {
          index, fmt::format("{} while the word of {} was still in the device queue of {}. "
                             "Only a read of device memory through that adapter waits for it{}.",
                             read, named(number), adapter_name(fabric_, adapter),
                             word->relaxed ? ", and with placement = any only behind a strict write" : "")};
    }
  }
}

// The thread, or its write_from, reads a word that is about to change, and has some reason to think it has.
void Summary::watch_early_read(const State& before, uint32_t reading, uint32_t address, uint32_t index,
                               const std::string& read) {
  const Program& program = fabric_.program();
  const Reader& reader = readers_[reading];
  const std::string& thread = program.threads[reading].name;
  for (uint32_t other = 0; other < before.threads.size(); ++other) {
    if (other != reading && has_buffered(before.threads[other], address)) {
      found_[Hazard::kReadTooSoon] = {
          index, fmt::format("{} {} while {}'s store to it was still in a store buffer.", thread, read,
                             program.threads[other].name)};
    }
  }
  for (const auto& [number, value] : words_[address].awaited) {
    const RequestStory& story = history_.story(number);
    std::string text;
    if (story.failed != kNone || story.lost_with_adapter || value == before.memory[address]) {
      continue;
    }
    if (has_result(story.verb) && program.host_of(story.end) == program.threads[reading].host) {
      text = fmt::format("{} {} before the result of {} had come back.", thread, read, named(number));
    } else if (story.discarded) {
      text = fmt::format(
          "{} {} after a packet of {} was discarded: with reuse = same, it passed for a duplicate.", thread,
          read, named(number));
    } else if (facts_[number].took_old_acknowledgement) {
      text = fmt::format("{} {} without the data of {}, which an old acknowledgement had completed.", thread,
                         read, named(number));
    } else if (reader.newest_seen >= number && history_.story(reader.newest_seen).thread == story.thread) {
      text = fmt::format("{} {} from #{}, then {} while {} was not yet visible: {}.", thread, reader.how,
                         reader.newest_seen, read, named(number), why_overtaken(number, reader.newest_seen));
      if (number == reader.newest_seen && reader.flagged_by < number &&
          history_.story(reader.flagged_by).thread == story.thread) {
        text += fmt::format(" Its guard had seen {} from #{}, which was posted before that write.",
                            reader.flag, reader.flagged_by);
      }
    } else if (story.fate == Fate::kAcknowledged) {
      text = fmt::format("{} was acknowledged, but not yet visible when {} {}.", named(number), thread, read);
    } else {
      continue;
    }
    found_[Hazard::kReadTooSoon] = {index, std::move(text)};
    return;
  }
}

std::string Summary::why_overtaken(uint32_t earlier, uint32_t later) const {
  const RequestStory& first = history_.story(earlier);
  const QueuePair& queue_pair = fabric_.program().queue_pair_of(first.end);
  if (first.end != history_.story(later).end) {
    return first.fate == Fate::kAcknowledged ? "it had been acknowledged, which does not make it visible"
                                             : "nothing orders two queue pairs";
  }
  if (!queue_pair.reuses && resets_.upper_bound({first.end, first.posted}) !=
                                resets_.upper_bound({first.end, history_.story(later).posted})) {
    return "a reset came between them, and the new connection need not wait for the old one's writes, as "
           "settle does";
  }
  if (queue_pair.early_notice && facts_[later].notifies) {
    return "with notice = early, a notice can come before the data";
  }
  if (is_atomic(first.verb) && !queue_pair.ordered_atomics) {
    return "with atomics = any, later requests can pass it";
  }
  if (earlier != later) {
    return queue_pair.placement == Placement::kAny
               ? "with placement = any, writes become visible in any order"
               : "the later one need not wait for it";
  }
  return queue_pair.placement == Placement::kWord ? "the words of one write become visible one at a time"
                                                  : "the words of one write become visible in any order";
}

// An adapter sees what is in its own device queue, and not what is in the others.
void Summary::note_copy(const State& before, EndId through, uint32_t number, uint32_t from, uint32_t to) {
  std::string& copied = facts_[number].copied[to] = word_name(fabric_, from);
  if (rules::adapter_reads(fabric_, before, through, from) != before.memory[from]) {
    return;
  }
  for (uint32_t adapter = 0; adapter < before.device_queues.size(); ++adapter) {
    const std::vector<DeviceWord>& queue = before.device_queues[adapter];
    const auto word = std::ranges::find(queue, from, &DeviceWord::address);
    if (word != queue.end() && adapter != fabric_.adapter_of(through) && word->value != before.memory[from]) {
      copied +=
          fmt::format(", while the word of #{} was still in the device queue of {}",
                      history_.device_queue(adapter)[word - queue.begin()], adapter_name(fabric_, adapter));
      return;
    }
  }
  copied += ", " + origin_of(from);
}

void Summary::watch_fetch(const State& before, const Event& event, uint32_t index) {
  const EndState& end = before.ends[event.step.actor];
  const Request& request = end.requests[rules::next_to_transmit(end)];
  const uint32_t address = request.local + event.step.which;
  const int64_t value = rules::adapter_reads(fabric_, before, event.step.actor, address);
  const uint32_t thread = history_.story(event.request).thread;
  const std::string read = fmt::format("sent {} in #{}", word_is(fabric_, address, value), event.request);
  words_[request.remote + event.step.which].awaited[event.request] = value;
  note_copy(before, event.step.actor, event.request, address, request.remote + event.step.which);
  const int64_t posted = facts_[event.request].source[event.step.which];
  ++words_[address].loads;
  const uint32_t adapter = fabric_.adapter_of(event.step.actor);
  watch_device_queues(before, adapter, address, index,
                      fmt::format("{} {}, through {},", fabric_.program().threads[thread].name, read,
                                  adapter_name(fabric_, adapter)));
  watch_early_read(before, thread, address, index, read);
  if (value != posted && value == before.memory[address]) {
    found_[Hazard::kSourceChanged] = {
        index,
        fmt::format("The source of {} was refilled before the adapter read it: {} changed {} from {} to {}.",
                    named(event.request), words_[address].writer, word_name(fabric_, address), posted,
                    before.memory[address])};
  }
}

void Summary::watch_sample(const State& before, const Event& event, uint32_t index) {
  const Request& read = before.ends[event.step.actor].requests[event.step.request];
  if (!is_read(read.verb)) {
    return;
  }
  const uint32_t address = read.remote + event.step.which;
  Word& word = words_[address];
  ++word.loads;
  const EndId responder = peer_of(event.step.actor);
  const int64_t value = rules::adapter_reads(fabric_, before, responder, address);
  note_copy(before, responder, event.request, address, read.local + event.step.which);
  if (value != before.memory[address]) {
    return;
  }
  if (word.written != kNone && word.written > facts_[event.request].ran) {
    found_[Hazard::kSampledLate] = {
        index,
        fmt::format("{} had been accepted when {} wrote {}, and sampled that new value.",
                    named(event.request), word.writer, word_is(fabric_, address, value)),
        event.request};
  }
}

// A word of a request, or of its result, reaches memory.
void Summary::watch_arrival(const Event& event, uint32_t index, const Event::Write& write) {
  Word& word = words_[write.address];
  const std::string name = word_name(fabric_, write.address);
  const uint32_t number = event.request;
  const RequestStory& story = history_.story(number);
  const bool updates = is_atomic(story.verb) && event.step.kind == StepKind::kPlace;
  if (updates) {
    facts_[number].effect = fmt::format(", taking {} from {} to {}", name, write.before, write.after);
    if (word.written != kNone && word.written > facts_[number].ran) {
      facts_[number].effect =
          fmt::format(", setting {} to {}", name, write.after);  // It read an older value.
      found_[Hazard::kAtomicRaced] = {
          index, fmt::format(
                     "{} wrote {} after {} had read it, and the atomic's update then overwrote that with {}.",
                     word.writer, name, named(number), write.after)};
    }
  }
  if (updates || word.written == kNone || write.before == write.after ||
      (is_atomic(story.verb) && event.step.kind == StepKind::kDrain)) {
    return;
  }
  const std::string change =
      fmt::format("replaced {}, which {} wrote, with {}", word_is(fabric_, write.address, write.before),
                  word.writer, word_value(fabric_, write.address, write.after));
  const bool on_later_request = word.by != kNone && word.by > number;
  const bool on_later_store = word.by == kNone && word.written > story.posted;
  if (is_write(story.verb) && (on_later_request || (on_later_store && story.failed != kNone))) {
    found_[Hazard::kLandedOnNewer] = {
        index, fmt::format("{} {}, and {}.", named(number),
                           story.failed != kNone ? "failed, but landed late" : "landed after a later write",
                           change)};
    landed_on_newer_ = number;
  } else if (on_later_request || on_later_store) {
    word.overran = fmt::format("{}{} landed late: it {}.", is_write(story.verb) ? "" : "The result of ",
                               named(number), change);
    word.late = true;
    found_[Hazard::kOverwrote] = {index, word.overran, number};
  } else if (is_write(story.verb) && word.loads == 0) {
    word.overran = fmt::format("{} {} before anything had read it.", named(number), change);
  }
}

void Summary::watch_write(const Event& event, uint32_t index, const Event::Write& write) {
  Word& word = words_[write.address];
  const uint32_t number = is_of_thread(event.step.kind) ? kNone : event.request;
  word.overran.clear();
  word.copied.clear();
  word.late = word.acted_on = false;
  if (number != kNone) {
    watch_arrival(event, index, write);
    word.copied = facts_[number].copied[write.address];
  } else if (is_of_thread(event.step.kind) && word.written != kNone && word.loads == 0 &&
             write.before != write.after && !is_lock_word(fabric_, write.address)) {
    if (const std::string& thread = fabric_.program().threads[event.step.actor].name; thread != word.writer) {
      word.overran =
          fmt::format("{}'s store replaced {}, which {} wrote, with {} before anything had read it.", thread,
                      word_is(fabric_, write.address, write.before), word.writer,
                      word_value(fabric_, write.address, write.after));
    }
  }
  for (uint32_t thread = 0; thread < readers_.size(); ++thread) {
    const auto load = readers_[thread].past_post.find(write.address);
    if (load != readers_[thread].past_post.end() &&
        std::ranges::count(history_.buffered(thread), load->second.first) != 0) {
      found_[Hazard::kPassedPost] = load->second.second;
    }
  }
  if (!is_of_thread(event.step.kind)) {
    word.awaited.erase(number);
  }
  word.written = index;
  word.request = event.step.kind == StepKind::kPlace || event.step.kind == StepKind::kDrain ? number : kNone;
  word.writer = is_of_thread(event.step.kind) ? fabric_.program().threads[event.step.actor].name
                                              : fmt::format("#{}", number);
  word.loads = 0;
  word.by = number;
}

}  // namespace ringcheck
