// Remembers small answers about states, in a fixed amount of memory. It may forget an answer, but never
// gives one for other words than it was kept with. For one thread at a time.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

namespace ringcheck::compiler {

class AnswerCache {
 public:
  struct Question {
    std::span<const uint64_t> state;
    uint32_t detail = 0;  // Whatever else the answer depends on.
    uint64_t hash = 0;    // Of both. It only picks the place.
  };

  // It takes no memory before its first answer.
  AnswerCache(size_t state_words, size_t bytes, size_t extra_words = 0)
      : entry_words_(1 + state_words + extra_words),
        entries_(std::max<size_t>(1, bytes / (8 * entry_words_))) {}

  std::optional<uint16_t> find(const Question& question) const {
    if (words_.empty()) {
      return std::nullopt;
    }
    const uint64_t* entry = &words_[place_of(question)];
    const bool is_same = (entry[0] & ~uint64_t{UINT16_MAX}) == head_of(question) &&
                         std::equal(question.state.begin(), question.state.end(), entry + 1);
    return is_same ? std::optional(static_cast<uint16_t>(entry[0])) : std::nullopt;
  }

  // It replaces any older answer in its place.
  void keep(const Question& question, uint16_t answer) {
    words_.resize(entries_ * entry_words_);
    uint64_t* entry = &words_[place_of(question)];
    entry[0] = head_of(question) | answer;
    std::ranges::copy(question.state, entry + 1);
  }

  // The extra words of an answer that has just been found or kept. Who keeps one must fill them.
  std::span<uint64_t> extra_of(const Question& question) {
    return std::span(words_).subspan(place_of(question), entry_words_).subspan(1 + question.state.size());
  }

  void clear() { words_.clear(); }

 private:
  // Never 0, which marks an empty place.
  static uint64_t head_of(const Question& question) { return (question.detail + uint64_t{1}) << 16U; }
  size_t place_of(const Question& question) const { return question.hash % entries_ * entry_words_; }

  size_t entry_words_;
  size_t entries_;
  std::vector<uint64_t> words_;  // For each entry, its head with the answer, its state and its extra words.
};

}  // namespace ringcheck::compiler
