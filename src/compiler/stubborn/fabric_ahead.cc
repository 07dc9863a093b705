// The run-ahead of the fabric. Each direction is walked once, in order, to see what its frozen steps hold up.
// Whatever is posted later comes behind all that, so the order among later posts does not matter.
#include <algorithm>

#include "compiler/stubborn/run_ahead.h"

namespace ringcheck::compiler {
namespace {

Verb verb_of(Item atomic) {
  return static_cast<Verb>(static_cast<int>(atomic) - static_cast<int>(Item::kAtomic));
}

bool is_notice(const QueueEntry& item) { return item.item == Item::kNotice || item.item == Item::kImmediate; }

// Whether it is or will be in the placement queue, where it neither passes nor is passed.
bool is_barrier(const QueuePair& pair, const QueueEntry& item) {
  return item.item == Item::kUpdate || (is_notice(item) && !pair.early_notice);
}

}  // namespace

// Whether its placement queue never empties. An adapter's death would empty it.
bool RunAhead::is_held(EndId end) const {
  return flows_[end].first_frozen != kNone && (is_frozen(now_.kill) || !now_.adapter_can_die(peer_of(end)));
}

void RunAhead::start_fabric() {
  const Program& program = now_.program;
  for (EndId end = 0; end < program.ends(); ++end) {
    const DirectionView& view = now_.directions[end];
    flows_[end] = {.fails = view.error};
    notices_[end].clear();
    flows_[end].locked =
        now_.atomics_alike[end] != 0 && !view.unexecuted.empty() && is_frozen(view.unexecuted[0].actor);
    for (uint32_t index = view.placing; index-- > 0;) {
      flows_[end].first_frozen = is_frozen(view.items[index].actor) ? index : flows_[end].first_frozen;
    }
  }
  for (EndId end = 0; end < program.ends(); ++end) {
    if (flows_[end].first_frozen == 0 && now_.directions[end].items[0].item == Item::kUpdate &&
        is_held(end)) {
      for (EndId other = 0; other < program.ends(); ++other) {
        flows_[other].locked = flows_[other].locked || same_adapter(program, peer_of(other), peer_of(end));
      }
    }
  }
  for (EndId end = 0; end < program.ends(); ++end) {
    if (now_.adapter_can_die(end) && !is_frozen(now_.kill)) {
      watches_.on_fabric(end, of(StepKind::kKillAdapter), now_.kill);
      fail(end, now_.kill);
    }
    if (!now_.directions[end].dues.empty()) {
      note_request(end, 0);
    }
  }
  for (EndId end = 0; end < program.ends() && !stopped(); ++end) {
    if (now_.plan.directions[end].used) {
      walk_items(end);
      walk_unexecuted(end);
      walk_dues(end);
    }
  }
}

void RunAhead::note_request(EndId end, Actors needs) {
  Flow& flow = flows_[end];
  const Actors time_out = now_.directions[end].time_out;
  if (!std::exchange(flow.has_requests, true) && !is_frozen(time_out)) {
    flow.request_needs = needs | time_out;
    if (now_.fault_can_time_out(end)) {
      fail(end, flow.request_needs);
    } else if (flows_[peer_of(end)].fails) {
      fail(end, flow.request_needs | flows_[peer_of(end)].failure_needs);
    }
  }
}

void RunAhead::fail(EndId end, Actors needs) {
  if (end == watches_.moot_end() || std::exchange(flows_[end].fails, true)) {
    return;
  }
  flows_[end].failure_needs = needs;
  watches_.on_fabric(end, of(Condition::kInError), needs);
  wake(end);
  const EndId peer = peer_of(end);
  if (flows_[peer].has_requests && !is_frozen(now_.directions[peer].time_out)) {
    fail(peer, needs | flows_[peer].request_needs);
  }
}

void RunAhead::complete(EndId end, bool signaled, Actors needs) {
  const Guards room = now_.program.queue_pair_of(end).holds_places() ? 0 : of(Condition::kRoom);
  watches_.on_fabric(end, of(StepKind::kAcknowledge) | (signaled ? of(Condition::kCompletion) : room), needs);
  if (signaled) {
    flows_[end].completion_needs |= needs;
  }
}

void RunAhead::walk_items(EndId end) {
  const DirectionView& view = now_.directions[end];
  const Queue& notices = now_.layout.directions[end].notices;
  const QueuePair& pair = now_.program.queue_pair_of(end);
  Flow& flow = flows_[end];
  for (uint32_t index = 0; index < notices.read_size(now_.state); ++index) {
    notices_[end].push_back({notices.read(now_.state, index, Part::kValue)});
    supplies_.add(Supplies::id_of(end, Supplies::kNotices), 1);
  }
  spend(1 + view.items.size() / 2, 0);
  accepts_.clear();
  flow.accept = {!is_frozen(view.accept) && !now_.directions[peer_of(end)].error, view.accept};
  flow.serve.open = flow.first_frozen == kNone && !now_.directions[peer_of(end)].error;
  if (view.error && view.items.size() > view.placing && !is_frozen(view.accept)) {
    watches_.on_fabric(end, of(StepKind::kVanish), view.accept);
  }
  bool fetches = true;  // For the request in hand, whose words are fetched in any order.
  for (uint32_t index = 0; index < view.items.size() && !stopped(); ++index) {
    const QueueEntry& item = view.items[index];
    flow.place.open = flow.place.open && (index <= flow.first_frozen || !is_barrier(pair, item));
    if (index < view.placing) {
      walk_placing(end, item);
    } else {
      walk_unsent(end, item, fetches);
      walk_packet(end, item);
      fetches = item.last ? flow.fetch.open : fetches;
    }
    const bool is_passed =
        pair.placement == Placement::kAny || (pair.placement == Placement::kMessage && !item.last);
    flow.place.open =
        flow.place.open && (index < flow.first_frozen || (is_passed && !is_barrier(pair, item)));
  }
  flow.serve.needs = flow.place.needs |= flow.accept.needs;
}

void RunAhead::walk_placing(EndId end, const QueueEntry& item) {
  Flow& flow = flows_[end];
  flow.place.needs |= item.actor;
  flow.accept.needs |= now_.directions[end].accept == 0 ? item.actor : 0;
  if (flow.place.open && !is_frozen(item.actor)) {
    watches_.on_fabric(end, of(StepKind::kPlace), flow.place.needs);
    place(end, item, flow.place.needs);
  }
}

// A fence is taken to hold nothing up.
void RunAhead::walk_unsent(EndId end, const QueueEntry& item, bool fetches) {
  Flow& flow = flows_[end];
  const bool frozen = is_frozen(item.actor);
  if (item.item == Item::kSource && fetches && !frozen) {
    flow.fetch.needs |= item.actor;
    watches_.on_fabric(end, of(StepKind::kFetch), flow.fetch.needs);
    read(item.local, flow.fetch.needs);
  }
  watches_.on_fabric(end, item.fenced ? of(StepKind::kAnswer) : 0, flow.accept.needs | flow.place.needs);
  flow.fetch.open = flow.fetch.open && !frozen;
  flow.accept = {flow.accept.open && !frozen, flow.accept.needs | flow.fetch.needs};
}

void RunAhead::place(EndId end, const QueueEntry& item, Actors needs) {
  if (item.item == Item::kSource) {
    copy(item.local, item.remote, needs);
  } else if (item.item == Item::kWord || item.item == Item::kUpdate) {
    write(item.remote, item.value, needs);
  } else {
    watches_.on_fabric(peer_of(end), of(Condition::kNotice), needs);
    notices_[end].push_back({item.value, needs});
    supplies_.add(Supplies::id_of(end, Supplies::kNotices), 1);
  }
}

void RunAhead::walk_packet(EndId end, const QueueEntry& item) {
  Flow& flow = flows_[end];
  const bool is_atomic = item.item >= Item::kAtomic;
  const bool can_run = flow.serve.open && !(is_atomic && flow.locked);
  flow.accept.open = flow.accept.open && (!is_atomic || can_run || now_.plan.directions[end].defers_atomics);
  const Actors needs = flow.accept.needs | flow.place.needs;
  const bool is_reply = is_atomic || item.item == Item::kProbe;
  if (item.last) {
    accepts_.push_back(
        {flow.accept.open && (can_run || !is_reply), item.remote, is_reply ? needs : flow.accept.needs});
  }
  if (!flow.accept.open) {
    return;
  }
  watches_.on_fabric(end, of(StepKind::kAccept), flow.accept.needs);
  const bool is_early = now_.program.queue_pair_of(end).early_notice && is_notice(item);
  if (is_atomic && can_run) {
    run_atomic(end, verb_of(item.item), item.remote, item.value, needs);
    supplies_.add(Supplies::id_of(end, Supplies::kAdditions), 1);
  } else if (!is_reply && (flow.place.open || is_early)) {
    watches_.on_fabric(end, of(StepKind::kPlace), needs);
    place(end, item, needs);
  }
}

void RunAhead::walk_unexecuted(EndId end) {
  const Flow& flow = flows_[end];
  executions_.clear();
  for (const QueueEntry& atomic : now_.directions[end].unexecuted) {
    const bool runs = !is_frozen(atomic.actor) && atomic.ahead <= flow.first_frozen && !flow.locked;
    executions_.push_back({runs, atomic.remote, atomic.actor != 0 ? atomic.actor : flow.serve.needs});
    if (runs) {
      run_atomic(end, verb_of(atomic.item), atomic.remote, atomic.value, executions_.back().needs);
      supplies_.add(Supplies::id_of(end, Supplies::kAdditions), 1);
    }
  }
}

void RunAhead::walk_dues(EndId end) {
  const DirectionView& view = now_.directions[end];
  const DirectionLayout& layout = now_.layout.directions[end];
  const bool has_ids = now_.plan.usage.ends[end].ids_read;
  const uint32_t completions = Supplies::id_of(end, Supplies::kCompletions);
  const uint32_t completed = layout.completions.read_size(now_.state);
  supplies_.add(completions, completed - layout.failures.read(now_.state));
  for (uint32_t index = 0; index < (has_ids ? completed : 0); ++index) {
    add_fact(ids_of(end), {layout.completions.read(now_.state, index, Part::kId)});
  }
  Gate& gate = flows_[end].acknowledge;
  gate.needs = view.acknowledge;
  auto accept = accepts_.begin();
  auto execution = executions_.begin();
  bool served = true;  // The request in hand.
  for (uint32_t index = 0, first = 0; index < view.dues.size() && !stopped(); ++index) {
    const QueueEntry& due = view.dues[index];
    const bool accepted = index < view.accepted;
    const bool executes = due.due == Due::kExecute || due.due == Due::kExecuteOnly;
    Fate fate{true};
    if (!accepted) {
      fate = accept == accepts_.end() ? Fate() : *(due.last ? accept++ : accept);
    } else if (executes) {
      fate = execution == executions_.end() ? Fate() : *execution++;
    }
    if (due.due == Due::kFlush || due.due == Due::kSample) {
      fate.served = fate.served && !is_frozen(due.actor) && !now_.directions[peer_of(end)].error &&
                    (!accepted || due.ahead <= flows_[end].first_frozen);
      fate.needs |= due.actor != 0 ? due.actor : flows_[end].serve.needs;
      sample(end, due, fate);
    }
    if (has_ids) {
      add_fact(ids_of(end), {due.id});
    }
    served = served && fate.served;
    gate.needs |= fate.needs;
    if (due.last) {
      gate.open = gate.open && served;
      return_results(end, std::span(view.dues).subspan(first, index + 1 - first),
                     accepted && !executes ? kNone : fate.word);
      first = index + 1;
      served = true;
    }
  }
}

void RunAhead::sample(EndId end, const QueueEntry& due, const Fate& fate) {
  if (fate.served) {
    watches_.on_fabric(end, of(StepKind::kSample), fate.needs);
    if (due.due == Due::kSample) {
      read(due.remote, fate.needs);
    }
  }
}

// `updated` is the word of an atomic that has yet to run.
void RunAhead::return_results(EndId end, std::span<const QueueEntry> request, uint32_t updated) {
  Gate& gate = flows_[end].acknowledge;
  if (!gate.open) {
    return;
  }
  for (const QueueEntry& due : request) {
    if (is_frozen(due.actor)) {
      gate.open = false;
      continue;
    }
    watches_.on_fabric(end, of(StepKind::kAcknowledge), gate.needs);
    if (due.due == Due::kResult && updated == kNone) {
      write(due.local, due.value, gate.needs);
    } else if (has_local(due.due)) {
      copy(due.due == Due::kSample ? due.remote : updated, due.local, gate.needs);
    }
  }
  if (gate.open) {
    complete(end, request.back().signaled, gate.needs);
    supplies_.add(Supplies::id_of(end, Supplies::kCompletions), request.back().signaled ? 1 : 0);
  }
}

// All that post() could tell the watches of.
Guards RunAhead::possible_by_post(EndId end) const {
  using enum StepKind;
  using enum Condition;
  const Flow& flow = flows_[end];
  if (now_.directions[end].error) {
    return of(kCompletion);
  }
  const auto given = [](bool open, Guards events) { return open ? events : 0; };
  const Guards arrivals = of(kAccept, kNotice) | given(flow.place.open, of(kPlace)) |
                          given(flow.serve.open, of(kSample, kExecute, kPlace)) |
                          given(flow.acknowledge.open, of(kAcknowledge, kCompletion, kRoom));
  return of(kTransmit, kAnswer) | given(watches_.could_fail(end), of(kInError)) |
         given(flow.fetch.open, of(kFetch)) | given(flow.accept.open, arrivals);
}

// Gives a bit for each kind of supply that the request adds to.
uint32_t RunAhead::post(EndId end, const Request& request, Actors needs) {
  const Post& post = *request.post;
  const Flow& flow = flows_[end];
  if (now_.plan.usage.ends[end].ids_read) {
    add_fact(ids_of(end), {request.id, needs});
  }
  if (now_.directions[end].error) {
    watches_.on_fabric(end, of(Condition::kCompletion), needs);
    return 0;
  }
  watches_.on_fabric(end, of(StepKind::kTransmit, StepKind::kAnswer), needs);
  note_request(end, needs);
  for (uint32_t word = 0; has_source(post.verb) && flow.fetch.open && word < post.words; ++word) {
    watches_.on_fabric(end, of(StepKind::kFetch), needs | flow.fetch.needs);
    read(request.local + word, needs | flow.fetch.needs);
  }
  const bool serves = flow.serve.open && !(is_atomic(post.verb) && flow.locked);
  if (!flow.accept.open || (is_atomic(post.verb) && !serves && !now_.plan.directions[end].defers_atomics)) {
    return 0;
  }
  watches_.on_fabric(end, of(StepKind::kAccept), needs | flow.accept.needs);
  if (replies(post.verb) && !serves) {
    return 0;
  }
  uint32_t made = replies(post.verb) ? serve(end, request, needs) : deliver(end, request, needs);
  if (flow.acknowledge.open) {
    complete(end, request.signaled,
             needs | flow.acknowledge.needs | (replies(post.verb) ? flow.serve.needs : 0));
    made |= request.signaled ? 1U << Supplies::kCompletions : 0;
  }
  return made;
}

uint32_t RunAhead::deliver(EndId end, const Request& request, Actors needs) {
  const Post& post = *request.post;
  const Flow& flow = flows_[end];
  needs |= flow.place.needs;
  if (flow.place.open) {
    watches_.on_fabric(end, of(StepKind::kPlace), needs);
    for (uint32_t word = 0; is_write(post.verb) && word < post.words; ++word) {
      if (has_source(post.verb)) {
        copy(request.local + word, request.remote + word, needs);
      } else {
        write(request.remote + word, request.values[word], needs);
      }
    }
  }
  if (post.notice == kNone || !(flow.serve.open || now_.program.queue_pair_of(end).early_notice)) {
    return 0;
  }
  watches_.on_fabric(peer_of(end), of(Condition::kNotice), needs);
  add_fact(notices_of(end), {request.notice, needs});
  return 1U << Supplies::kNotices;
}

uint32_t RunAhead::serve(EndId end, const Request& request, Actors needs) {
  const Post& post = *request.post;
  const Flow& flow = flows_[end];
  needs |= flow.serve.needs;
  if (is_atomic(post.verb)) {
    run_atomic(end, post.verb, request.remote, request.values.back(), needs);
  } else {
    watches_.on_fabric(end, of(StepKind::kSample), needs);
  }
  for (uint32_t word = 0; has_result(post.verb) && word < post.words; ++word) {
    read(request.remote + word, needs);
    if (flow.acknowledge.open) {
      copy(request.remote + word, request.local + word, needs | flow.acknowledge.needs);
    }
  }
  return post.verb == Verb::kFetchAdd ? 1U << Supplies::kAdditions : 0;
}

}  // namespace ringcheck::compiler
