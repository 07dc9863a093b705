#include "compiler/code/store_buffer.h"

namespace ringcheck::compiler {
namespace {

PostOperands operands_of(const Post& post, const OperandValues& values) {
  const auto value = [&](const ExprId& operand) { return operand == kNone ? 0 : values.at(&operand); };
  PostOperands operands{
      value(post.remote.index), value(post.local.index), {}, value(post.notice), value(post.signaled),
      value(post.fence),        value(post.id)};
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

void StoreBuffer::post(Pc pc, EndId end, const DirectionCode& direction, const OperandValues& values) const {
  const Instruction& at = codegen_.program.threads[thread_].code[pc];
  const PostBufferLayout& buffered = state_.buffered;
  const Value ahead = sites_.contains(pc) ? state_.stores.size(code_) : 0;
  const auto join_buffer = [&] {
    size_t slot = 0;
    for (const auto& [operand, type] : saved_operands(codegen_.program, at)) {
      buffered.operands[slot++].fill(code_, buffered.posts.size(code_), values.at(operand) - type.low);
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

void StoreBuffer::commit(const std::vector<DirectionCode>& directions) const {
  const Queue& stores = state_.stores;
  const Queue& posts = state_.buffered.posts;
  codegen_.for_word(state_.stored, stores.get(code_, 0, Part::kAddress), [&](uint32_t array, Value index) {
    codegen_.layout.memory[array].set(code_, index, stores.get(code_, 0, Part::kValue));
  });
  stores.remove(code_, 0);
  const Cell wakes = code_.cell(codegen_.wake_thread(thread_));
  if (!sites_.empty()) {
    code_.for_range(0, posts.size(code_), [&](Value index) {
      posts.set(code_, index, Part::kAhead, posts.get(code_, index, Part::kAhead) - 1);
    });
    code_.repeat_while([&] { return posts.size(code_) != 0 && posts.get(code_, 0, Part::kAhead) == 0; },
                       [&] { wakes.set(send_oldest_post(directions) | codegen_.wake_thread(thread_)); });
  }
  code_.leave(wakes.get());
}

}  // namespace ringcheck::compiler
