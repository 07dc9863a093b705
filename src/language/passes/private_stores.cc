// A full store buffer makes a thread wait until its oldest store has reached memory. If nothing else can ever
// look at the words that the thread stores to, and it has no call to push out behind them, nobody can tell
// when that was. So for this thread any larger buffer allows the same runs, and its waiting counts against
// `stores` only for the depth of a trace.
#include <algorithm>
#include <span>

#include "language/passes/passes.h"
#include "language/traverse.h"

namespace ringcheck::language {
namespace {

// Who can touch each word of memory.
class WordUsers {
 public:
  static constexpr uint32_t kMany = kNone - 1;

  explicit WordUsers(const Program& program) : program_(program), users_(program.words, kNone) {}

  void add(uint32_t user, const WordRef& word, uint32_t words = 1) {
    for (uint32_t& known : users_of(word, words)) known = known == kNone || known == user ? user : kMany;
  }
  bool is_only(uint32_t user, const WordRef& word) {
    return std::ranges::all_of(users_of(word, 1), [&](uint32_t known) { return known == user; });
  }

 private:
  std::span<uint32_t> users_of(const WordRef& word, uint32_t words) {
    if (word.array == kNone) return {};
    const auto [first, last] = addresses_of(program_, word, words);
    return std::span(users_).subspan(first, last - first + 1);
  }

  const Program& program_;
  std::vector<uint32_t> users_;
};

}  // namespace

std::vector<std::vector<bool>> find_shared_writes(const Program& program) {
  WordUsers users(program);
  for (uint32_t thread = 0; thread < program.threads.size(); ++thread) {
    for (const Instruction& at : program.threads[thread].code) {
      users.add(pool_rung_by(program, at) == kNone ? thread : WordUsers::kMany, at.word);
      users.add(WordUsers::kMany, at.post.remote, at.post.words);
      users.add(WordUsers::kMany, at.post.local, at.post.words);
    }
  }
  // A `final` is judged only once every buffer is empty.
  for (const auto* properties : {&program.invariants, &program.covers}) {
    for (const Property& property : *properties) {
      for_each_part(program, property.holds, [&](const Expr& part) {
        if (part.op == Op::kWord) users.add(WordUsers::kMany, {static_cast<uint32_t>(part.value), part.a});
      });
    }
  }
  std::vector<std::vector<bool>> shared(program.threads.size());
  for (uint32_t thread = 0; thread < program.threads.size(); ++thread) {
    for (const Instruction& at : program.threads[thread].code) {
      shared[thread].push_back(writes_word(at.code) && !users.is_only(thread, at.word));
    }
  }
  return shared;
}

void find_private_stores(Program& program) {
  const std::vector<std::vector<bool>> shared = find_shared_writes(program);
  for (uint32_t id = 0; id < program.threads.size(); ++id) {
    Thread& thread = program.threads[id];
    thread.stores_privately = thread.buffered_calls.empty() && !thread.buffers_signals &&
                              std::ranges::count(shared[id], true) == 0 &&
                              std::ranges::count(thread.code, Code::kPost, &Instruction::code) == 0;
  }
}

}  // namespace ringcheck::language
