#include "coordinator/store/troubles.h"

#include <spdlog/spdlog.h>

namespace ringcheck::coordinator {

void Troubles::note(const std::string& what, const std::string& cause, Duration patience) {
  const auto now = Clock::now();
  const std::lock_guard lock(mutex_);
  Trouble& trouble = troubles_.try_emplace(what, Trouble{.since = now}).first->second;
  if (now - trouble.since < patience) return spdlog::debug("{}: {}", what, cause);
  const bool is_due = trouble.sentence.empty() || now - trouble.logged_at > 1min;
  trouble.sentence = what + ": " + cause;
  if (!is_due) return;
  trouble.logged_at = now;
  spdlog::error("{}", trouble.sentence);
}

void Troubles::clear(const std::string& what) {
  const std::lock_guard lock(mutex_);
  const auto gone = troubles_.extract(what);
  if (gone && !gone.mapped().sentence.empty()) spdlog::info("no longer true: {}", what);
}

std::optional<std::string> Troubles::shown(const std::string& what) const {
  const std::lock_guard lock(mutex_);
  const auto found = troubles_.find(what);
  if (found == troubles_.end() || found->second.sentence.empty()) return std::nullopt;
  return found->second.sentence;
}

std::vector<std::string> Troubles::lasting() const {
  constexpr size_t kMostShown = 20;
  const std::lock_guard lock(mutex_);
  std::vector<std::string> sentences;
  for (auto next = troubles_.begin(); next != troubles_.end() && sentences.size() < kMostShown; ++next) {
    if (!next->second.sentence.empty()) sentences.push_back(next->second.sentence);
  }
  return sentences;
}

}  // namespace ringcheck::coordinator
