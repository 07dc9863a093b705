// Compares the visited set's table with one of 8-byte entries.
// Usage: table_bench buckets|words STATES TABLES BUDGET_OR_TABLE_MB
#include <fmt/core.h>
#include <sys/mman.h>

#include <chrono>
#include <deque>
#include <string>
#include <utility>

#include "base/error.h"
#include "shard/keys.h"
#include "shard/table.h"

namespace ringcheck::shard {
namespace {

// Holds 64 bits of a fingerprint, in a slot chosen by the other 32. Those are not kept, so it cannot grow.
class WordTable {
 public:
  explicit WordTable(size_t bytes)
      : slots_(bytes / 8),
        words_(static_cast<uint64_t*>(
            mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0))) {
    madvise(words_, bytes, MADV_HUGEPAGE);
  }

  void clear() { std::fill_n(words_, slots_, 0); }
  [[gnu::always_inline]] void prefetch(Fingerprint fingerprint) const {
    __builtin_prefetch(words_ + home(fingerprint), 1);
    __builtin_prefetch(words_ + home(fingerprint) + 8, 1);
  }

  Insertion insert(Fingerprint fingerprint) {
    for (size_t slot = home(fingerprint);; slot = slot + 1 == slots_ ? 0 : slot + 1) {
      if (words_[slot] == fingerprint.high) return Insertion::kPresent;
      if (words_[slot] == 0) {
        words_[slot] = fingerprint.high;
        return Insertion::kNew;
      }
      ++comparisons;
    }
  }

  uint64_t comparisons = 0;

 private:
  size_t home(Fingerprint fingerprint) const { return (fingerprint.low * slots_) >> 32; }

  size_t slots_;
  uint64_t* words_;
};

// Tables get uneven shares: the last has three times the states of the first.
double share_of(size_t table, size_t tables) {
  return (1 + 2.0 * (static_cast<double>(table) + 0.5) / static_cast<double>(tables)) / 2 /
         static_cast<double>(tables);
}

// Every fifth probe of a batch repeats an earlier one.
template <typename AnyTable>
void fill(std::deque<AnyTable>& tables, size_t states) {
  std::vector<AnyTable*> choices;
  for (size_t table = 0; table < tables.size(); ++table) {
    choices.insert(choices.end(), static_cast<size_t>(share_of(table, tables.size()) * 16384),
                   &tables[table]);
  }
  KeyStream random(1);
  std::array<std::pair<AnyTable*, Fingerprint>, 100> batch{};
  const auto start = std::chrono::steady_clock::now();
  size_t found = 0;
  for (size_t made = 0; made < states; made += 80) {
    for (size_t index = 0; index < batch.size(); ++index) {
      const uint64_t bits = random.next();
      batch[index] = {choices[((bits >> 32) * choices.size()) >> 32],
                      {random.next(), static_cast<uint32_t>(bits)}};
      if (index % 5 == 4) batch[index] = batch[bits % index];
      batch[index].first->prefetch(batch[index].second);
    }
    for (const auto& [table, fingerprint] : batch)
      found += table->insert(fingerprint) == Insertion::kNew ? 1 : 0;
  }
  ensure(found == states, "wrong count");
  const std::chrono::duration<double, std::nano> time = std::chrono::steady_clock::now() - start;
  fmt::print("{:.1f} ns a state, ", time.count() / static_cast<double>(states));
}

void run(const std::string& kind, size_t states, size_t count, size_t bytes) {
  const auto per_state = [&](size_t amount) {
    return static_cast<double>(amount) / static_cast<double>(states);
  };
  std::deque<WordTable> words;
  for (size_t table = 0; kind == "words" && table < count; ++table) {
    words.emplace_back(static_cast<size_t>(share_of(table, count) * static_cast<double>(bytes)));
  }
  for (const char* memory : {"fresh", "reused"}) {
    fmt::print("{} memory: ", memory);
    if (kind == "words") {
      size_t comparisons = 0;
      for (WordTable& table : words) {
        if (std::exchange(table.comparisons, 0) > 0) table.clear();
      }
      fill(words, states);
      for (const WordTable& table : words) comparisons += table.comparisons;
      fmt::print("{:.1f} bytes, {:.2f} comparisons\n", per_state(bytes), per_state(comparisons));
    } else {
      Arena arena(bytes);
      std::deque<Table> tables;
      for (size_t table = 0; table < count; ++table) tables.emplace_back(arena);
      fill(tables, states);
      fmt::print("{:.1f} bytes\n", per_state(arena.used_bytes()));
    }
  }
}

}  // namespace
}  // namespace ringcheck::shard

int main(int argc, char** argv) {
  if (argc != 5) return 2;
  ringcheck::shard::run(argv[1], std::stoull(argv[2]), std::stoull(argv[3]), std::stoull(argv[4]) << 20);
}
