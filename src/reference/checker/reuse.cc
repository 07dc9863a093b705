// A word's message is used once a thread has loaded it and has then delivered, or made progress. A word is
// reused if a remote write changes it after that, and it is used again. If no such thread loads its array, it
// is enough that a second remote write changes it. A retry can look the same, so runs with faults or repeated
// packets speak only of the arrays that nothing writes without them. A word of a source array is reused if
// one of its fields is filled and taken twice. To fill is to change to a value other than the first. Both
// fills must be by one statement, since another may only mark the slot as free; those with a fixed index
// count as one. A verb takes a word when it is posted. But a `read` may only be polling, so if a thread that
// makes progress loads where it lands, it takes the word once that is used. Such a thread may scan slots, so
// the readers must also have made progress more often than they have taken slots.
#include "reference/checker/reuse.h"

#include <array>
#include <map>
#include <random>
#include <utility>

#include "base/interruption.h"
#include "language/frontend.h"
#include "language/length/length.h"
#include "reference/fabric/fabric.h"
#include "reference/fabric/sample_steps.h"

namespace ringcheck {
namespace {

constexpr uint64_t kWitnessRuns = 8;
constexpr uint64_t kWitnessSteps = 4'000;  // Of a run, since it last wrote a word for the first time.
constexpr int64_t kMostWitnessSteps = 1'000'000;
// A step counts once more for so many statements, choices or actors that it goes through.
constexpr uint64_t kWorkOfWitnessStep = 32;
constexpr uint64_t kStepsAfterDone = 200;
// Where the length is `any`, the runs have enough messages to lap with so many in each slot.
constexpr std::array<int64_t, 3> kMessagesInASlot = {1, 16, 256};

bool is_progress(const Program& program, const Instruction& at) {
  return at.code == (program.has_progress ? Code::kProgress : Code::kDeliver);
}

bool may_repeat_a_write(Step step) {
  return is_fault(step.kind) || step.kind == StepKind::kRepeatWord || step.kind == StepKind::kResendWord;
}

bool is_arrival(Step step) { return step.kind == StepKind::kPlace || step.kind == StepKind::kAccept; }

const WordRef* source_of(const Instruction& at) {
  if (at.code != Code::kPost) return nullptr;
  return is_read(at.post.verb) ? &at.post.remote : has_source(at.post.verb) ? &at.post.local : nullptr;
}

// A row of the array, or what one `read` takes, unless that is all of it.
uint32_t words_of_slot(const Array& array, const Post& read) {
  return std::max(array.shape.size() > 1 ? array.shape.back() : 1, read.words < array.size ? read.words : 1);
}

// A bit for each. A word that is no record is one field.
uint64_t filled_fields(const Program& program, const Array& array, int64_t old, int64_t value) {
  int64_t initial = array.initial;
  if (array.type.notation == kNone || program.notations[array.type.notation].fields.empty())
    return value != old && value != initial ? 1 : 0;
  uint64_t filled = 0;
  for (const auto& [name, type] : program.notations[array.type.notation].fields) {
    const int64_t values = type.high - type.low + 1;
    filled = 2 * filled + (value % values != old % values && value % values != initial % values ? 1 : 0);
    for (int64_t* record : {&initial, &old, &value}) *record /= values;
  }
  return filled;
}

struct WitnessedStep final : Observer {
  void reached(uint32_t /*point*/) override { ++statements; }
  void wrote(uint32_t address, int64_t value) override { writes.push_back({address, value}); }

  uint64_t statements = 0;
  std::vector<BufferedStore> writes;
};

class ReuseWitness {
 public:
  explicit ReuseWitness(const Program& program)
      : program_(program), fabric_(program), random_(program.words) {
    for (const Thread& thread : program.threads) {
      if (std::ranges::none_of(thread.code, [&](const auto& at) { return is_progress(program, at); }))
        continue;
      for (const Instruction& at : thread.code) {
        if (reads_word(at.code)) consumed_arrays_.insert(at.word.array);
      }
    }
  }

  std::set<uint32_t> find(std::set<uint32_t> arrays) {
    open_ = std::move(arrays);
    for (const bool with_faults : {false, true}) {
      for (uint64_t run = 0; run < kWitnessRuns && !open_.empty(); ++run) walk(with_faults, run % 2 == 1);
      std::erase_if(open_, [&](uint32_t array) { return written_arrays_.contains(array); });
    }
    return reused_;
  }

 private:
  enum class Word : uint8_t { kUnwritten, kWritten, kUsed, kRewritten };
  struct Fields {
    uint64_t filled = 0;  // Since a verb was last posted for the word.
    uint64_t posted = 0;  // Since it was last taken.
    uint64_t taken = 0;
  };

  // Of a source array whose words are taken by use.
  struct Readers {
    uint32_t slot_words = 1;
    std::set<uint32_t> threads;
    std::set<uint32_t> slots;
    uint64_t uses = 0;
    bool took_twice = false;
  };

  // With `slow_writes`, readers mostly see each value.
  void walk(bool with_faults, bool slow_writes) {
    words_.assign(program_.words, Word::kUnwritten);
    fields_.assign(program_.words, {});
    storers_.clear();
    loaded_.assign(program_.threads.size(), {});
    source_at_.clear();
    readers_.clear();
    loaded_sources_.assign(program_.threads.size(), {});
    idle_ = 0;
    State state;
    bool running = fabric_.start(state).ok();
    memory_.assign(state.memory.begin(), state.memory.end());
    for (; running && !open_.empty() && budget_ > 0 && idle_ < kWitnessSteps; --budget_, ++idle_) {
      Interruptible::end_if_stopped();
      std::vector<Step> steps = sample_steps(fabric_, state, random_);
      charge(steps.size() + program_.threads.size() + program_.queue_pairs.size() +
             (program_.invariants.empty() ? 0 : program_.exprs.size() / kWorkOfWitnessStep));
      if (!with_faults) std::erase_if(steps, may_repeat_a_write);
      if (steps.empty() || (idle_ > kStepsAfterDone && fabric_.done(state))) return;
      Step step = steps[random_() % steps.size()];
      for (int draw = 0; slow_writes && draw < 3 && is_arrival(step); ++draw)
        step = steps[random_() % steps.size()];
      running = take(state, step);
    }
  }

  void charge(uint64_t work) { budget_ -= static_cast<int64_t>(work / kWorkOfWitnessStep); }

  bool take(State& state, Step step) {
    const bool delivers =
        step.kind == StepKind::kThread && fabric_.instruction(state, step.actor).code == Code::kDeliver;
    const Instruction* at =
        step.kind == StepKind::kThread ? &fabric_.instruction(state, step.actor) : nullptr;
    if (at != nullptr) {
      if (at->code == Code::kStore && sources_.contains(at->word.array))
        storers_[{fabric_.address(state, step.actor, at->word),
                  fabric_.operand(state, step.actor, at->value)}] = at;
      note_load(state, step.actor);
      note_post(state, step.actor);
    }
    WitnessedStep effects;
    const Outcome outcome = fabric_.apply(state, step, &effects);
    charge(effects.statements);
    for (const auto& write : effects.writes) {
      const int64_t old = std::exchange(memory_[write.address], write.value);
      if (step.kind != StepKind::kThread && step.kind != StepKind::kCommitStore) {
        note_write(write.address, old != write.value);
      } else {
        note_store(write.address, old, write.value,
                   at != nullptr ? at : storers_[{write.address, write.value}]);
      }
    }
    if (step.kind == StepKind::kThread && outcome.progress) {
      note_progress(step.actor);
      if (delivers || fabric_.instruction(state, step.actor).code != Code::kEnd) count_use(step.actor);
    }
    return outcome.ok();
  }

  void note_load(const State& state, uint32_t thread) {
    const Instruction& at = fabric_.instruction(state, thread);
    if (!reads_word(at.code)) return;
    const uint32_t address = fabric_.address(state, thread, at.word);
    loaded_[thread][address] = words_[address];
    if (!source_at_.contains(address)) return;
    const uint32_t source = loaded_sources_[thread][address] = source_at_.at(address);
    if (memory_[address] == memory_[source]) note_posted(source);  // It may have been filled since the post.
  }

  void note_progress(uint32_t thread) {
    for (const auto& [address, word] : std::exchange(loaded_[thread], {})) {
      if (word == Word::kRewritten) note_reuse(address);
      if (word == Word::kWritten && words_[address] == Word::kWritten) words_[address] = Word::kUsed;
    }
    for (const auto& [landing, source] : std::exchange(loaded_sources_[thread], {})) {
      const uint32_t array = fabric_.array_of(source);
      Readers& readers = readers_[array];
      readers.threads.insert(thread);
      if (std::ranges::any_of(fields_[source], [](const auto& fill) { return fill.second.posted != 0; }))
        readers.slots.insert((source - program_.arrays[array].first) / readers.slot_words);
      readers.took_twice |= takes_again(source);
    }
  }

  void count_use(uint32_t thread) {
    for (auto& [array, readers] : readers_) {
      readers.uses += readers.threads.count(thread);
      if (readers.took_twice && readers.uses > readers.slots.size()) note_reuse(program_.arrays[array].first);
    }
  }

  void note_write(uint32_t address, bool changes) {
    written_arrays_.insert(fabric_.array_of(address));
    if (words_[address] == Word::kUnwritten) {
      words_[address] = Word::kWritten;
      idle_ = 0;
    } else if (changes && !consumed_arrays_.contains(fabric_.array_of(address))) {
      note_reuse(address);
    } else if (changes && words_[address] == Word::kUsed) {
      words_[address] = Word::kRewritten;
    }
  }

  void note_post(const State& state, uint32_t thread) {
    const Instruction& at = fabric_.instruction(state, thread);
    const WordRef* source = source_of(at);
    if (source == nullptr) return;
    const uint32_t first = fabric_.address(state, thread, *source);
    const bool awaits_use = is_read(at.post.verb) && at.post.local.array != kNone &&
                            consumed_arrays_.contains(at.post.local.array);
    if (awaits_use) {
      uint32_t& slot_words = readers_[source->array].slot_words;
      slot_words = std::max(slot_words, words_of_slot(program_.arrays[source->array], at.post));
    }
    for (uint32_t word = 0; word < at.post.words; ++word) {
      note_posted(first + word);
      if (awaits_use) {
        source_at_[fabric_.address(state, thread, at.post.local) + word] = first + word;
      } else if (takes_again(first + word)) {
        note_reuse(first + word);
      }
    }
  }

  void note_posted(uint32_t address) {
    for (auto& [statement, fields] : fields_[address]) fields.posted |= std::exchange(fields.filled, 0);
  }

  bool takes_again(uint32_t address) {
    bool is_again = false;
    for (auto& [statement, fields] : fields_[address]) {
      is_again |= (fields.posted & fields.taken) != 0;
      fields.taken |= std::exchange(fields.posted, 0);
    }
    return is_again;
  }

  void note_store(uint32_t address, int64_t old, int64_t value, const Instruction* statement) {
    const uint32_t array = fabric_.array_of(address);
    const uint64_t filled =
        sources_.contains(array) ? filled_fields(program_, program_.arrays[array], old, value) : 0;
    if (filled == 0) return;
    written_arrays_.insert(array);
    if (fields_[address].empty()) idle_ = 0;
    const ExprId index = statement == nullptr ? kNone : statement->word.index;
    const bool picks_slot =
        index != kNone && program_.exprs[index].range.low != program_.exprs[index].range.high;
    fields_[address][picks_slot ? statement : nullptr].filled |= filled;
  }

  void note_reuse(uint32_t address) {
    if (open_.erase(fabric_.array_of(address)) > 0) reused_.insert(fabric_.array_of(address));
  }

  const Program& program_;
  const Fabric fabric_;
  std::mt19937_64 random_;
  const std::set<uint32_t> sources_ = source_arrays(program_);
  std::set<uint32_t> consumed_arrays_;
  std::set<uint32_t> written_arrays_;
  std::set<uint32_t> open_;
  std::set<uint32_t> reused_;
  int64_t budget_ = kMostWitnessSteps;

  // Of the run.
  std::vector<Word> words_;
  std::vector<std::map<const Instruction*, Fields>> fields_;  // By word, and by the statement that filled it.
  std::map<std::pair<uint32_t, int64_t>, const Instruction*> storers_;  // The last, by word and value.
  std::vector<int64_t> memory_;
  std::vector<std::map<uint32_t, Word>> loaded_;  // What each thread has loaded since its last progress.
  std::map<uint32_t, uint32_t> source_at_;        // By the word in which a `read` of it lands.
  std::vector<std::map<uint32_t, uint32_t>> loaded_sources_;  // The same, as each thread has loaded them.
  std::map<uint32_t, Readers> readers_;
  uint64_t idle_ = 0;
};

}  // namespace

std::set<uint32_t> source_arrays(const Program& program) {
  std::set<uint32_t> sources;
  std::set<uint32_t> stored;
  std::set<uint32_t> targets;
  for (const Thread& thread : program.threads) {
    for (const Instruction& at : thread.code) {
      if (writes_word(at.code)) stored.insert(at.word.array);
      if (const WordRef* source = source_of(at)) sources.insert(source->array);
      if (at.code == Code::kPost && has_target(at.post.verb)) targets.insert(at.post.remote.array);
    }
  }
  std::erase_if(sources, [&](uint32_t array) {
    return !stored.contains(array) || targets.contains(array) || program.arrays[array].shape.empty();
  });
  return sources;
}

std::set<uint32_t> reused_arrays(const Program& program, const std::set<uint32_t>& arrays) {
  if (arrays.empty()) return {};
  if (!has_any_length(program)) return ReuseWitness(program).find(arrays);
  int64_t slots = 0;
  for (const uint32_t array : arrays) slots = std::max<int64_t>(slots, program.arrays[array].size);
  std::set<uint32_t> reused;
  std::set<uint32_t> open = arrays;
  for (const int64_t in_a_slot : kMessagesInASlot) {
    const std::optional<Program> lapping =
        program_at_length(program, telling_length(program) + 2 * slots * in_a_slot);
    if (lapping) reused.merge(reused_arrays(*lapping, open));
    std::erase_if(open, [&](uint32_t array) { return reused.contains(array); });
    if (open.empty()) break;
  }
  return reused;
}

}  // namespace ringcheck
