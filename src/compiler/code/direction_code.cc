// What threads do to a direction: post, poll, receive and settle.
#include "compiler/code/direction_code.h"

#include "compiler/code/buffered_calls.h"

namespace ringcheck::compiler {

DirectionCode::DirectionCode(const Codegen& codegen, EndId end)
    : codegen_(codegen),
      code_(codegen.code),
      end_(end),
      queue_pair_(codegen.program.queue_pair_of(end)),
      plan_(codegen.plan.directions[end]),
      state_(codegen.layout.directions[end]) {}

Value DirectionCode::call(Routine routine, Value argument, const Emitter::Body& body) {
  if (!routines_.contains(routine)) {
    routines_[routine] = code_.define("", body);
  }
  return code_.call(routines_[routine], argument);
}

Value DirectionCode::has_any(const std::vector<const Column*>& columns) const {
  Value any = 0;
  for (const Column* column : columns) {
    any = any | column->get(code_);
  }
  return any != 0;
}

int64_t DirectionCode::wake_senders(uint32_t except_thread) const {
  ThreadSet senders = codegen_.plan.usage.ends[end_].threads(&EndUse::waits_for, kOfSendQueue);
  senders.erase(except_thread);
  return codegen_.wake_threads(senders);
}

int64_t DirectionCode::wake_receivers() const {
  return codegen_.wake_threads(
      codegen_.plan.usage.ends[peer_of(end_)].threads(&EndUse::waits_for, kOfArrivals));
}

Value DirectionCode::buffered_places(uint32_t except_thread) const {
  Value places = 0;
  for (uint32_t thread = 0; thread < codegen_.layout.threads.size(); ++thread) {
    const std::map<EndId, Column>& kept = codegen_.layout.threads[thread].buffered.places;
    places = places + (thread != except_thread && kept.contains(end_) ? kept.at(end_).get(code_) : 0);
  }
  return places;
}

Value DirectionCode::has_room(uint32_t thread) const {
  const Value freed = hidden_from(codegen_, thread, Code::kPoll, end_);
  const Value filled = hidden_from(codegen_, thread, Code::kPost, end_);
  return state_.places.get(code_) + buffered_places() + freed - filled < queue_pair_.depth;
}

void DirectionCode::complete(Value id) const {
  state_.completions.push(code_, {{Part::kId, id}, {Part::kPlaces, state_.unsignaled.get(code_) + 1}});
  state_.unsignaled.set(code_, 0);
}

void DirectionCode::push_items(const Post& post, const PostOperands& operands, Value fenced_by) const {
  if (queue_pair_.is_srd()) {
    return push_pieces(post, operands);
  }
  if (queue_pair_.is_ud()) {
    return send_datagram(operands.notice);
  }
  const auto push = [&](Item kind, bool last, Queue::Entry entry) {
    entry.insert(entry.end(), {{Part::kKind, state_.item_kinds.code(kind)},
                               {Part::kLast, last ? 1 : 0},
                               {Part::kStrict, post.strict && kind != Item::kImmediate ? 1 : 0},
                               {Part::kUnseen, unseen_now()},
                               {Part::kFence, std::exchange(fenced_by, 0)}});
    if (kind != Item::kImmediate) {
      add_grant(post, operands, entry);
    }
    state_.items.push(code_, entry);
  };
  const auto target = [&](uint32_t word) {
    return std::pair(Part::kAddress, operands.remote + (state_.targets.base(post.remote.array) + word));
  };
  for (uint32_t word = 0; word < post.words; ++word) {
    const bool last = word + 1 == post.words && post.notice == kNone;
    if (is_inline(post.verb)) {
      push(Item::kWord, last, {target(word), {Part::kValue, operands.values[word]}});
    } else if (has_source(post.verb)) {
      const Value source = operands.local + (state_.sources.base(post.local.array) + word);
      push(Item::kSource, last, {target(word), {Part::kValue, source + state_.items.low(Part::kValue)}});
    }
  }
  if (is_sampled(post.verb)) {
    push(Item::kProbe, true, {});
  } else if (is_atomic(post.verb)) {
    Queue::Entry entry = {target(0), {Part::kValue, operands.values.back()}};
    if (operands.values.size() > 1) {
      entry.emplace_back(Part::kExpected, operands.values.front());
    }
    push(atomic_item(post.verb), true, entry);
  } else if (post.notice != kNone) {
    push(is_send(post.verb) ? Item::kNotice : Item::kImmediate, true, {{Part::kValue, operands.notice}});
  }
}

void DirectionCode::push_dues(const Post& post, const PostOperands& operands) const {
  const Due kind = first_due(codegen_.plan, end_, post);
  const uint32_t entries = kind == Due::kSample ? post.words : 1;
  for (uint32_t word = 0; word < entries; ++word) {
    Queue::Entry entry = {{Part::kKind, state_.due_kinds.code(kind)},
                          {Part::kLast, word + 1 == entries ? 1 : 0},
                          {Part::kSignaled, operands.signaled},
                          {Part::kUnseen, unseen_now()},
                          {Part::kId, operands.id}};
    if (kind == Due::kSample) {
      entry.emplace_back(Part::kAddress, operands.remote + (state_.sampled.base(post.remote.array) + word));
      add_grant(post, operands, entry);
    }
    if (post.covers != 0) {
      const uint32_t first =
          post.remote.array == kNone ? 0 : codegen_.program.arrays[post.remote.array].first;
      entry.insert(entry.end(), {{Part::kExpected, operands.remote + first},
                                 {Part::kPlaces, post.covers},
                                 {Part::kPersists, post.persists ? 1 : 0}});
    }
    if (has_local(kind)) {
      entry.emplace_back(Part::kLocal, operands.local + (state_.results.base(post.local.array) + word));
    }
    state_.requests.push(code_, entry);
  }
}

void DirectionCode::post(const Post& post, const PostOperands& operands) const {
  state_.places.add(code_, 1);
  const auto join_queue = [&] {
    const Cell replies_due = code_.cell(0);
    code_.when(plan_.fences ? operands.fence : 0, [&] {
      code_.for_range(0, state_.requests.size(code_), [&](Value index) {
        replies_due.set(replies_due.get() + (due(index, Part::kLast) && !due_is(index, Due::kNothing)));
      });
    });
    code_.when(!(plan_.drops_packets && reaches_no_responder()), [&] {
      push_items(post, operands, select(replies_due.get() > answered(), replies_due.get(), 0));
    });
    push_dues(post, operands);
    note_post();
  };
  code_.when(!error(), join_queue,
             [&] { code_.when(!state_.silent.get(code_), [&] { post_in_error(operands.id); }); });
}

std::pair<Value, Value> DirectionCode::take_completion() const {
  const Queue& completions = state_.completions;
  const Value id = completions.get(code_, 0, Part::kId);
  const Value failed =
      codegen_.plan.can_fail[end_] ? completions.size(code_) == state_.failures.get(code_) : 0;
  const Value first = state_.first_failure.get(code_);
  const Value own = completions.get(code_, 0, Part::kKind);  // The status of one that fails alone.
  state_.places.add(code_, 0 - completions.get(code_, 0, Part::kPlaces));
  state_.failures.add(code_, 0 - failed);
  state_.first_failure.set(code_, select(failed, 0, first));
  completions.remove(code_, 0);
  return {select(failed, select(first == 0, kFlushed, first + (first >= kFlushed)), own), id};
}

Value DirectionCode::take_notice() const {
  const Value notice = state_.notices.get(code_, 0, Part::kValue);
  state_.notices.remove(code_, 0);
  return notice;
}

void DirectionCode::begin_settle(uint32_t thread) const {
  state_.settles.at(thread).set(code_, placing());
  state_.settle_atomics.at(thread).set(code_, unexecuted());
  state_.settle_notices.at(thread).set(code_, delayed());
}

Value DirectionCode::is_settling(uint32_t thread) const {
  return state_.settles.at(thread).get(code_) || state_.settle_atomics.at(thread).get(code_) ||
         state_.settle_notices.at(thread).get(code_);
}

}  // namespace ringcheck::compiler
