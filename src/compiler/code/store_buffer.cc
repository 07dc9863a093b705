#include "compiler/code/store_buffer.h"

#include "compiler/code/buffered_calls.h"
#include "compiler/code/date_code.h"
#include "compiler/code/memory_code.h"
#include "compiler/code/native_rule.h"
#include "compiler/code/signal_code.h"

namespace ringcheck::compiler {
namespace {

PostOperands operands_of(const Post& post, const OperandValues& values) {
  const auto value = [&](const ExprId& operand) { return operand == kNone ? 0 : values.at(&operand); };
  PostOperands operands{value(post.remote.index), value(post.local.index), {},
                        value(post.notice),       value(post.signaled),    value(post.fence),
                        value(post.id),           value(post.key)};
  for (const ExprId& each : post.values) {
    operands.values.push_back(value(each));
  }
  return operands;
}

}  // namespace

StoreBuffer::StoreBuffer(const Codegen& codegen, uint32_t thread)
    : codegen_(codegen),
      code_(codegen.code),
      thread_(thread),
      state_(codegen.layout.threads[thread]),
      sites_(codegen.plan.buffered_posts[thread]) {}

Value StoreBuffer::load(uint32_t array, Value index) const {
  const Cell loaded = code_.cell(codegen_.layout.memory[array].get(code_, index));
  if (state_.stored.has(array)) {
    code_.for_range(0, state_.stores.size(code_), [&](Value entry) {
      const Value matches =
          state_.stores.get(code_, entry, Part::kAddress) == index + state_.stored.base(array);
      loaded.set(select(matches, state_.stores.get(code_, entry, Part::kValue), loaded.get()));
    });
  }
  return loaded.get();
}

void StoreBuffer::store(uint32_t array, Value index, Value value) const {
  state_.stores.push(code_, {{Part::kAddress, index + state_.stored.base(array)}, {Part::kValue, value}});
}

Value StoreBuffer::holds(uint32_t array, Value index) const {
  const Cell found = code_.cell(0);
  if (!state_.stored.has(array)) {
    return 0;
  }
  code_.for_range(0, state_.stores.size(code_), [&](Value entry) {
    found.set(found.get() ||
              state_.stores.get(code_, entry, Part::kAddress) == index + state_.stored.base(array));
  });
  return found.get();
}

void StoreBuffer::fence() const {
  const Value size = codegen_.program.cpu == Cpu::kArm ? state_.stores.size(code_) : 0;
  code_.when(size, [&] { state_.stores.set(code_, size - 1, Part::kFence, 1); });
}

void StoreBuffer::post(Pc pc, EndId end, const DirectionCode& direction, const OperandValues& values) const {
  const Instruction& at = codegen_.program.threads[thread_].code[pc];
  const PostBufferLayout& buffered = state_.buffered;
  const Value ahead = sites_.contains(pc) ? state_.stores.size(code_) : 0;
  const auto join_buffer = [&] {
    fence();
    buffer_call(codegen_, thread_, at, end, 1);
    size_t slot = 0;
    for (const auto& [operand, type] : saved_operands(codegen_.program, at)) {
      buffered.operands[slot++].set(code_, buffered.posts.size(code_), values.at(operand) - type.low);
    }
    buffered.posts.push(
        code_, {{Part::kKind, std::distance(sites_.begin(), sites_.find(pc))}, {Part::kAhead, ahead}});
    buffered.places.at(end).add(code_, 1);
  };
  code_.when(ahead, join_buffer, [&] { direction.post(at.post, operands_of(at.post, values)); });
}

// Gives the wake set.
int64_t StoreBuffer::send_oldest_post(const std::vector<DirectionCode>& directions) const {
  const PostBufferLayout& buffered = state_.buffered;
  int64_t wakes = 0;
  int64_t site = 0;
  for (const Pc pc : sites_) {
    const Instruction& at = codegen_.program.threads[thread_].code[pc];
    code_.when(buffered.posts.get(code_, 0, Part::kKind) == site++, [&] {
      OperandValues values = {{&at.pick.index, 0}};
      size_t slot = 0;
      for (const auto& [operand, type] : saved_operands(codegen_.program, at)) {
        values[operand] = buffered.operands[slot++].get(code_, 0) + type.low;
      }
      for (size_t i = 0; i < at.pick.ids.size(); ++i) {
        const DirectionCode& direction = directions[at.pick.ids[i]];
        code_.when(values[&at.pick.index] == i, [&] {
          buffered.places.at(at.pick.ids[i]).add(code_, -1);
          direction.post(at.post, operands_of(at.post, values));
        });
        wakes |= direction.wake_self() | direction.wake_senders();
      }
    });
  }
  buffered.posts.remove(code_, 0);
  for (const Column& operand : buffered.operands) {
    operand.remove(code_, 0);
  }
  return wakes;
}

void StoreBuffer::commit(Value store, const std::vector<DirectionCode>& directions) const {
  const Queue& stores = state_.stores;
  const Queue& posts = state_.buffered.posts;
  code_.leave_if(store.is(0) ? 0 : store >= stores.size(code_), kNoMoreChoices);
  const Value address = stores.get(code_, store, Part::kAddress);
  if (!store.is(0)) {
    code_.for_range(0, store, [&](Value older) {
      code_.leave_if(stores.get(code_, older, Part::kFence), kNoMoreChoices);
      code_.leave_if(stores.get(code_, older, Part::kAddress) == address, kTryNextChoice);
      for (const uint32_t lock : state_.locks) {
        code_.leave_if(address == lock, kTryNextChoice);
      }
    });
    stores.set(code_, store - 1, Part::kFence, stores.get(code_, store, Part::kFence));
  }
  codegen_.for_word(state_.stored, address, [&](uint32_t array, Value index) {
    write_word(codegen_, array, index, stores.get(code_, store, Part::kValue), thread_);
    if (const uint32_t pool = codegen_.program.arrays[array].doorbell_of; pool != kNone) {
      post_receive(codegen_, pool);
    }
  });
  DateCode(codegen_, thread_).renumber();
  const int64_t viewers = pass_on_calls(codegen_, directions, thread_, store);
  shorten_lags(codegen_, thread_);
  stores.remove(code_, store);
  const Cell wakes = code_.cell(codegen_.wake_thread(thread_));
  if (!sites_.empty()) {
    code_.for_range(0, posts.size(code_), [&](Value index) {
      posts.set(code_, index, Part::kAhead, posts.get(code_, index, Part::kAhead) - 1);
    });
    code_.repeat_while([&] { return posts.size(code_) != 0 && posts.get(code_, 0, Part::kAhead) == 0; },
                       [&] { wakes.set(send_oldest_post(directions) | codegen_.wake_thread(thread_)); });
  }
  code_.leave(wakes.get() | viewers);
}

// The rules.

namespace {

constexpr auto kStoreBufferTable = std::to_array<NativeRule>({
    {.kind = ActionKind::kCommitStore,
     .exists =
         [](const Site& at) {
           return only_if(at.layout.threads[at.actor].stores.capacity() != 0,
                          stores_that_can_commit(at.program) > 1);
         },
     .may_be_enabled =
         [](const Writing& at) {
           return at.layout.threads[at.actor].stores.size(at.code) > at.action.choice;
         },
     .fire = [](const Writing& at,
                Value choice) { StoreBuffer(at.codegen, at.actor).commit(choice, at.directions); },
     .is_pulled = true},
});

}  // namespace

constinit const std::span<const NativeRule> kStoreBufferRules = kStoreBufferTable;

}  // namespace ringcheck::compiler
